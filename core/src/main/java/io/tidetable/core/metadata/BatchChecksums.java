package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Span;
import java.util.List;
import java.util.stream.Stream;

/**
 * P2: how many checksums of standalone batches, such as HTTP posts, the streams keep. Every node holds them all, so once the
 * cluster has too many, each stream gets an equal part.
 */
final class BatchChecksums {
    /** Eight times what one HTTP connection may have in flight. */
    private static final int MAX_OF_STREAM = 1024;

    /** About 20 MiB of heap. */
    private static final int MAX_OF_CLUSTER = 1 << 19;

    private int count;

    /** Call whenever a stream's position changes, or comes or goes. */
    void changeBy(int checksums) {
        count += checksums;
    }

    int count() {
        return count;
    }

    void clear() {
        count = 0;
    }

    /** What a stream keeps, oldest first. The added ones all stay, since their senders may have yet to hear. */
    List<Span> keep(List<Span> kept, List<Span> added, int streams) {
        int most = count < MAX_OF_CLUSTER
                ? MAX_OF_STREAM
                : Math.clamp(MAX_OF_CLUSTER / streams, StreamPosition.REMEMBERED, MAX_OF_STREAM);
        int old = Math.clamp(most - added.size(), 0, kept.size());
        if (added.isEmpty() && old == kept.size()) return kept;
        return Stream.concat(kept.subList(kept.size() - old, kept.size()).stream(), added.stream())
                .toList();
    }
}
