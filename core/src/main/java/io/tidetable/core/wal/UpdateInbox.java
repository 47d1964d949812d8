package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Carries updates from the network threads to the protocol thread. A lone update goes at once. A stream of them is taken
 * in commit groups, so that wake-ups, messages and fsyncs are paid once for each commit group. The queue is bounded by the limit on each caller's requests in flight.
 */
final class UpdateInbox {
    /** A flood must not keep the protocol thread from its other work. */
    private static final int MAX_PER_COMMIT_GROUP = 2048;

    private final Context context;
    private final GroupCommit groupCommit;
    private final CommitGroupPace pace;
    private final Consumer<List<Updates.Checked>> taker;
    private final Queue<Updates.Checked> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean commitGroupDue = new AtomicBoolean();

    UpdateInbox(Context context, GroupCommit groupCommit, Consumer<List<Updates.Checked>> taker) {
        this.context = context;
        this.groupCommit = groupCommit;
        this.taker = taker;
        pace = new CommitGroupPace(context.tuning().updateLinger().toNanos(), context.now());
    }

    /** Any thread. */
    void add(Updates.Checked update) {
        queue.add(update);
        wake();
    }

    private void wake() {
        if (!commitGroupDue.get() && commitGroupDue.compareAndSet(false, true))
            context.host().execute(this::commitGroup);
    }

    private void commitGroup() {
        long commitGroupNanos =
                pace.next(drain(), groupCommit.busy(), context.state().members().size(), context.now());
        groupCommit.flush(commitGroupNanos);
        if (commitGroupNanos > 0) {
            context.host().after(untilNextCommitGroup(commitGroupNanos), this::commitGroup);
            return;
        }
        commitGroupDue.set(false);
        if (!queue.isEmpty()) wake();
    }

    /** Commit groups keep to the wall clock, so that where clocks agree a follower syncs its owners' commit groups together. */
    private long untilNextCommitGroup(long linger) {
        return linger - Math.floorMod(context.host().wallNanos(), linger);
    }

    private int drain() {
        List<Updates.Checked> commitGroup = new ArrayList<>();
        for (Updates.Checked update; commitGroup.size() < MAX_PER_COMMIT_GROUP && (update = queue.poll()) != null; )
            commitGroup.add(update);
        taker.accept(commitGroup);
        return commitGroup.size();
    }

    /** Takes what has arrived, and says whether more is left. */
    boolean takeNow() {
        drain();
        groupCommit.flush(0);
        return !queue.isEmpty();
    }
}
