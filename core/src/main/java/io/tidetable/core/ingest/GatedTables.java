package io.tidetable.core.ingest;

import io.tidetable.core.member.Programs;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.FeedGate;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The tables that take no updates while a copy is partly loaded or has fallen behind, because their changes lead to look-ups in a copy. A saved update
 * cannot wait for the {@link FeedGate} as events and timers do, since the next batch must see it.
 */
public final class GatedTables {

    private final Programs programs;
    private final GateWatch watch;
    private volatile IntPredicate gated = _ -> false;
    private volatile boolean onlyLags;
    private volatile List<Integer> closing = List.of();
    private long version;

    GatedTables(Programs programs, GateWatch watch) {
        this.watch = watch;
        this.programs = programs;
    }

    /**
     * Any thread.
     *
     * @param erases an erasure must not wait for another job, so it goes on with a copy that is old but whole
     */
    public boolean contains(int table, boolean erases) {
        return (gated.test(table) && !(erases && onlyLags)) || (!closing.isEmpty() && closing.contains(table));
    }

    /** Call before the last epoch ahead of a deploy takes its updates. */
    public void close(List<Integer> tables) {
        closing = tables;
    }

    /** The state of a later tick has that deploy, unless it was given up. */
    public void ticked(long tickVersion) {
        if (tickVersion <= version) closing = List.of();
    }

    /** Only the job's code shows where its changes lead, so all watched tables count until this node has loaded that code. */
    void follow(boolean hasRoomForFeeds, ClusterState state) {
        version = state.version();
        FeedGate gate = watch.forUpdates();
        onlyLags = !watch.awaitsPositions();
        if (gate.lacksCopy() && gate.holdsOwnWork(hasRoomForFeeds)) gated = lookingUp(state);
        else if (hasRoomForFeeds && watch.hearsOfLags())
            gated = lookingUp(state).and(_ -> watch.missesTicks());
        else gated = _ -> false;
    }

    private IntPredicate lookingUp(ClusterState state) {
        return programs.ready()
                ? programs.current().tablesThatLookUpCopies()::contains
                : state.job().catalog()::isWatched;
    }
}
