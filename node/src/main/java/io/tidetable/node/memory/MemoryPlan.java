package io.tidetable.node.memory;

import io.tidetable.core.config.Tuning;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.node.port.ClientLimits;

/**
 * Every budget that follows from a node's memory limit. A setting may replace one. Rows have no budget: they take what the rest
 * leaves, as {@link MemoryLimits} measures it. Nothing else keeps full queues within the limit, so {@code MemoryPlanTest} adds them up.
 */
public record MemoryPlan(long processBytes) {
    /** From this limit on, all queues have their usual sizes. Below it they shrink in proportion. */
    private static final long ROOMY_PROCESS_BYTES = 3L << 30;

    private static final long USUAL_KAFKA_INPUT_BYTES = 128 << 20;

    public long epochBytes() {
        return scaled(Tuning.DEFAULTS.epochBytes());
    }

    public long backlogBytes() {
        return scaled(Tuning.DEFAULTS.backlogBytes());
    }

    public long pendingUpdateBytes() {
        return scaled(Tuning.DEFAULTS.pendingUpdateBytes());
    }

    public long clientBufferBytes() {
        return scaled(ClientLimits.DEFAULTS.bufferBytes());
    }

    public GatewayLimits.Memory gateway() {
        GatewayLimits.Memory usual = GatewayLimits.Memory.USUAL;
        return new GatewayLimits.Memory(scaled(usual.uploadBytes()), scaled(usual.largeReplyBytes()));
    }

    /** For the uncommitted input of all topics. */
    public int kafkaInputBytes() {
        return (int) scaled(USUAL_KAFKA_INPUT_BYTES);
    }

    /** For the records that a Kafka sink has yet to send, unless its parameters say otherwise. */
    public long sinkBytes() {
        return processBytes / 10;
    }

    /** For the fingerprints of idempotency keys. It comes out of the part that input leaves. */
    long keyBytes() {
        return processBytes / 20;
    }

    /** Where input stops. The rest is left to the input that is under way, and to updates. */
    double inputStopBytes() {
        return 0.85 * processBytes;
    }

    /** The heap's part of the limit. It counts as taken, since the collector fills it whenever that suits it. */
    long heapBytes(long mostHeap) {
        return Math.min(mostHeap, processBytes / 2);
    }

    /** What the collector aims at. It overshoots that under overload, and keeps what it has taken for minutes. */
    long usualHeapBytes(long mostHeap) {
        return Math.min(mostHeap, processBytes / 3);
    }

    private long scaled(long usualBytes) {
        return (long) (usualBytes * Math.min(1, (double) processBytes / ROOMY_PROCESS_BYTES));
    }
}
