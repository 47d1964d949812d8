package io.tidetable.core.log;

import io.tidetable.core.member.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Carries updates from the network threads to the protocol thread. A lone update goes at once. A stream of them is taken
 * in rounds, so that wake-ups, messages and fsyncs are paid once a round. The queue is bounded by the limit on each caller's requests in flight.
 */
final class UpdateInbox {
    /** A flood must not keep the protocol thread from its other work. */
    private static final int MOST_PER_ROUND = 2048;

    private final Context context;
    private final GroupCommit groupCommit;
    private final RoundPace pace;
    private final Consumer<List<Updates.Checked>> taker;
    private final Queue<Updates.Checked> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean roundDue = new AtomicBoolean();

    UpdateInbox(Context context, GroupCommit groupCommit, Consumer<List<Updates.Checked>> taker) {
        this.context = context;
        this.groupCommit = groupCommit;
        this.taker = taker;
        pace = new RoundPace(context.tuning().updateLinger().toNanos(), context.now());
    }

    /** Any thread. */
    void add(Updates.Checked update) {
        queue.add(update);
        wake();
    }

    private void wake() {
        if (!roundDue.get() && roundDue.compareAndSet(false, true))
            context.host().execute(this::round);
    }

    private void round() {
        long roundNanos =
                pace.next(drain(), groupCommit.busy(), context.state().members().size(), context.now());
        groupCommit.flush(roundNanos);
        if (roundNanos > 0) {
            context.host().after(untilNextRound(roundNanos), this::round);
            return;
        }
        roundDue.set(false);
        if (!queue.isEmpty()) wake();
    }

    /** Rounds keep to the wall clock, so that where clocks agree an heir syncs its owners' rounds together. */
    private long untilNextRound(long linger) {
        return linger - Math.floorMod(context.host().wallNanos(), linger);
    }

    private int drain() {
        List<Updates.Checked> round = new ArrayList<>();
        for (Updates.Checked update; round.size() < MOST_PER_ROUND && (update = queue.poll()) != null; )
            round.add(update);
        taker.accept(round);
        return round.size();
    }

    /** Takes what has arrived, and says whether more is left. */
    boolean takeNow() {
        drain();
        groupCommit.flush(0);
        return !queue.isEmpty();
    }
}
