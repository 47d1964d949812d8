package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.view.Problem;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Where the cluster must refuse, and what it must go on doing meanwhile. Seeds only check that nothing wrong is answered. */
class LimitsOfThePromisesTest {
    abstract static class Case extends Script {
        Case(Mode mode, int nodes) {
            this(mode, setup(nodes, 16, 16, false));
        }

        Case(Mode mode, Setup setup) {
            super(mode, setup);
            serve();
        }

        long commitMove(long offset) {
            return ((Reply.Committed) answer(leader(), move(offset))).epoch();
        }

        void awaitProblem(String pattern) {
            trial.await(() -> trial.problems().stream().anyMatch(problem -> problem.matches(pattern))
                    ? ""
                    : "status does not say " + pattern);
        }

        static void assertRefused(Reply reply, Refusal reason) {
            assertThat(reply)
                    .isInstanceOfSatisfying(
                            Reply.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(reason));
        }
    }

    @Nested
    class WithoutStandbys extends Case {

        WithoutStandbys() {
            super(Mode.FAULTS, withoutStandbys(8, 16, 16));
        }

        /** The row expires in an epoch that leaves its partition alone, so the checkpoint is named after one that had it. */
        @Test
        void aRebuiltPartitionAnswersForNoEpochBeforeItsCheckpointWasRead() {
            answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2)));
            var lately = new Ledger.Key(Ledger.LATELY, "t");
            int partition = partition(lately);
            long written = commitMove(0);
            assertThat(((Reply.Row) read(lately, written)).found()).isTrue();

            within(5, () -> state.checkpoints(partition).newest() == written);
            assertThat(((Reply.Row) read(lately, state.committed())).found()).isFalse();
            long term = state.placement(partition).active().term();
            owner(partition).kill();
            within(3, () -> state.placement(partition).active().term() > term);

            assertThat(state.recentlyCommitted(written)).isTrue();
            assertRefused(read(lately, written), Refusal.EPOCH_GONE);
        }
    }

    @Nested
    class WithASoundJob extends Case {
        WithASoundJob() {
            super(Mode.FAULTS, 8);
        }

        @Test
        void whileTheHeapIsExhaustedDeletesAreRefusedTooButTheirRetriesAreAnswered() {
            commitMove(0);
            Server owner = owner(partition(ACCOUNT));
            Reply first = answer(owner, update(1, true, List.of()));
            owner.handicaps.heapExhausted = true;

            assertRefused(answer(owner, update(2, true, List.of())), Refusal.BUSY);
            assertThat(answer(owner, update(1, true, List.of()))).isEqualTo(first);
            owner.handicaps.heapExhausted = false;
            assertThat(answer(owner, update(2, true, List.of()))).isInstanceOf(Reply.Saved.class);
        }

        @Test
        void atTheMemoryLimitInputWaitsAndUpdatesGoOnUntilTheirOwnRoomIsUsed() {
            commitMove(0);
            Server owner = owner(partition(ACCOUNT));
            owner.handicaps.memoryPressure = 1.5;
            List<Reply> held = produce(leader(), move(1));
            awaitProblem(".*memory is at its limit on \\[" + owner.name + "]");

            assertThat(((Reply.Row) read(ACCOUNT, state.committed())).found()).isTrue();
            var add = new RowUpdate.Edit(Ledger.CHAIN, true, Ledger.varint(2));
            for (int id = 3; id < 7; id++) {
                var saved = (Reply.Saved) answer(owner, update(id, false, List.of(add)));
                within(2, () -> state.committed() >= saved.stamp());
            }
            owner.handicaps.memoryPressure = 1.65;
            world.timeline.runFor(SECOND);
            assertRefused(answer(owner, update(1, false, List.of(add))), Refusal.BUSY);
            var deleted = (Reply.Saved) answer(owner, update(2, true, List.of()));
            assertThat(((Reply.Row) read(ACCOUNT, deleted.stamp())).found()).isFalse();
            long idleFrom = state.committed();
            within(3, () -> state.committed() > idleFrom + 2);
            assertThat(held).isEmpty();

            owner.handicaps.memoryPressure = 0;
            within(2, () -> !held.isEmpty());
            assertThat(held.getFirst()).isInstanceOf(Reply.Committed.class);
        }

        @Test
        void aReplicaSetThatIsLostForGoodIsNamedAndItsRowsAreRefused() {
            long written = commitMove(0);
            int partition = partition(ACCOUNT);
            List<Server> replicaSet = state.placement(partition).assigned().names().stream()
                    .map(world::serverAt)
                    .toList();
            replicaSet.forEach(Server::cutPower);
            world.timeline.runFor(10 * SECOND);
            Server survivor =
                    world.servers.stream().filter(Server::running).findFirst().orElseThrow();
            var waiting = ((Reply.StatusReport) answer(survivor, new Request.GetStatus(0))).status();
            assertThat(waiting.problemCodes()).contains(Problem.Code.AWAITED_NODES);
            for (Server lost : replicaSet) {
                assertThat(waiting.problems())
                        .anyMatch(problem -> problem.contains("wait") && problem.contains(lost.name));
                assertThat(answer(survivor, new AdminRequest.Retire(0, lost.name)))
                        .isInstanceOf(Reply.Done.class);
            }

            awaitProblem(".*partition " + partition + " cannot be .*");
            assertThat(status().problemCodes()).contains(Problem.Code.UPDATE_LOG);
            assertRefused(read(ACCOUNT, written), Refusal.UNAVAILABLE);
            assertThat(state.committed()).isEqualTo(written);
        }

        private Request.Update update(long id, boolean delete, List<RowUpdate.Edit> edits) {
            byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), delete, edits));
            return new Request.Update(0, 0, id, 0, state.committed(), body);
        }
    }

    @Nested
    class WithAJobThatIsNotDeterministic extends Case {
        WithAJobThatIsNotDeterministic() {
            super(Mode.NOT_DETERMINISTIC, 6);
        }

        @Test
        void epochsHaltAtADifferingReplayUntilItIsAcceptedUnderANewEpoch() {
            long written = commitMove(0);
            int partition = partition(ACCOUNT);
            owner(partition).kill();
            awaitProblem(".*table 'accounts', partition " + partition + ", epoch " + written + " .*");
            List<Reply> held = ask(leader(), move(1));
            world.timeline.runFor(10 * SECOND);
            assertThat(state.committed()).isEqualTo(written);
            assertRefused(read(ACCOUNT, written), Refusal.UNAVAILABLE);

            answer(leader(), new AdminRequest.AcceptReplay(0));
            within(5, () -> !held.isEmpty());
            assertRefused(read(ACCOUNT, written), Refusal.EPOCH_GONE);
            assertThat(((Reply.Row) read(ACCOUNT, state.committed())).found()).isTrue();
        }

        @Test
        void aMoveWhoseReplayDiffersGoesOnWithTheOwnersRowsOnceAccepted() {
            long written = commitMove(0);
            int partition = partition(ACCOUNT);
            Server leaving = owner(partition);
            var before = (Reply.Row) read(ACCOUNT, written);
            answer(leader(), new AdminRequest.Drain(0, leaving.name, true));
            awaitProblem(".*table 'accounts', partition " + partition + ", epoch " + written + " .*");
            world.timeline.runFor(10 * SECOND);
            assertThat(owner(partition)).isEqualTo(leaving);

            answer(leader(), new AdminRequest.AcceptReplay(0));
            within(20, () -> owned(leaving) == 0 && state.layout().settled());
            assertThat(((Reply.Row) read(ACCOUNT, state.committed())).row()).isEqualTo(before.row());
            trial.await(() -> String.join("; ", trial.problems()));
        }
    }
}
