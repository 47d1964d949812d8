package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.check.P6Fresh;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Write;
import org.junit.jupiter.api.Test;

/** How {@link P6Fresh} judges an unmarked read that lacks an event of a missing producer, and was sent two seconds after it. */
class HeldUpReadTest extends Script {
    private static final long GIVEN = 100 * SECOND;

    @Test
    void itFailsIfItArrivesWhileTheClusterMustStillWait() {
        assertThatThrownBy(() -> judgeArrivingAfter(2 * SECOND)).isInstanceOf(Violation.class);
        assertThatThrownBy(() -> judgeArrivingAfter(3800 * MILLI)).isInstanceOf(Violation.class);
    }

    @Test
    void itPassesIfItArrivesOnceTheWaitMayBeOver() {
        assertThatCode(() -> judgeArrivingAfter(5400 * MILLI)).doesNotThrowAnyException();
    }

    @Test
    void theWaitLastsFiveSecondsFromTheLastQuestion() {
        assertThatThrownBy(() -> judge(-200 * MILLI, 4800 * MILLI)).isInstanceOf(Violation.class);
        assertThatCode(() -> judge(-200 * MILLI, 4801 * MILLI)).doesNotThrowAnyException();
    }

    @Test
    void itFailsHoweverLateItArrivesIfTheNodeWentOnAsking() {
        assertThatThrownBy(() -> judge(6 * SECOND, 5400 * MILLI)).isInstanceOf(Violation.class);
    }

    private void judgeArrivingAfter(long nanos) {
        judge(-1200 * MILLI, nanos);
    }

    /** Both times count from when the event was given. */
    private void judge(long askedNanos, long nanos) {
        var history = new History();
        var event = new Write.Event(history, ACCOUNT, GIVEN, new Write.Event.Place("s", 0), ACCOUNT, 2);
        event.countsAtOnce = true;
        event.lastAskedAt = () -> GIVEN + askedNanos;
        event.epoch = 2;
        event.acknowledge(GIVEN + 6 * SECOND, GIVEN + 7 * SECOND);
        history.reads.add(new History.Read(ACCOUNT, 1, null, false, GIVEN + 2 * SECOND, GIVEN + nanos));
        new P6Fresh(world, trial.epochs, false).judge(history);
    }
}
