package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that is short of processor time folds its standbys after the commit, and keeps no old versions in them. */
class StandbyInPlaceTest extends StandbyTest.Case {
    StandbyInPlaceTest() {
        super(Mode.FAULTS);
    }

    @BeforeEach
    void runShortOfTime() {
        world.servers.forEach(server -> server.handicaps.shortOfTime = true);
    }

    @Test
    void itGivesItsNewestEpochAndRefusesTheOneBefore() {
        long earlier = commitMove(0);
        commitMove(1);

        assertLevel();
        assertThat(answer(standby(), exactly(earlier)))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.EPOCH_GONE));
    }

    @Test
    void itAnswersFromTheCommittedEpochWhileTheNextAwaitsItsCommit() {
        long written = commitMove(0);
        byte[] row = ownersRow();
        ask(leader(), move(1));
        untilSent(ToController.Ran.class, () -> leader().setPaused(true));
        world.timeline.runFor(50 * MILLI);

        assertThat(ask(standby(), exactly(written)))
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Row.class, read -> assertThat(read.row()).isEqualTo(row));
    }

    @Test
    void itTakesOverWithoutTheDiskAfterAnAbortedEpoch() {
        commitMove(0);
        List<Reply> acknowledged = ask(leader(), move(1));
        untilSent(ToController.Ran.class, world.control::depose);
        within(5, () -> !acknowledged.isEmpty());
        byte[] row = ownersRow();
        Server follower = standby();

        loseHistory();
        owner(partition).kill();
        within(3, () -> owner(partition).equals(follower) && state.settled(partition));

        assertThat(ownersRow()).isEqualTo(row);
    }

    private static Request exactly(long epoch) {
        return new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), epoch, true, 20_000)
                .from(ReadOptions.Copy.STANDBY);
    }
}
