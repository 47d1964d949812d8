package io.tidetable.core.ingest;

import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * The latest committed events that came in through this node. Clients send a stream's posts to one node, so this compares
 * a resend that is cut otherwise, as long as that node runs. Keeping the bytes costs nothing until a resend comes.
 */
final class RecentInput {
    static final int STREAM_BYTES = 4 << 20;
    static final int ALL_BYTES = 32 << 20;
    private static final int OVERHEAD_BYTES = 256;

    private static final class Kept {
        final Deque<Events> batches = new ArrayDeque<>(2);
        long bytes;
    }

    /** The stream that has been quiet longest comes first. */
    private final LinkedHashMap<StreamId, Kept> streams = new LinkedHashMap<>();

    private long bytes;

    /** Call in order of offset. */
    void add(StreamId stream, Events batch) {
        Kept kept = Objects.requireNonNullElseGet(streams.remove(stream), Kept::new);
        streams.put(stream, kept);
        kept.batches.add(batch);
        kept.bytes += weight(batch);
        bytes += weight(batch);
        while (kept.bytes - weight(kept.batches.getFirst()) >= STREAM_BYTES) dropOldest(kept);
        while (bytes > ALL_BYTES) {
            Kept quietest = streams.firstEntry().getValue();
            dropOldest(quietest);
            if (quietest.batches.isEmpty()) streams.pollFirstEntry();
        }
    }

    private void dropOldest(Kept kept) {
        long weight = weight(kept.batches.removeFirst());
        kept.bytes -= weight;
        bytes -= weight;
    }

    private static long weight(Events batch) {
        return (long) OVERHEAD_BYTES + batch.packed().length;
    }

    /** A checksum for each unbroken run that it holds between those offsets. */
    List<Span> spans(StreamId stream, long from, long to) {
        Kept kept = streams.get(stream);
        if (kept == null) return List.of();
        List<Span> runs = new ArrayList<>();
        CRC32C checksum = new CRC32C();
        for (Events batch : kept.batches) {
            long first = Math.max(from, batch.from());
            long end = Math.min(to, batch.to());
            if (first >= end) continue;
            boolean continues = !runs.isEmpty() && runs.getLast().to() == first;
            if (!continues) checksum.reset();
            long start = continues ? runs.removeLast().from() : first;
            runs.add(new Span(start, end, batch.addTo(checksum, first, end).getValue()));
        }
        return runs;
    }
}
