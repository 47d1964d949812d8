package io.tidetable.client.internal.produce;

import io.tidetable.client.OverlapException;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * P2: a producer's batches at taken offsets that the cluster could not compare. If the producer sends its stream from
 * the start, they are proved or disproved together, when it reaches the end of what the cluster has a checksum of.
 */
final class Replayed {
    private static final long UNSEEN = Long.MAX_VALUE;

    private final AtomicReference<@Nullable OverlapException> unproved = new AtomicReference<>();
    private final CRC32C sent = new CRC32C();

    /** The offset up to which {@link #sent} holds all of the stream. It stays behind once there is nothing to prove. */
    private long summedTo;

    /** Offsets below this one may be another sender's: they were taken when the stream was first seen, or before this producer had sent them. */
    private long othersTo = UNSEEN;

    /** Below this offset the stream is known to hold this producer's events. */
    private long provedTo;

    private Reply.@Nullable Checksum proof;
    private Reply.Committed position = new Reply.Committed(0, 0, 0, List.of());

    /** Takes note of any answer, given when this producer had sent the offsets below {@code sentTo}. */
    void heard(Reply.Committed answer, long sentTo) {
        if (answer.nextOffset() > position.nextOffset()) position = answer;
        saw(position.nextOffset(), sentTo);
    }

    /** A node has said that the stream reaches that offset. */
    void saw(long nextOffset, long sentTo) {
        if (othersTo == UNSEEN) othersTo = nextOffset;
        else if (nextOffset > sentTo) othersTo = Math.max(othersTo, nextOffset);
    }

    /** A node has found another sender's events somewhere below that offset. */
    void sawOthers(long nextOffset) {
        othersTo = othersTo == UNSEEN ? nextOffset : Math.max(othersTo, nextOffset);
    }

    /** Whether a try of the batch that got no answer may be what took its offsets. */
    boolean mayBeOwn(StreamBatch batch) {
        return batch.from() >= othersTo;
    }

    /** Whether it is the first batch with offsets beyond those that may be another sender's. */
    boolean leadsOn(StreamBatch batch) {
        return batch.from() <= othersTo && othersTo < batch.to();
    }

    /** Call for each batch in order, once the stream covers it. Returns what its future is to fail with. */
    @Nullable
    OverlapException covered(StreamBatch batch, Reply.@Nullable Uncompared uncompared) {
        OverlapException own =
                uncompared == null || uncompared.to() <= provedTo ? null : note(batch.stream(), uncompared);
        long provedBefore = provedTo;
        OverlapException difference = sum(batch);
        return difference != null || provedTo > provedBefore ? difference : own;
    }

    /**
     * Adds a batch to the checksum, unless it is in it, and returns the difference if that completes a proof that fails.
     * Call once all earlier batches are covered.
     */
    @Nullable
    OverlapException sum(StreamBatch batch) {
        OverlapException open = unproved.get();
        boolean continues = batch.from() == summedTo && !batch.skips();
        if (!continues || (open == null && batch.to() >= position.nextOffset())) return null;
        summedTo = batch.to();
        byte[] events = batch.events();
        if (open == null || proof == null || proof.to() <= batch.from() || proof.to() > batch.to()) {
            sent.update(events);
            return null;
        }
        int end = Packed.skipRecords(events, 0, proof.to() - batch.from());
        sent.update(events, 0, end);
        boolean differs = sent.getValue() != proof.crc32c();
        sent.update(events, end, events.length - end);
        if (!differs) provedTo = proof.to();
        unproved.set(differs ? new OverlapException(batch.stream(), open.from(), open.to(), position, true) : null);
        return unproved.get();
    }

    private OverlapException note(String stream, Reply.Uncompared reply) {
        if (proof == null || proof.to() < reply.to())
            proof = reply.whole().stream().findFirst().orElse(null);
        OverlapException earlier = unproved.get();
        long from = earlier == null ? reply.from() : earlier.from();
        unproved.set(new OverlapException(stream, from, reply.to(), reply.stream(), false));
        return new OverlapException(stream, reply.from(), reply.to(), reply.stream(), false);
    }

    /** What has been neither proved nor taken before. Any thread. */
    @Nullable
    OverlapException takeUnproved() {
        return unproved.getAndSet(null);
    }
}
