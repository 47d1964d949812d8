package io.tidetable.core.serve;

import io.tidetable.core.member.Context;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells clients where the standbys are. After a failure all ask at once, so the answer is kept for each generation. */
final class StandbyMap {

    private final Context context;
    private Reply.Standbys known = new Reply.Standbys(0, -1, List.of(), List.of());

    StandbyMap(Context context) {
        this.context = context;
    }

    Reply.Standbys answer(long id) {
        if (known.generation() != context.state().generation()) known = current();
        return new Reply.Standbys(id, known.generation(), known.addresses(), known.standbys());
    }

    private Reply.Standbys current() {
        ClusterState state = context.state();
        Map<String, Integer> places = new LinkedHashMap<>();
        List<Integer> standbys = new ArrayList<>();
        for (int partition = 0; context.tuning().standbys() && partition < state.partitions(); partition++) {
            Peer heir = state.placement(partition).assigned().term() == 0
                    ? null
                    : state.placement(partition).standby();
            standbys.add(
                    heir == null || !state.isMember(heir)
                            ? -1
                            : places.computeIfAbsent(heir.address(), _ -> places.size()));
        }
        return new Reply.Standbys(0, state.generation(), List.copyOf(places.keySet()), List.copyOf(standbys));
    }
}
