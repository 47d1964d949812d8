package io.tidetable.wire.batch;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.List;

/**
 * What the sender of a {@link io.tidetable.wire.Request.Produce} says about its batch.
 *
 * @param kafkaFormat unless it is 0, the {@code KafkaFormat} in which the events were packed. No job that has another gets them.
 * @param sourceWidth unless it is 0, new events are refused once their source has more fields than this
 * @param finishes whether the sender has no more events for the stream, so that the watermark need not wait for any
 * @param standalone whether the batch is sent by itself, as an HTTP post is, and not by a producer. Such a batch is compared alone,
 *     leaves a checksum of its own, and is not applied at all if its overlap cannot be compared.
 * @param passedOn P6: whether it comes from another member's HTTP port. That member speaks for it until it is answered, so nobody need wait
 *     for its stream if the receiver is lost.
 * @param after the batch waits for these, and may share their epoch. It is refused as busy if they do not come.
 */
public record BatchOptions(
        BatchKind kind,
        long kafkaFormat,
        int sourceWidth,
        TimeRules timeRules,
        boolean finishes,
        boolean standalone,
        @Since(Format.V7) Packing packing,
        @Since(Format.V8) boolean passedOn,
        @Since(Format.V9) List<Predecessor> after) {
    /** Also those of every batch from a client of 0.6.0. */
    public static final BatchOptions PLAIN = new BatchOptions(
            BatchKind.EVENTS, 0, 0, TimeRules.UNREFUSABLE, false, false, Packing.UNKNOWN, false, List.of());

    public BatchOptions withKind(BatchKind other) {
        return new BatchOptions(
                other, kafkaFormat, sourceWidth, timeRules, finishes, standalone, packing, passedOn, after);
    }

    public BatchOptions withKafkaFormat(long format) {
        return new BatchOptions(kind, format, sourceWidth, timeRules, finishes, standalone, packing, passedOn, after);
    }

    public BatchOptions withTimeRules(TimeRules rules) {
        return new BatchOptions(kind, kafkaFormat, sourceWidth, rules, finishes, standalone, packing, passedOn, after);
    }

    public BatchOptions withStandalone(boolean alone) {
        return new BatchOptions(kind, kafkaFormat, sourceWidth, timeRules, finishes, alone, packing, passedOn, after);
    }

    public BatchOptions asPassedOn() {
        return new BatchOptions(kind, kafkaFormat, sourceWidth, timeRules, finishes, standalone, packing, true, after);
    }

    public BatchOptions following(List<Predecessor> others) {
        return new BatchOptions(
                kind, kafkaFormat, sourceWidth, timeRules, finishes, standalone, packing, passedOn, others);
    }

    public BatchOptions finishing() {
        return new BatchOptions(kind, kafkaFormat, sourceWidth, timeRules, true, standalone, packing, passedOn, after);
    }
}
