package io.tidetable.core.controller.epoch;

import io.tidetable.core.controller.input.InputAdmission;
import io.tidetable.core.controller.time.EpochTime;
import io.tidetable.core.controller.time.HeldWatermarks;
import io.tidetable.core.controller.time.Restore;
import io.tidetable.core.controller.time.TimerNotes;
import io.tidetable.core.message.ToController;
import io.tidetable.wire.view.Problem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** What the status says of epochs: why input waits, what is wrong with the clocks, and how timers fare. */
final class EpochProblems {
    private final InputAdmission input;
    private final EpochTime time;
    private final Restore restore;
    private final HeldWatermarks watermarks;
    private List<Problem> timerNotes = List.of();

    EpochProblems(InputAdmission input, EpochTime time, Restore restore, HeldWatermarks watermarks) {
        this.watermarks = watermarks;
        this.input = input;
        this.time = time;
        this.restore = restore;
    }

    /** Call before {@link InputAdmission#committed}, since the notes are about what the epoch's own tick pushed back on. */
    void committed(Collection<ToController.Prepared> reports) {
        timerNotes = TimerNotes.of(reports, input.missing(), input::pushesBack);
    }

    /** A tick has needed no epoch. */
    void idled() {
        watermarks.idled();
        timerNotes = List.of();
    }

    List<Problem> all() {
        List<Problem> problems = new ArrayList<>(timerNotes);
        if (!input.full().isEmpty())
            problems.add(Problem.Code.MEMORY_FULL.fault(
                    "input is pushed back on, because memory is at its limit on " + input.full()));
        input.backpressure()
                .map(reason -> Problem.Code.INPUT_HELD.fault("input is pushed back on, because " + reason))
                .ifPresent(problems::add);
        problems.addAll(watermarks.problems());
        restore.problem().ifPresent(problems::add);
        input.problem().map(Problem.Code.INPUT_HELD::fault).ifPresent(problems::add);
        input.lateEvents().map(Problem.Code.LATE_EVENTS::fault).ifPresent(problems::add);
        time.problem().ifPresent(problems::add);
        return problems;
    }

    static Problem overdue(long epoch, long openMillis, List<String> waitingFor) {
        return Problem.Code.OVERDUE_EPOCH.fault(
                "epoch %d has waited %d ms for %s".formatted(epoch, openMillis, waitingFor));
    }
}
