package io.tidetable.engine.definition;

import io.tidetable.wire.Duty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the {@link Duty duties} that a job has declared. The engine's own stages and timers are none. */
public final class Duties {
    private Duties() {}

    /** Sorted, since nodes may declare them in different orders. */
    public static List<Duty> of(Definition job) {
        List<Duty> duties = new ArrayList<>();
        for (DeclaredStage stage : job.stages)
            if (isWriter(stage, job)) duties.add(new Duty(Duty.Kind.WRITERS, stage.table().name));
        for (DeclaredTimer timer : job.timing.timers)
            if (!timer.builtIn) duties.add(new Duty(Duty.Kind.TIMER, timer.name()));
        for (DeclaredTable table : job.all(DeclaredTable.class))
            if (table.allChanges.stream().anyMatch(DeclaredChanges::reachJob))
                duties.add(new Duty(Duty.Kind.CHANGES, table.name));
        for (DeclaredSequence stage : job.timing.sequences) duties.add(Duty.stage(stage.table.ownerName(), stage.name));
        return duties.stream()
                .distinct()
                .sorted(Comparator.comparing(Duty::kind).thenComparing(Duty::name))
                .toList();
    }

    /** A timer's stage does not count: a table that has only such a stage left gets no events. */
    static boolean isWriter(DeclaredStage stage, Definition job) {
        DeclaredTable table = stage.table();
        boolean builtInTable = job.timing.timers.stream().anyMatch(timer -> timer.builtIn && timer.table == table);
        return table.folds.contains(stage.name()) && !stage.input().kind.equals(DeclaredTimer.KIND) && !builtInTable;
    }
}
