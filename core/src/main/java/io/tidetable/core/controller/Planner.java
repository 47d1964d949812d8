package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Layout;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Placement;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that need a new term at once: those of a new cluster, and those whose trio has a member that is
 * lost or spared. {@link Succession} chooses their trios.
 */
final class Planner {
    static final int LEAST_NODES = 5;

    /** All that a plan depends on, so that an unchanged state costs no pass over the partitions. */
    private record Grounds(Layout layout, List<Member> members, Set<String> sidelined, Set<String> retired) {}

    private final int spread;
    private final boolean standbys;
    private final int founders;
    private final Set<String> awaited = new TreeSet<>();
    private @Nullable Grounds plannedOn;

    /** @param founders how many members a new cluster waits for */
    Planner(int spread, boolean standbys, int founders) {
        this.spread = spread;
        this.standbys = standbys;
        this.founders = founders;
    }

    /** R13: the absent machines that some partition cannot do without. */
    Set<String> awaited() {
        return awaited;
    }

    /** @param state as it will be after the decisions about members that go into the same record */
    List<Decision.Assign> repairs(ClusterState state, StalledLinks stalledLinks) {
        var grounds = new Grounds(
                state.layout(),
                List.copyOf(state.members()),
                Set.copyOf(state.sidelined()),
                Set.copyOf(state.retired()));
        if (grounds.equals(plannedOn)) return List.of();
        plannedOn = grounds;
        awaited.clear();
        boolean enough = state.members().size() >= (state.layout().owners().isEmpty() ? founders : Trio.SIZE);
        var succession = new Succession(state, spread, standbys, stalledLinks);
        List<Decision.Assign> terms = new ArrayList<>();
        for (int partition = 0; partition < state.partitions(); partition++) {
            List<String> absent = absent(state, state.placement(partition));
            awaited.addAll(absent);
            if (absent.isEmpty() && enough && succession.due(partition))
                terms.add(new Decision.Assign(partition, succession.trio(partition)));
        }
        return terms;
    }

    private static List<String> absent(ClusterState state, Placement placement) {
        List<String> needed = state.neededForTail(placement);
        if (needed.isEmpty()) return needed;
        return needed.stream()
                .filter(name -> state.member(name) == null && !state.retired().contains(name))
                .toList();
    }
}
