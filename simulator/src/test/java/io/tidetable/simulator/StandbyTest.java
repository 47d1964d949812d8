package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.Placement;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a standby does for one row. Seeds check that whatever standbys answer keeps the promises. */
class StandbyTest {

    abstract static class Case extends Script {

        final int partition;

        Case(Mode mode) {
            super(mode, setup(7, 7, 2, false));
            serve();
            partition = partition(ACCOUNT);
        }

        Placement placement() {
            return state.placement(partition);
        }

        Server standby() {
            return world.serverAt(placement().standby().address());
        }

        long commitMove(long offset) {
            return ((Reply.Committed) answer(leader(), move(offset))).epoch();
        }

        static Request ofStandby(long epoch, boolean own) {
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), epoch, false, 20_000)
                    .from(ReadOptions.Copy.STANDBY);
            return own ? read.showing(ReadOptions.Updates.OWN, "") : read;
        }

        byte[] ownersRow() {
            return ((Reply.Row) read(ACCOUNT, state.committed())).row();
        }

        void assertLevel() {
            assertThat(((Reply.Row) answer(standby(), ofStandby(state.committed(), false))).row())
                    .isEqualTo(ownersRow());
        }

        void assertDropped() {
            assertThat(((Reply.Refused) answer(standby(), ofStandby(0, false))).reason())
                    .isEqualTo(Refusal.NOT_OWNER);
        }

        /** After this, only memory can have the partition's rows. */
        void loseHistory() {
            for (Server server : world.servers)
                Objects.requireNonNull(server.incarnation()).chunks().drop(partition, _ -> true);
        }
    }

    @Nested
    class WithASoundJob extends Case {

        WithASoundJob() {
            super(Mode.FAULTS);
        }

        @Test
        void itAnswersAtOnceWhileTheOwnerIsPaused() {
            long written = commitMove(0);
            byte[] row = ownersRow();
            world.timeline.runFor(10 * MILLI);
            owner(partition).setPaused(true);

            assertThat(ask(standby(), ofStandby(written, false)))
                    .singleElement()
                    .isInstanceOfSatisfying(
                            Reply.Row.class, read -> assertThat(read.row()).isEqualTo(row));
        }

        @Test
        void itTakesOverWithoutTheDiskAndKnowsTheRequestIds() {
            var saved = (Reply.Saved) answer(owner(partition), addOne());
            within(2, () -> state.committed() >= saved.stamp());
            byte[] row = ownersRow();
            Server follower = standby();

            loseHistory();
            owner(partition).kill();
            within(3, () -> owner(partition).equals(follower) && state.settled(partition));

            assertThat(answer(follower, addOne())).isEqualTo(saved);
            assertThat(ownersRow()).isEqualTo(row);
        }

        @ParameterizedTest
        @ValueSource(classes = {ToExecutor.Shuffles.class, ToController.Ran.class})
        void itTakesBackAnEpochThatIsAborted(Class<? extends Message> step) {
            commitMove(0);
            standby().handicaps.standbyDelayNanos = 100 * MILLI;
            List<Reply> acknowledged = ask(leader(), move(1));
            long aborted = state.nextEpoch();

            untilSent(step, world.control::depose);
            within(5, () -> !acknowledged.isEmpty());

            assertThat(state.recentlyCommitted(aborted)).isFalse();
            assertLevel();
        }

        /** The events are lost with the node that took them, so no later epoch has anything for the partition to fold. */
        @Test
        void itShowsNoLaterEpochUntilItHasTakenTheAbortedOneBack() {
            commitMove(0);
            world.timeline.runFor(10 * MILLI);
            byte[] row = ownersRow();
            standby().handicaps.standbyDelayNanos = 6 * SECOND;
            Server taker = world.servers.stream()
                    .filter(server -> !placement().assigned().names().contains(server.name) && !server.equals(leader()))
                    .findFirst()
                    .orElseThrow();
            long aborted = state.nextEpoch();
            ask(taker, move(1));
            untilSent(ToController.Prepared.class, taker::kill);
            within(3, () -> state.nextEpoch() > aborted && state.layout().settled());
            Ledger.Key other = IntStream.range(0, 100)
                    .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "b" + i))
                    .filter(key -> partition(key) != partition)
                    .findFirst()
                    .orElseThrow();
            answer(owner(partition(other)), addOne(other));
            within(3, () -> state.committed() > aborted);
            assertThat(state.recentlyCommitted(aborted)).isFalse();

            for (int second = 0; second < 8; second++) {
                List<Reply> replies = ask(standby(), ofStandby(state.committed(), false));
                world.timeline.runFor(SECOND);
                assertThat(replies)
                        .allMatch(reply -> reply instanceof Reply.Row read && Arrays.equals(read.row(), row));
            }
        }

        @Test
        void aReadWaitsWhileItFoldsTheNewestEpoch() {
            commitMove(0);
            standby().handicaps.standbyDelayNanos = 2 * SECOND;
            long newest = commitMove(1);
            world.timeline.runFor(5 * MILLI);

            List<Reply> replies = ask(standby(), ofStandby(0, false));
            assertThat(replies).isEmpty();
            within(5, () -> !replies.isEmpty());
            assertThat(((Reply.Row) replies.getFirst()).epoch()).isEqualTo(newest);
        }

        @Test
        void itHoldsBackAReadUntilTheAccountsUpdateHasCommitted() {
            var saved = (Reply.Saved) answer(owner(partition), addOne());

            var row = (Reply.Row) answer(standby(), ofStandby(0, true));

            assertThat(row.epoch()).isEqualTo(saved.stamp());
            assertThat(row.found()).isTrue();
        }

        @Test
        void noEpochWaitsForOneThatHasNoTime() {
            standby().handicaps.standbyDelayNanos = 600 * SECOND;
            long began = world.now();

            for (int offset = 0; offset < 20; offset++) commitMove(offset);

            assertThat(world.now() - began).isLessThan(21 * state.intervalNanos());
        }

        @Test
        void itGoesWhenMemoryIsShortAndIsBuiltAgain() {
            commitMove(0);
            standby().handicaps.memoryPressure = 0.95;
            world.timeline.runFor(SECOND / 2);
            assertDropped();

            standby().handicaps.memoryPressure = 0.5;
            commitMove(1);
            world.timeline.runFor(2 * SECOND);
            assertLevel();
        }

        @Test
        void oneSlowLoadDoesNotPutOffTheNextForMinutes() {
            commitMove(0);
            Server.Handicaps handicaps = standby().handicaps;
            for (int slowdown : new int[] {100_000, 1}) {
                handicaps.memoryPressure = 0.95;
                world.timeline.runFor(SECOND / 2);
                assertDropped();
                handicaps.workSlowdown = slowdown;
                handicaps.memoryPressure = 0.5;
                world.timeline.runFor(SECOND);
                handicaps.workSlowdown = 1;
                within(slowdown > 1 ? 600 : 30, () -> {
                    List<Reply> replies = ask(standby(), ofStandby(0, false));
                    return !replies.isEmpty() && replies.getFirst() instanceof Reply.Row;
                });
            }
        }

        @Test
        void itIsNotBuiltWhereItWouldHaveToGoAgain() {
            long written = commitMove(0);
            within(10, () -> state.checkpoints(partition).newest() == written);
            standby().handicaps.memoryPressure = 0.95;
            world.timeline.runFor(SECOND / 2);

            standby().handicaps.memoryPressure = 0.7;
            standby().handicaps.pressurePerByte = 0.1;
            world.timeline.runFor(2 * SECOND);
            assertDropped();

            standby().handicaps.pressurePerByte = 0;
            world.timeline.runFor(2 * SECOND);
            assertLevel();
        }

        @Test
        void itsLineageCountsAsItsSizeBeforeTheFirstCheckpoint() {
            commitMove(0);
            standby().handicaps.memoryPressure = 0.95;
            world.timeline.runFor(SECOND / 2);

            standby().handicaps.memoryPressure = 0.7;
            standby().handicaps.pressurePerByte = 0.1;
            world.timeline.runFor(SECOND);

            assertThat(state.checkpoints(partition).base()).isZero();
            assertDropped();
        }

        @Test
        void aDrainedOwnerSwapsWithItAndNeitherLoads() {
            commitMove(0);
            Server former = owner(partition);
            Server follower = standby();
            byte[] row = ownersRow();
            loseHistory();

            answer(leader(), new AdminRequest.Drain(0, former.name, true));
            within(5, () -> owner(partition).equals(follower) && state.settled(partition));

            assertThat(ownersRow()).isEqualTo(row);
            assertThat(standby()).isEqualTo(former);
            assertLevel();
        }

        private Request.Update addOne() {
            return addOne(ACCOUNT);
        }

        private Request.Update addOne(Ledger.Key key) {
            var add = new RowUpdate.Edit(Ledger.CHAIN, true, Ledger.varint(1));
            byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), false, List.of(add)));
            return new Request.Update(0, 0, 1, 0, 0, body);
        }
    }

    @Nested
    class WithAJobThatIsNotDeterministic extends Case {

        WithAJobThatIsNotDeterministic() {
            super(Mode.NOT_DETERMINISTIC);
        }

        @Test
        void itIsDroppedWithTheStageNamedUntilACheckpointOfTheOwnersRows() {
            long written = commitMove(0);
            world.timeline.runFor(SECOND / 2);

            assertDropped();
            assertThat(trial.problems())
                    .anyMatch(problem -> problem.matches(".*table 'accounts', partition " + partition + ", epoch "
                            + written + " .* in stage '\\w+'.*"));
            within(10, () -> state.checkpoints(partition).newest() == written);
            world.timeline.runFor(SECOND);
            assertLevel();
        }
    }
}
