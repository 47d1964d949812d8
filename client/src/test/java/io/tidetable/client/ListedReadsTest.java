package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Packed;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.frame.RowList;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of several rows, as lists for their owners. Nodes 0 and 1 are the owners, and node 2 is their standby. */
class ListedReadsTest {
    private static final RowKey A = FakeCluster.keyIn(0);
    private static final RowKey B = FakeCluster.keyIn(1);

    private final FakeCluster cluster = new FakeCluster();
    private final List<Integer> listsByNode = new CopyOnWriteArrayList<>();
    private Session session;

    @BeforeEach
    void connect() {
        cluster.keepStandbys(2, 2);
        session = cluster.connect().session();
        cluster.script = got -> {};
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void eachOwnerGetsOneListAndOneThatIsBehindGetsAnotherForTheHighestEpoch() {
        cluster.lists = got -> answer(got, 20 + got.node());
        List<RowKey> keys =
                IntStream.range(0, 500).mapToObj(i -> RowKey.of("t", "k" + i)).toList();

        MultiReadResult read = session.getAll(keys, List.of("count"));

        assertThat(read.epoch()).isEqualTo(21);
        assertThat(read.rows()).hasSize(500).allMatch(row -> row.toString().equals("{\"count\":21}"));
        assertThat(listsByNode).containsExactlyInAnyOrder(0, 1, 0);
    }

    @Test
    void anOwnerThatCannotVouchForTheAccountsUpdatesLeavesTheReadStaleAtAnotherOwnersEpoch() {
        cluster.script = got -> {
            long newest = Arrays.equals(got.read().key(), A.key()) ? 20 : 21;
            boolean stale = newest == 20 && !got.read().exact();
            got.reply(id -> new Reply.Row(id, Math.max(newest, got.read().epoch()), stale, 1, true, new byte[0]));
        };

        MultiReadResult read = session.seeingUpdatesOrStale("moderation").getAll(List.of(A, B));

        assertThat(read.epoch()).isEqualTo(21);
        assertThat(read.stale()).isTrue();
    }

    @Test
    void theStandbyAnswersForAnOwnerThatLeavesItsListUnanswered() {
        cluster.lists = got -> {
            if (got.node() == 1) answer(got, 20);
        };
        cluster.script = got -> {
            if (got.node() == 2 && got.reads(ReadOptions.Copy.STANDBY)) got.row(20, new byte[] {40});
        };
        assertThat(session.getAll(List.of(A, B)).rows()).allMatch(row -> row.getLong("count") == 20);
    }

    @Test
    void aRowThatTimesOutFailsAloneIfTheCallerAsksForThat() {
        cluster.lists = got -> {
            if (got.node() == 1) answer(got, 20);
        };
        var reads = new ReadSet()
                .add(Selection.all("t"), A.key())
                .add(Selection.all("t"), B.key())
                .add(Selection.of("t", "nope"), B.key());

        RowSet rows = await(session.withTimeout(Duration.ofSeconds(2)).readEachAsync(reads));

        assertThat(rows.failure(0).reason()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(rows.row(1).getLong("count")).isEqualTo(20);
        assertThat(rows.failure(2)).isInstanceOf(UnknownNameException.class);
    }

    @Test
    void aListAsksForTheEpochOfTheSessionsOwnUpdateAndAnOverlayShowsOnlyTheChosenFields() {
        cluster.script = got -> {
            if (got.request() instanceof Request.Update) got.reply(id -> new Reply.Saved(id, 30, 1, 0));
        };
        cluster.lists = got -> answer(got, 20);
        session.update(Update.of(A).add("count", 1).set("name", "new"));

        assertThat(session.withOverlay().getAll(List.of(A), List.of("name")).rows())
                .hasToString("[{\"name\":\"new\"}]");
        assertThat(session.read(new ReadSet().add(Selection.all("t"), B.key())).epoch())
                .isEqualTo(20);
        assertThat(session.read(new ReadSet().add(Selection.all("t"), A.key())).epoch())
                .isEqualTo(30);
    }

    /** Each row's count is the epoch at which it is read. */
    private void answer(FakeCluster.Got got, long newest) {
        listsByNode.add(got.node());
        var reads = new ReadList();
        var rows = new RowList();
        for (reads.open((Request.ReadRows) got.request()); reads.advance(); ) {
            for (int i = 0; i < reads.size(); i++) {
                long epoch = Math.max(newest, reads.epoch(i));
                rows.begin(epoch, false, 1);
                if (rows.add(reads.id(i), true, 1)) rows.bytes()[rows.end() - 1] = (byte) Packed.zigzag(epoch);
            }
        }
        got.reply(rows::toReply);
    }
}
