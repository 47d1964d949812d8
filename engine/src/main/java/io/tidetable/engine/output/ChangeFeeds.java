package io.tidetable.engine.output;

import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.task.TaskState;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One thread's feeds, one for each watched table. A replay sends nothing downstream, and so has none. */
public final class ChangeFeeds {
    private static final ChangeFeed[] NONE = {};

    private final ChangeFeed[] all;
    private final @Nullable ChangeFeed[] byTable;

    public ChangeFeeds(Plan plan, Function<Watch, ChangeFeed> feed) {
        all = plan.watches().stream().map(feed).toArray(ChangeFeed[]::new);
        byTable = new ChangeFeed[plan.tables().size()];
        for (int i = 0; i < all.length; i++) byTable[plan.watches().get(i).table()] = all[i];
    }

    public ChangeFeed[] all(TaskState task) {
        return task.replaying ? NONE : all;
    }

    /** @param table an update may name one that a later job added */
    public @Nullable ChangeFeed of(TaskState task, int table) {
        ChangeFeed feed = task.replaying || table >= byTable.length ? null : byTable[table];
        if (feed != null && feed.watch.isOfCopy())
            feed.leaveOut(task.copies.newFields().getOrDefault(table, List.of()));
        return feed;
    }
}
