package io.tidetable.core.controller.placement;

import io.tidetable.core.controller.health.StalledLinks;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that need a new term at once: those of a new cluster, and those whose replica set has a member that is
 * lost or spared. {@link Succession} chooses their replica sets.
 */
public final class Planner {
    public static final int MIN_NODES = 5;

    /** All that a plan depends on, so that an unchanged state costs no pass over the partitions. */
    private record Grounds(
            Layout layout, List<Member> members, Set<String> fenced, Set<String> retired, boolean enough) {}

    /** The controller asks after every message, so an unchanged version costs no pass over the members either. */
    private record Look(ClusterState state, long version, boolean enough) {}

    private final int spread;
    private final boolean standbys;
    private final IntPredicate mayStart;
    private final int copies;
    private final Set<String> awaited = new TreeSet<>();
    private @Nullable Grounds plannedOn;
    private @Nullable Look lastLook;

    /** @param mayStart whether a new cluster may start with that many members */
    public Planner(int spread, boolean standbys, IntPredicate mayStart) {
        this(spread, standbys, mayStart, ReplicaSet.SIZE);
    }

    /** For a development server. */
    public static Planner ofOneNode() {
        return new Planner(1, false, _ -> true, 1);
    }

    private Planner(int spread, boolean standbys, IntPredicate mayStart, int copies) {
        this.copies = copies;
        this.spread = spread;
        this.standbys = standbys;
        this.mayStart = mayStart;
    }

    /** R13: the absent machines that some partition cannot do without. */
    public Set<String> awaited() {
        return awaited;
    }

    /** @param state as it will be after the decisions about members that go into the same record */
    public List<Decision.Assign> repairs(ClusterState state, StalledLinks stalledLinks) {
        int members = state.members().size();
        boolean enough = members >= copies && (!state.layout().owners().isEmpty() || isFoundable(state));
        var look = new Look(state, state.version(), enough);
        if (look.equals(lastLook)) return List.of();
        lastLook = look;
        var grounds = new Grounds(
                state.layout(),
                List.copyOf(state.members()),
                Set.copyOf(state.nodes().fenced()),
                Set.copyOf(state.retired()),
                enough);
        if (grounds.equals(plannedOn)) return List.of();
        plannedOn = grounds;
        awaited.clear();

        var succession = new Succession(state, spread, standbys, stalledLinks);
        List<Decision.Assign> terms = new ArrayList<>();
        for (int partition = 0; partition < state.partitions(); partition++) {
            List<String> absent = absent(state, state.placement(partition));
            awaited.addAll(absent);
            if (absent.isEmpty() && enough && succession.due(partition))
                terms.add(new Decision.Assign(partition, succession.replicaSet(partition, copies)));
        }
        return terms;
    }

    /** A drained machine joins a new job too, but gets no share of it. */
    private boolean isFoundable(ClusterState state) {
        int founders = (int)
                state.members().stream().filter(member -> !member.draining()).count();
        return founders >= copies && mayStart.test(founders);
    }

    private static List<String> absent(ClusterState state, Placement placement) {
        List<String> needed = state.neededForTail(placement);
        if (needed.isEmpty()) return needed;
        return needed.stream()
                .filter(name -> state.member(name) == null && !state.retired().contains(name))
                .toList();
    }
}
