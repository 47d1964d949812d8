package io.tidetable.engine.definition;

import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.codec.MalformedException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps folds and timers in event time from reading a window's field. The field holds the figure for the window's clock, and not for
 * their record's time, so a replayed day would decide otherwise than the live day did. Such a read fails its record. A deploy refuses
 * the job beforehand if it can tell, which it can if the fold is a lambda that names the field.
 */
final class WindowReads {
    private WindowReads() {}

    static void check(Definition job, @Nullable Catalog previous) {
        for (DeclaredStage stage : job.stages) {
            if (!isGuarded(stage, job, previous)) continue;
            DeclaredTimer timer = timerOf(stage, job);
            for (IntegerField field : capturedBy(timer == null || timer.ownFold == null ? stage.fold() : timer.ownFold))
                for (DeclaredWindow window : hiddenFrom(stage, job))
                    if (window.handles.contains(field))
                        throw new IllegalArgumentException(problem(stage, window, field));
        }
    }

    static List<String> guardedStages(Definition job, @Nullable Catalog previous) {
        return job.stages.stream()
                .filter(stage -> isGuarded(stage, job, previous))
                .map(DeclaredStage::name)
                .sorted()
                .toList();
    }

    /** A stage that has run unguarded beside a window, as under 0.9.0, stays so. Otherwise an upgrade would fail all its records. */
    private static boolean isGuarded(DeclaredStage stage, Definition job, @Nullable Catalog previous) {
        if (hiddenFrom(stage, job).isEmpty()) return false;
        return previous == null
                || previous.declarations().guardedStages().contains(stage.name())
                || previous.windowFields(stage.table().name).isEmpty()
                || !new DeclaredOrder(previous).mayHave(stage);
    }

    /** The stage's fold, made to throw at such a read. */
    static KeyedFlow.Fold guarded(DeclaredStage stage, Definition job, Catalog catalog) {
        List<DeclaredWindow> windows = hiddenFrom(stage, job);
        if (!catalog.declarations().guardedStages().contains(stage.name())) return stage.fold();
        Consumer<IntegerField> check = field -> {
            for (DeclaredWindow window : windows)
                if (window.handles.contains(field)) throw new MalformedException(problem(stage, window, field));
        };
        return (record, row, context) -> {
            ((RowEditor) row).checkReads(check);
            try {
                stage.fold().apply(record, row, context);
            } finally {
                ((RowEditor) row).checkReads(null);
            }
        };
    }

    /** A timer may read what any fold in event time on its table has been allowed to. */
    private static List<DeclaredWindow> hiddenFrom(DeclaredStage stage, Definition job) {
        DeclaredTimer timer = timerOf(stage, job);
        List<DeclaredSequence> folds = job.timing.sequences.stream()
                .filter(sequence -> timer == null
                        ? sequence.folds && job.stages.get(sequence.stage).equals(stage)
                        : timer.inEventTime && sequence.table == stage.table())
                .toList();
        if (folds.isEmpty() || folds.stream().anyMatch(sequence -> sequence.folds && sequence.allowsLaterWrites))
            return List.of();
        return job.timing.windows.stream()
                .filter(window -> window.table == stage.table())
                .toList();
    }

    private static @Nullable DeclaredTimer timerOf(DeclaredStage stage, Definition job) {
        return job.timing.timers.stream()
                .filter(timer -> job.stages.get(timer.stage).equals(stage))
                .findFirst()
                .orElse(null);
    }

    /** A lambda's class has a field for each variable that its body uses. */
    private static List<IntegerField> capturedBy(KeyedFlow.Fold fold) {
        List<IntegerField> captured = new ArrayList<>();
        if (!fold.getClass().isSynthetic()) return captured;
        for (Field variable : fold.getClass().getDeclaredFields()) {
            try {
                if (variable.trySetAccessible() && variable.get(fold) instanceof IntegerField field)
                    captured.add(field);
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(e);
            }
        }
        return captured;
    }

    private static String problem(DeclaredStage stage, DeclaredWindow window, IntegerField field) {
        return ("stage '%s' runs in event time and reads '%s', which %s writes when its clock moves. So a replay would read other figures than the live day."
                        + " Act on the table's changes() instead, or accept that with inEventTime(...).allowingLaterWrites().fold(...)")
                .formatted(stage.name(), field.name(), window);
    }
}
