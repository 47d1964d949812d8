package io.tidetable.core.scan;

import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard of an {@link Outputs output} as of a committed epoch.
 *
 * @param rows gives the log's packed row of a key, or null
 */
public record OutputShard(Function<byte[], byte @Nullable []> rows, int shard, CommittedEpoch at) {
    /** For any thread. A read may throw {@link Rows.GoneException}. */
    public OutputShard(Rows rows, int table, int shard, CommittedEpoch at) {
        this(key -> rows.read(table, key, at.epoch(), at.timeMillis()), shard, at);
    }

    /**
     * @param records no chunk is added once the slice has this many records, or else that many bytes
     * @see Request.ReadOutput
     */
    public Slice read(long fromEpoch, long offset, int records, int bytes) {
        byte[] headRow = rows.apply(Outputs.headKey(shard));
        Outputs.Chunk head = headRow == null ? Outputs.Chunk.EMPTY_HEAD : Outputs.Chunk.of(headRow);
        Outputs.Chunk start = firstAtOrAfter(head, fromEpoch, offset);
        // A chunk before this one was passed over, because it is not wanted or because it has expired.
        boolean lost = start.previousEpoch() >= fromEpoch
                && (offset == Request.ReadOutput.OLDEST ? fromEpoch > 0 : offset < start.first());
        long first = Math.max(start.first(), offset);

        List<Reply.OutputBatch> batches = new ArrayList<>();
        Outputs.Chunk chunk = start;
        for (int room = bytes; chunk.number() < head.number() && room > 0 && chunk.first() - first < records; ) {
            byte[] all = chunk.records();
            int from = Packed.skipRecords(all, 0, Math.max(0, first - chunk.first()));
            batches.add(new Reply.OutputBatch(
                    chunk.epoch(), chunk.timeMillis(), from == 0 ? all : Arrays.copyOfRange(all, from, all.length)));
            room -= all.length - from;
            Outputs.Chunk next = chunk(head, chunk.number() + 1);
            // The output's sink has just let it go. The reader's next slice tells of the gap.
            if (next == null) break;
            chunk = next;
        }
        long complete = chunk.number() < head.number() ? chunk.epoch() - 1 : at.epoch();
        return new Slice(complete, first, head.first(), lost ? start.previousEpoch() : 0, batches);
    }

    /** As in {@link Reply.OutputSlice}. */
    public record Slice(long complete, long first, long end, long lostThrough, List<Reply.OutputBatch> batches) {}

    /** The first kept chunk that has a wanted record, or the head. */
    private Outputs.Chunk firstAtOrAfter(Outputs.Chunk head, long fromEpoch, long offset) {
        if (offset >= head.first()) return head;
        long later = search(head, chunk -> chunk.epoch() >= fromEpoch && chunk.first() > offset);
        Outputs.Chunk holder = later == 0 ? null : chunk(head, later - 1);
        Outputs.Chunk found = holder != null && holder.epoch() >= fromEpoch ? holder : chunk(head, later);
        return found != null ? found : firstAtOrAfter(head, fromEpoch, offset);
    }

    /** The number of the first kept chunk that passes, or the head's. Most readers are near the head, so it starts there. */
    private long search(Outputs.Chunk head, Predicate<Outputs.Chunk> passes) {
        long failing = -1;
        long passing = head.number();
        for (long step = 1; passing - failing > 1; step *= 2) {
            long number = Math.max(passing - step, failing + (passing - failing) / 2);
            Outputs.Chunk chunk = chunk(head, number);
            if (chunk != null && passes.test(chunk)) passing = number;
            else failing = number;
            step = Math.min(step, passing - failing);
        }
        return passing;
    }

    /** Null if it has expired. */
    private Outputs.@Nullable Chunk chunk(Outputs.Chunk head, long number) {
        if (number == head.number()) return head;
        byte[] row = rows.apply(Outputs.chunkKey(shard, number));
        return row == null ? null : Outputs.Chunk.of(row);
    }
}
