package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R15: a replay is accepted while heirs still bring their standbys level. Those then differ, and are dropped and loaded anew. */
class EarlyAcceptanceTest extends Script {
    private static final int ROWS = 400;

    EarlyAcceptanceTest() {
        super(Mode.NOT_DETERMINISTIC, holdingNoLineage(setup(5, 80, 2, false)));
    }

    @Test
    void noCheckpointIsBegunFromRowsThatAreAboutToBeFreed() {
        serve();
        send(0);
        within(
                20,
                () -> IntStream.range(0, state.partitions())
                        .allMatch(p -> state.checkpoints(p).newest() == state.head(p)));
        world.timeline.runFor(10 * SECOND);
        Server lost = follower();
        world.servers.forEach(server -> server.handicaps.workSlowdown = 100);
        send(ROWS);
        long written = state.committed();
        lost.kill();
        within(2, () -> owned(lost) == 0);

        answer(leader(), new AdminRequest.AcceptReplay(0));

        within(60, () -> state.committed() > written);
        assertThat(((Reply.Row) read(account(0), state.committed())).found()).isTrue();
    }

    private static Ledger.Key account(int number) {
        return new Ledger.Key(Ledger.ACCOUNTS, "account-" + number);
    }

    private void send(long offset) {
        var events = new ByteArrayOutputStream();
        var target = new Ledger.Key(Ledger.TARGETS, "t");
        for (int row = 0; row < ROWS; row++) events.writeBytes(Ledger.event("e", account(row), target, 2));
        List<Reply> answer = produce(
                leader(),
                new Request.Produce(0, 0, move(0).source(), "s", offset, offset + ROWS, ROWS, events.toByteArray()));
        within(20, () -> !answer.isEmpty());
        assertThat(answer.getFirst()).isInstanceOf(Reply.Committed.class);
    }

    /** Standbys have no room for lineage in memory, so loads bring them level. */
    private static Setup holdingNoLineage(Setup usual) {
        Tuning tuning = usual.tuning();
        return new Setup(
                usual.nodes(),
                usual.seeds(),
                usual.partitions(),
                usual.intervalMillis(),
                new Tuning(
                        tuning.suspectAfter(),
                        tuning.stallAfter(),
                        tuning.updateLinger(),
                        tuning.exactBatches(),
                        tuning.rangeBytes(),
                        tuning.epochBytes(),
                        1,
                        tuning.pendingUpdateBytes(),
                        tuning.keyLifetime(),
                        tuning.readableEpochs(),
                        tuning.replayDebt(),
                        tuning.checkpointAge(),
                        tuning.lineageBytes(),
                        tuning.chunkBytes(),
                        tuning.bulkBytesPerSecond(),
                        tuning.followerSpread(),
                        tuning.deputiesAbove(),
                        tuning.standbys(),
                        tuning.balance()),
                usual.sizes(),
                usual.blockBytes(),
                usual.delays(),
                usual.encoded());
    }
}
