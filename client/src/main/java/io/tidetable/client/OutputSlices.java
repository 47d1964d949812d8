package io.tidetable.client;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What each shard of an output has answered to one cursor, perhaps at different epochs.
 *
 * @param output its number is that of its table
 */
public record OutputSlices(long cluster, Schema output, OutputCursor cursor, List<Reply.OutputSlice> slices) {
    private record Placed(int shard, Reply.OutputBatch batch) {}

    /** Merges them by epoch, as far as no shard may still hold a record of an earlier one. */
    public OutputPage page(int limit) {
        long complete =
                slices.stream().mapToLong(Reply.OutputSlice::complete).min().orElseThrow();
        long[] offsets = slices.stream().mapToLong(Reply.OutputSlice::first).toArray();
        List<OutputRecord> records = new ArrayList<>();
        for (Placed next : batchesThrough(complete + 1)) {
            List<OutputRecord> batch = OutputRecord.of(output, next.batch);
            int taken = Math.min(batch.size(), limit - records.size());
            records.addAll(batch.subList(0, taken));
            offsets[next.shard] += taken;
            if (taken < batch.size()) {
                complete = next.batch.epoch() - 1;
                break;
            }
        }
        long backlog = 0;
        for (int shard = 0; shard < offsets.length; shard++) {
            Reply.OutputSlice slice = slices.get(shard);
            backlog += Math.max(0, slice.end() - offsets[shard]);
            // Until the first wanted epoch is next, nobody knows the number that its first record will have.
            if (slice.epoch() + 1 < cursor.fromEpoch()) offsets[shard] = cursor.offset(shard);
        }
        boolean stale = slices.stream().anyMatch(Reply.OutputSlice::stale);
        return new OutputPage(
                records, missed(), cursor.movedTo(cluster, output.number(), complete, offsets), backlog, stale);
    }

    /** The oldest of the epochs at which the shards were read. */
    public long epoch() {
        return slices.stream().mapToLong(Reply.OutputSlice::epoch).min().orElseThrow();
    }

    private List<Placed> batchesThrough(long epoch) {
        List<Placed> batches = new ArrayList<>();
        for (int shard = 0; shard < slices.size(); shard++)
            for (Reply.OutputBatch batch : slices.get(shard).batches())
                if (batch.epoch() <= epoch) batches.add(new Placed(shard, batch));
        batches.sort(Comparator.comparingLong(placed -> placed.batch.epoch()));
        return batches;
    }

    private Optional<OutputPage.Missed> missed() {
        long through = 0;
        long records = 0;
        boolean counted = true;
        for (int shard = 0; shard < slices.size(); shard++) {
            Reply.OutputSlice slice = slices.get(shard);
            if (slice.lostThrough() == 0) continue;
            through = Math.max(through, slice.lostThrough());
            records += slice.first() - cursor.offset(shard);
            counted &= cursor.offset(shard) != Request.ReadOutput.OLDEST;
        }
        if (through == 0) return Optional.empty();
        return Optional.of(new OutputPage.Missed(
                Math.max(cursor.fromEpoch(), cursor.completeEpoch() + 1),
                through,
                counted ? OptionalLong.of(records) : OptionalLong.empty()));
    }
}
