package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.input.Sources;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** R11: what an epoch may lack of the input that this node sends in as a producer. */
final class OutsideLag {
    private OutsideLag() {}

    static ToController.Outside of(Context context) {
        Sources sources = context.ports().sources();
        Sources.Lag fetched = sources.lag();
        List<Sources.Sent> sent = new ArrayList<>(fetched.sent());
        sent.addAll(continuing(sources.posted(), context.state()));
        return new ToController.Outside(
                fetched.fetches() ? context.state().deal() : ToController.Outside.NO_DEAL,
                new Sources.Lag(fetched.fetches(), fetched.unsentNanos(), sent));
    }

    /** A batch behind a gap cannot commit as it stands, so no read lacks it. */
    private static List<Sources.Sent> continuing(List<Sources.Posted> posted, ClusterState state) {
        Map<StreamId, Long> reached = new HashMap<>();
        List<Sources.Sent> sent = new ArrayList<>();
        for (Sources.Posted batch : posted.stream()
                .sorted(Comparator.comparingLong(Sources.Posted::from))
                .toList()) {
            var id = new StreamId(batch.source(), batch.stream());
            long next = reached.getOrDefault(id, state.stream(id).next());
            if (batch.from() > next) continue;
            reached.put(id, Math.max(next, batch.to()));
            var step = new Sources.Step(batch.to(), batch.ageNanos());
            sent.add(new Sources.Sent(batch.source(), batch.stream(), List.of(step)));
        }
        return sent;
    }
}
