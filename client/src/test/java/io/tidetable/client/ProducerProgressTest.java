package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.*;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** A producer's progress reports, and how it leaves a node. */
class ProducerProgressTest extends ProducerFixture {
    @Test
    void aProgressReportDatesTheFirstEventAtTheOffsetAskedAboutByTheNodesClock() throws Exception {
        Producer producer = cluster.connect().producer(options);
        var question = cluster.nextProgressReport();
        var unused = send(producer);
        long between = System.nanoTime();
        unused = send(producer);
        long after = System.nanoTime();
        long ahead = Duration.ofDays(1).toNanos();
        List<Long> marks = new ArrayList<>();
        for (long offset : List.of(1L, 2L, 4L)) {
            question.reply(id -> new Reply.WantProgressReport(id, System.nanoTime() + ahead, offset, Long.MAX_VALUE));
            question = cluster.nextProgressReport();
            marks.add(((Request.ProgressReport) question.request()).nanos() - ahead);
        }
        assertThat(marks.get(0)).isLessThanOrEqualTo(between);
        assertThat(marks.get(1)).isLessThanOrEqualTo(after);
        assertThat(marks.get(2)).isGreaterThan(marks.get(1)).isLessThan(System.nanoTime());
    }

    @Test
    void aProgressReportThatIsRefusedAsBusyIsSentAgain() throws Exception {
        var unused = cluster.connect().producer(options);
        var refused = cluster.nextProgressReport();
        refused.refuse(Refusal.BUSY);

        var again = cluster.nextProgressReport();
        assertThat(again.node()).isEqualTo(refused.node());
        assertThat(((Request.ProgressReport) again.request()).producer())
                .isEqualTo(((Request.ProgressReport) refused.request()).producer());
    }

    @Test
    void aSendThatWaitsForRoomCountsFromAnIntervalAfterItsCall() throws Exception {
        cluster.intervalMillis = 20;
        Producer producer = cluster.connect().producer(options.withPendingBytes(1024));
        var question = cluster.nextProgressReport();
        var unused = send(producer);
        Thread blocked = new Thread(new FutureTask<>(() -> send(producer)));
        blocked.start();
        while (blocked.getState() != Thread.State.WAITING) Thread.sleep(1);
        long lateNanos = System.nanoTime() + Duration.ofMillis(20).toNanos();
        Thread.sleep(200);

        question.reply(id -> new Reply.WantProgressReport(id, System.nanoTime(), 2, Long.MAX_VALUE));
        question = cluster.nextProgressReport();
        assertThat(((Request.ProgressReport) question.request()).nanos()).isLessThanOrEqualTo(lateNanos);

        commit(cluster.next(), new Reply.Mark(11, 0, 2));
        blocked.join();
        question.reply(id -> new Reply.WantProgressReport(id, System.nanoTime(), 2, Long.MAX_VALUE));
        assertThat(((Request.ProgressReport) cluster.nextProgressReport().request()).nanos())
                .as("once it has room")
                .isLessThanOrEqualTo(lateNanos);
        producer.abort();
    }

    @Test
    void aBulkProducerSendsOnlyAsMuchAsItsNodeAllows() throws Exception {
        Producer producer = cluster.connect().producer(options.asBulk());
        var question = cluster.nextProgressReport();
        var unused = List.of(send(producer), send(producer), send(producer));
        var first = cluster.next();
        assertThat(first.produce().bulk()).isTrue();
        question.reply(id ->
                new Reply.WantProgressReport(id, 0, 0, 2L * first.produce().events().length));
        assertThat(cluster.next().produce().from()).isEqualTo(2);

        producer.abort();
        assertThatThrownBy(() -> await(unused.get(1))).isInstanceOf(OutcomeUnknownException.class);
        assertThatThrownBy(() -> await(unused.get(2))).as("never sent").isInstanceOf(RefusedException.class);
    }

    @Test
    void anIdleProducerTurnsFromASilentNodeOnceTheClusterHasMovedOn() throws Exception {
        var unused = cluster.connect().producer(options);
        int silent = cluster.nextProgressReport().node();
        cluster.paused.add(silent);
        cluster.move((silent + 1) % 3, (silent + 2) % 3);

        assertThat(cluster.nextProgressReport().node()).isNotEqualTo(silent);
    }

    @Test
    void aProducerLeavesItsOldNodeOnceTheNewOneHasAnswered() throws Exception {
        Producer producer = cluster.connect().producer(options);
        cluster.nextProgressReport().reply(id -> new Reply.WantProgressReport(id, 0, 0, Long.MAX_VALUE));
        var unused = send(producer);
        var old = cluster.nextProgressReport();
        old.refuse(Refusal.UNAVAILABLE);

        var next = cluster.nextProgressReport();
        assertThat(next.node()).isNotEqualTo(old.node());
        next.reply(id -> new Reply.WantProgressReport(id, 0, 0, Long.MAX_VALUE));
        assertThat(List.of(cluster.nextProgressReport(), cluster.nextProgressReport()))
                .filteredOn(got -> got.node() == old.node())
                .singleElement()
                .matches(got -> got.request() instanceof Request.Leave leave && leave.offset() == 2);
    }

    @Test
    void aProducerThatStopsReleasesTheNodeThatItLeftEarlierAlsoIfThatIsBusy() throws Exception {
        Producer producer = cluster.connect().producer(options);
        cluster.nextProgressReport().reply(id -> new Reply.WantProgressReport(id, 0, 0, Long.MAX_VALUE));
        var unused = send(producer);
        var old = cluster.nextProgressReport();
        old.refuse(Refusal.UNAVAILABLE);
        cluster.nextProgressReport().reply(id -> new Reply.WantProgressReport(id, 0, 0, Long.MAX_VALUE));
        nextLeave(old.node(), 2).reply(Reply.Done::new);

        producer.abort();

        nextLeave(old.node(), 0).refuse(Refusal.BUSY);
        assertThat(((Request.Leave) nextLeave(old.node(), 0).request()).producer())
                .isEqualTo(((Request.ProgressReport) old.request()).producer());
    }

    private FakeCluster.Got nextLeave(int node, long offset) throws InterruptedException {
        while (true) {
            var got = cluster.nextProgressReport();
            if (got.node() == node && got.request() instanceof Request.Leave leave && leave.offset() == offset)
                return got;
        }
    }
}
