package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** Node 0 owns the row, and node 2 is its standby. */
class StandbyReadTest {

    private static final RowKey ROW = FakeCluster.keyIn(0);

    private final FakeCluster cluster = new FakeCluster();
    private Session session;

    @BeforeEach
    void connect() {
        cluster.keepStandbys(2, 2);
        session = cluster.connect().session();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void theStandbyAnswersForASilentOwnerWithTheSessionsEpoch() throws InterruptedException {
        session.advanceTo(9);
        CompletableFuture<ReadResult> read = session.getAsync(ROW);
        FakeCluster.Got owner = cluster.next();
        FakeCluster.Got standby = cluster.next();

        assertThat(owner.node()).isZero();
        assertThat(standby.node()).isEqualTo(2);
        assertThat(standby.read().epoch()).isEqualTo(9);
        assertThat(standby.reads(ReadOptions.Copy.STANDBY)).isTrue();
        standby.row(10, new byte[0]);
        assertThat(await(read).epoch()).isEqualTo(10);
    }

    @Test
    void theStandbyAnswersForAnOwnerThatIsGone() throws IOException {
        cluster.script = got -> {
            if (got.node() == 2) got.row(11, new byte[0]);
            else got.hangUp();
        };
        cluster.stopListening(0);

        assertThat(session.get(ROW).epoch()).isEqualTo(11);
    }

    /** Each client picks its borrower by a partition, which need not be the row's. */
    @RepeatedTest(8)
    void aHotRowsOwnStandbyAnswersForItsBorrower() {
        cluster.keepStandbys(2, 0);
        cluster.script = got -> {
            if (got.reads(ReadOptions.Copy.STANDBY) && got.node() == 2) got.row(11, new byte[0]);
        };

        var reads = Stream.generate(() -> session.getAsync(ROW)).limit(50).toList();

        assertThat(reads).allMatch(read -> await(read).epoch() == 11);
    }

    @Test
    void aStandbysRefusalLeavesTheReadToItsOwner() throws InterruptedException {
        CompletableFuture<ReadResult> read = session.getAsync(ROW);
        FakeCluster.Got owner = cluster.next();
        cluster.next().refuse(Refusal.EPOCH_GONE);
        owner.row(10, new byte[0]);

        assertThat(await(read).epoch()).isEqualTo(10);
    }
}
