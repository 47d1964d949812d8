package io.tidetable.engine.task;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.wire.Projection;
import io.tidetable.wire.kind.TableKind;
import java.util.BitSet;
import java.util.List;

/** Makes the records that empty the indexes which the job no longer has. */
public final class AbandonedRows {
    private static final Projection KEYS_ONLY = Projection.of(new BitSet());

    private final List<Plan.Stage> clearing;
    private final Buffer records = new Buffer();

    public AbandonedRows(Plan plan) {
        clearing = plan.stages().stream()
                .filter(stage -> stage.fold() != null && TableKind.isAbandoned(stage.name()))
                .toList();
    }

    public boolean any() {
        return !clearing.isEmpty();
    }

    /** For the first round of a live epoch, in the {@code Gatherer}'s form. Valid until the next call. */
    public Buffer of(TaskState task) {
        records.truncate(0);
        for (Plan.Stage stage : clearing)
            if (task.partition.hasRows(stage.table()))
                RowWalk.from(0, task, 0, stage.table(), KEYS_ONLY, Long.MAX_VALUE, (key, _, _) -> {
                    records.addVarint(stage.id());
                    records.addVarint(key.length);
                    records.add(key, 0, key.length);
                });
        return records;
    }
}
