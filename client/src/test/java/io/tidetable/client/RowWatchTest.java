package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.frame.RowList;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A watch of one row, whose reads each test answers itself. Each question for an epoch finds a new one. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RowWatchTest {
    private static final ReadSet ROW =
            new ReadSet().add(Selection.all("t"), FakeCluster.keyIn(0).key());

    private final FakeCluster cluster = new FakeCluster();
    private final BlockingQueue<FakeCluster.Got> reads = new LinkedBlockingQueue<>();

    RowWatchTest() {
        cluster.intervalMillis = 60_000;
        cluster.script = got -> {
            if (got.request() instanceof Request.AwaitEpoch wait) got.reply(id -> new Reply.AtEpoch(id, wait.epoch()));
            else reads.add(got);
        };
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void defaultsThatAreLeftOutAtARowsEndAreNoChange() throws InterruptedException {
        Watch watch = begin(cluster.connect());
        CompletableFuture<Watch.Event> next = watch.nextAsync();

        reads.take().row(11, new byte[] {2, 0, 0, 0, 0, 0});
        reads.take().row(12, new byte[] {4});

        assertThat(countIn(next.join())).isEqualTo(2);
    }

    @Test
    void aChangeThatComesAfterItsCallWasGivenUpIsInTheNextEvent() throws InterruptedException {
        Tidetable client = cluster.connect();
        Watch watch = begin(client);
        CompletableFuture<Watch.Event> givenUp = watch.nextAsync();
        FakeCluster.Got read = reads.take();
        givenUp.cancel(false);
        read.row(11, new byte[] {4});
        // Its answer follows that one on the same connection.
        CompletableFuture<ReadResult> later = client.session().getAsync(FakeCluster.keyIn(0));
        reads.take().row(11, new byte[] {4});
        later.join();

        cluster.script = got -> answerAll(got, 12, (byte) 4);

        assertThat(countIn(watch.next())).isEqualTo(2);
    }

    @Test
    void aCallMayFollowOneThatWasGivenUpWhileItsReadIsOpen() throws InterruptedException {
        Watch watch = begin(cluster.connect());
        CompletableFuture<Watch.Event> givenUp = watch.nextAsync();
        FakeCluster.Got read = reads.take();
        givenUp.cancel(false);

        CompletableFuture<Watch.Event> next = watch.nextAsync();
        read.row(11, new byte[] {4});

        assertThat(countIn(next.join())).isEqualTo(2);
    }

    @Test
    void aReadThatWasTooLateIsNotHandedOutAfterwards() throws InterruptedException {
        cluster.intervalMillis = 500;
        Watch watch = begin(cluster.connect());
        CompletableFuture<Watch.Event> meanwhile = watch.nextAsync();
        FakeCluster.Got late = reads.take();
        assertThat(meanwhile.join().stale()).isTrue();
        cluster.script = got -> answerAll(got, 20, (byte) 6);
        late.row(11, new byte[] {4});

        assertThat(countIn(watch.next())).isEqualTo(3);
    }

    /** One of these is woken in a millisecond, so the last one's turn comes after three intervals at the earliest. */
    @Test
    void aWatchThatOthersHoldUpSaysStaleAndThenCatchesUp() {
        cluster.intervalMillis = 500;
        var count = new AtomicInteger(2);
        cluster.script = got -> answerAll(got, 10 + count.get(), (byte) count.get());
        cluster.lists = got -> answerList(got, 10 + count.get(), (byte) count.get());
        var rows = new ReadSet();
        FakeCluster.keysIn(0).limit(64).forEach(row -> rows.add(Selection.all("t"), row.key()));
        Session session = cluster.connect().session();
        List<Watch> watches =
                Stream.generate(() -> session.watch(rows)).limit(1500).toList();
        watches.forEach(Watch::next);
        count.set(4);

        List<CompletableFuture<Watch.Event>> events =
                watches.stream().map(Watch::nextAsync).toList();

        List<Boolean> stale = events.stream().map(event -> event.join().stale()).toList();
        assertThat(stale).contains(true);
        assertThat(countIn(watches.get(stale.lastIndexOf(true)).next())).isEqualTo(2);
    }

    private static void answerList(FakeCluster.Got got, long epoch, byte count) {
        var asked = new ReadList();
        var rows = new RowList();
        for (asked.open((Request.ReadRows) got.request()); asked.advance(); ) {
            for (int i = 0; i < asked.size(); i++) {
                rows.begin(epoch, false, 1);
                if (rows.add(asked.id(i), true, 1)) rows.bytes()[rows.end() - 1] = count;
            }
        }
        got.reply(rows::toReply);
    }

    /** Its row has the count 1, at epoch 10. */
    private Watch begin(Tidetable client) throws InterruptedException {
        Watch watch = client.session().watch(ROW);
        CompletableFuture<Watch.Event> first = watch.nextAsync();
        reads.take().row(10, new byte[] {2});
        assertThat(countIn(first.join())).isOne();
        return watch;
    }

    private static void answerAll(FakeCluster.Got got, long epoch, byte count) {
        if (got.request() instanceof Request.Read) got.row(epoch, new byte[] {count});
        else got.reply(id -> new Reply.AtEpoch(id, epoch));
    }

    private static long countIn(Watch.Event event) {
        return event.changes().get(0).row().getLong("count");
    }
}
