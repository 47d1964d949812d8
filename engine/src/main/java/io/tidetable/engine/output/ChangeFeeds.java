package io.tidetable.engine.output;

import io.tidetable.api.Changes;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.time.MadeRecords;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread's feeds, one for each flow of a table's changes. A replay sends nothing downstream, and so has none. */
public final class ChangeFeeds {
    /** What the feeds use of their thread. */
    public record Worker(
            Plan plan,
            int partitions,
            Shuffle shuffle,
            Editors editors,
            DeadLetters letters,
            Activity activity,
            MadeRecords.Folding folding) {}

    /** Tells each of one table's feeds of a write. The calls are those of {@link ChangeFeed}. */
    public static final class OfTable {
        private final ChangeFeed[] feeds;

        private OfTable(ChangeFeed[] feeds) {
            this.feeds = feeds;
        }

        public Watch anyWatch() {
            return feeds[0].watch;
        }

        public void opening(RowEditor row, long probe, long key, int keyLength) {
            for (ChangeFeed feed : feeds) feed.opening(row, probe, key, keyLength);
        }

        public void folded(RowEditor row) {
            for (ChangeFeed feed : feeds) feed.written(row, Changes.Cause.FOLD, null);
        }

        /** @param account asked only if a history keeps the change */
        public void updated(RowEditor row, Supplier<String> account) {
            for (ChangeFeed feed : feeds) feed.written(row, Changes.Cause.UPDATE, account);
        }

        public void imported(RowEditor row) {
            for (ChangeFeed feed : feeds) feed.written(row, Changes.Cause.UPDATE, null);
        }

        public void loaded(RowEditor row) {
            for (ChangeFeed feed : feeds) feed.loaded(row);
        }

        public void noteExpiry() {
            for (ChangeFeed feed : feeds) feed.noteExpiry();
        }
    }

    private static final OfTable[] NONE = {};

    private final OfTable[] all;
    private final @Nullable OfTable[] byTable;

    public ChangeFeeds(Worker worker) {
        List<Watch> watches = worker.plan.watches();
        Map<Integer, List<ChangeFeed>> feeds = new LinkedHashMap<>();
        for (int place = 0; place < watches.size(); place++)
            feeds.computeIfAbsent(watches.get(place).table(), _ -> new ArrayList<>())
                    .add(new ChangeFeed(place, worker));
        all = feeds.values().stream()
                .map(some -> new OfTable(some.toArray(ChangeFeed[]::new)))
                .toArray(OfTable[]::new);
        byTable = new OfTable[worker.plan.tables().size()];
        for (OfTable table : all) byTable[table.anyWatch().table()] = table;
    }

    public OfTable[] all(TaskState task) {
        return task.replaying ? NONE : all;
    }

    /** @param table an update may name one that a later job added */
    public @Nullable OfTable of(TaskState task, int table) {
        OfTable found = task.replaying || table >= byTable.length ? null : byTable[table];
        if (found != null) for (ChangeFeed feed : found.feeds) feed.enter(task);
        return found;
    }

    public void endRound(TaskState task, int round) {
        for (OfTable table : all(task)) for (ChangeFeed feed : table.feeds) feed.endRound(task, round);
    }
}
