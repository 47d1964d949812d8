package io.tidetable.simulator.check;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.world.Watcher;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which epoch applied each event of a stored batch, taken from the control log. A combining fold runs once for each such epoch. */
public final class AppliedPieces implements Watcher {
    private final ClusterState state;
    private final Map<Write.Event.Place, Long> epochs = new HashMap<>();
    private @Nullable StoredBatch before;

    /** @param state that of {@link Epochs}, which must see each record first */
    public AppliedPieces(ClusterState state) {
        this.state = state;
    }

    @Override
    public void committed(byte[] controlRecord) {
        StoredBatch now = state.arrears().batch().orElse(null);
        if (before != null) {
            int end = now == null ? before.events() : now.applied();
            for (int event = before.applied(); event < end; event++)
                epochs.put(new Write.Event.Place(before.stream().name(), before.offset() + event), state.committed());
        }
        before = now;
    }

    public Map<Write.Event.Place, Long> epochs() {
        return epochs;
    }
}
