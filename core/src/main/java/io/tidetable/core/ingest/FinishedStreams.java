package io.tidetable.core.ingest;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The streams whose senders have told this node that nothing follows. If the word is lost, the watermark only waits longer. */
final class FinishedStreams {
    /** The word is repeated for this many commits, since an epoch may abort or go without this node's report. */
    private static final int COMMITS = 4;

    private static final class End {
        final long offset;
        int commitsLeft = COMMITS;

        End(long offset) {
            this.offset = offset;
        }
    }

    private final ClusterState state;
    private final Map<StreamId, End> ends = new LinkedHashMap<>();
    private long committed;

    FinishedStreams(ClusterState state) {
        this.state = state;
    }

    void heard(Request.Produce request) {
        if ((request.options().finishes() || request.closes())
                && state.job().catalog().hasEventTime(request.source()))
            ends.put(new StreamId(request.source(), request.stream()), new End(request.to()));
    }

    /** Call for each report. A stream that has gone on since its sender's word has not finished. */
    List<StreamId> take() {
        if (committed != state.committed()) ends.values().removeIf(end -> end.commitsLeft-- == 0);
        committed = state.committed();
        return ends.entrySet().stream()
                .filter(end -> state.stream(end.getKey()).next() == end.getValue().offset)
                .map(Map.Entry::getKey)
                .toList();
    }
}
