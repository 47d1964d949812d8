package io.tidetable.client.internal.produce;

import io.tidetable.wire.Reply;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Tells whether a committed range can be the work of a producer's own lost try, where the range or the batch skips offsets.
 * A node cannot compare those, since a sender may cut the same events into other batches. A producer never does.
 */
final class SkippedRanges {
    /** The end of the last batch that was sent and skips offsets. */
    private long skippedTo;

    void sent(StreamBatch batch) {
        if (batch.skips()) skippedTo = Math.max(skippedTo, batch.to());
    }

    /** @param pending the producer's uncommitted batches, in order */
    boolean isAnothersRange(Reply.Checksum range, StreamBatch batch, Supplier<List<StreamBatch>> pending) {
        if (range.to() <= batch.from() || range.from() >= batch.to()) return false;
        if (!range.skips()) return batch.skips();
        if (skippedTo <= range.from()) return true;
        if (range.from() != batch.from()) return false;

        CRC32C own = new CRC32C();
        for (StreamBatch next : pending.get()) {
            if (next.from() < range.from()) continue;
            own.update(next.events());
            if (next.to() >= range.to())
                return next.to() != range.to() || Reply.Checksum.ofSkipping(own.getValue()) != range.crc32c();
        }
        return true;
    }
}
