package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.job.Watch;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One thread's feeds, one for each watched table. A replay sends nothing downstream, and so has none. */
final class ChangeFeeds {
    private static final ChangeFeed[] NONE = {};

    private final ChangeFeed[] all;
    private final @Nullable ChangeFeed[] byTable;

    ChangeFeeds(Plan plan, Function<Watch, ChangeFeed> feed) {
        all = plan.watches().stream().map(feed).toArray(ChangeFeed[]::new);
        byTable = new ChangeFeed[plan.tables().size()];
        for (int i = 0; i < all.length; i++) byTable[plan.watches().get(i).table()] = all[i];
    }

    ChangeFeed[] all(TaskState task) {
        return task.replaying ? NONE : all;
    }

    /** @param table an update may name one that a later job added */
    @Nullable
    ChangeFeed of(TaskState task, int table) {
        return task.replaying || table >= byTable.length ? null : byTable[table];
    }
}
