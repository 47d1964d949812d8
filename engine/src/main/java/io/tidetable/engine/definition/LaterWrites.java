package io.tidetable.engine.definition;

import io.tidetable.engine.plan.LookUpFold;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a look-up in event time that could see a write from after its record's time. Only the writes of stages and timers in event
 * time wait for their turn. A client's update has no event time, and is not judged here.
 *
 * <p> A look-up that the running job has in the same form is left alone, so that the job can still be restored, or given other parameters.
 */
public final class LaterWrites {
    private LaterWrites() {}

    public static void check(Definition job, @Nullable Catalog previous) {
        WindowReads.check(job, previous);
        for (DeclaredSequence lookUp : job.timing.sequences) {
            if (lookUp.folds || lookUp.allowsLaterWrites) continue;
            List<DeclaredStage> writers = job.stages.stream()
                    .filter(stage -> stage.table() == lookUp.table && !(stage.fold() instanceof LookUpFold))
                    .filter(stage -> !stage.name().startsWith(Catalog.EXPIRY_PREFIX))
                    .toList();

            for (DeclaredStage writer : writers)
                if (!isInEventTime(writer, job) && !(ran(lookUp, previous) && ranOnArrival(writer, previous)))
                    throw refusal(lookUp, writer);
        }
    }

    private static boolean isInEventTime(DeclaredStage stage, Definition job) {
        int place = job.stages.indexOf(stage);
        return job.timing.sequences.stream().anyMatch(sequence -> sequence.stage == place)
                || job.timing.timers.stream().anyMatch(timer -> timer.stage == place && timer.inEventTime);
    }

    /** Releases up to 0.6.0 recorded no duties, so their jobs show only by the sources of their stages. */
    private static boolean ran(DeclaredSequence lookUp, @Nullable Catalog previous) {
        if (previous == null) return false;
        return previous.duties().isEmpty()
                ? EventRounds.isKnown(lookUp, previous)
                : previous.duties().contains(Duty.stage(lookUp.table.name, lookUp.name));
    }

    private static boolean ranOnArrival(DeclaredStage writer, @Nullable Catalog previous) {
        return previous != null
                && new DeclaredOrder(previous).mayHave(writer)
                && !previous.duties().contains(Duty.stage(writer.table().name, writer.name()));
    }

    private static IllegalArgumentException refusal(DeclaredSequence lookUp, DeclaredStage writer) {
        for (DeclaredWindow window : lookUp.table.job.timing.windows)
            if (lookUp.table.job.stages.get(window.showing).equals(writer))
                return new IllegalArgumentException(
                        ("stage '%s' looks up %s in event time, but %s writes that table when its clock moves, and not in turn with the stage's records. Give the"
                                        + " window a table of its own, or accept that with inEventTime(...).allowingLaterWrites().lookUp(...)")
                                .formatted(lookUp.name, lookUp.table, window));
        return new IllegalArgumentException(
                ("stage '%s' looks up %s in event time, but stage '%s' writes that table in the order of arrival. So a record could see writes from after its own time. Write the"
                                + " table in event time too, or accept that with inEventTime(...).allowingLaterWrites().lookUp(...)")
                        .formatted(lookUp.name, lookUp.table, writer.name()));
    }
}
