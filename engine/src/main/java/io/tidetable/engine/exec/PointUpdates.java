package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.EncodedUpdates;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.engine.buffer.EventTimeBufferQueue;
import io.tidetable.engine.deadletter.FailedUpdates;
import io.tidetable.engine.derived.DeletedHistories;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.output.ChangeFeeds;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.TaskState;
import io.tidetable.wire.RowUpdateReader;

/** Applies a partition's updates to its rows, before the first round of an epoch or a replay. It belongs to one {@link FoldExecutor}. */
final class PointUpdates {
    private final Plan plan;
    private final Shuffle shuffle;
    private final Editors editors;
    private final ChangeFeeds changes;
    private final FailedUpdates failedUpdates;
    private final DeletedHistories deletedHistories;
    private final ProbeBatch probes;
    private final Buffer key;
    private final RowUpdateReader update = new RowUpdateReader();
    private final Warmer warmer = new Warmer(0);

    /** The probes and the key's buffer are the executor's, which folds nothing meanwhile. */
    PointUpdates(
            Plan plan,
            Shuffle shuffle,
            Editors editors,
            ChangeFeeds changes,
            FailedUpdates failedUpdates,
            ProbeBatch probes,
            Buffer key) {
        this.plan = plan;
        this.shuffle = shuffle;
        this.editors = editors;
        this.changes = changes;
        this.failedUpdates = failedUpdates;
        this.probes = probes;
        this.key = key;
        deletedHistories = new DeletedHistories(
                plan.tables().stream().map(table -> table.shape().name()).toList());
    }

    /** @param saturating as in {@link RowEditor#apply} */
    void apply(TaskState task, boolean saturating) {
        editors.forUpdates(task, () -> {
            for (int from = 0; from < task.updates.size(); from += ProbeBatch.SIZE) applyBatch(task, from, saturating);
        });
    }

    private void applyBatch(TaskState task, int from, boolean saturating) {
        EncodedUpdates encoded = EncodedUpdates.of(task.updates);
        int count = Math.min(ProbeBatch.SIZE, encoded.size() - from);
        warmer.use(encoded.load(from, count));
        for (int i = 0; i < count; i++)
            probes.set(i, encoded.open(from + i, update).table(), update.keyHash());
        editors.prefetch(task, probes, count, true);
        for (int i = 0; i < count; i++) {
            int table = encoded.open(from + i, update).table();
            ChangeFeeds.OfTable feed = changes.of(task, table);
            if (feed != null && shuffle.overflowed()) break;
            if (feed != null && task.origins != null)
                shuffle.treatment = task.origins.meet(update.bytes(), update.start(), update.length());
            RowEditor row = editors.of(task, table);
            long copy = key.fill(update.bytes(), update.start(), update.length()) - update.start();
            if (feed == null) row.open(probes.probe(i), copy + update.keyStart(), update.keyLength());
            else feed.opening(row, probes.probe(i), copy + update.keyStart(), update.keyLength());
            EventTimeBufferQueue dropped = update.delete() && plan.isHeld(table) ? new EventTimeBufferQueue(row) : null;
            try {
                if (!row.apply(update, copy, saturating)) task.unapplied.add(from + i);
                editors.finishWrite(task, table, row);
                int index = from + i;
                if (feed != null) feed.updated(row, () -> encoded.account(index));
                boolean written = row.isWritten();
                if (update.delete() && written)
                    deletedHistories.afterDeleting(
                            table,
                            row,
                            task.timeMillis,
                            plan.revisedRules() && !encoded.erases(index),
                            own -> editors.of(task, own));
                row.commit();
                if (dropped != null && written) dropped.deletePages();
                if (update.delete() && written)
                    plan.windowed(table).afterDeleting(row, panes -> editors.of(task, panes));
            } catch (ArithmeticException overflow) {
                row.rollBack();
                task.unapplied.add(from + i);
                if (!task.replaying) failedUpdates.add(update.decode(), overflow);
            }
        }
        shuffle.treatment = Origins.Treatment.RUN;
    }
}
