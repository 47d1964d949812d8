package io.tidetable.core.read;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells clients where the standbys are. After a failure all ask at once, so the answer is kept for each routing version. */
public final class StandbyMap {

    private final Context context;
    private Reply.Standbys known = new Reply.Standbys(0, -1, List.of(), List.of());

    public StandbyMap(Context context) {
        this.context = context;
    }

    public Reply.Standbys answer(long id) {
        if (known.routingVersion() != context.state().routingVersion()) known = current();
        return new Reply.Standbys(id, known.routingVersion(), known.addresses(), known.standbys());
    }

    private Reply.Standbys current() {
        ClusterState state = context.state();
        Map<String, Integer> places = new LinkedHashMap<>();
        List<Integer> standbys = new ArrayList<>();
        for (int partition = 0; context.tuning().standbys() && partition < state.partitions(); partition++) {
            Peer follower = state.placement(partition).assigned().peers().size() < 2
                    ? null
                    : state.placement(partition).standby();
            standbys.add(
                    follower == null || !state.isMember(follower)
                            ? -1
                            : places.computeIfAbsent(follower.address(), _ -> places.size()));
        }
        return new Reply.Standbys(0, state.routingVersion(), List.copyOf(places.keySet()), List.copyOf(standbys));
    }
}
