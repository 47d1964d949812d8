package io.tidetable.wire.batch;

/**
 * What a batch's sender wants if the watermark objects to the batch. A source without a stage in event time objects to none.
 *
 * @param late for a batch with an event that the clock has passed, if the clock has passed its stream too
 * @param refusesLeap whether the batch is refused, with {@link io.tidetable.wire.Refusal#LEAP}, if it ends in a leap of over a day
 */
public record TimeRules(Late late, boolean refusesLeap) {
    /** For a sender that cannot act on a refusal: Kafka, or a client of 0.6.0. */
    public static final TimeRules UNREFUSABLE = new TimeRules(Late.REPORTED, false);

    public enum Late {
        /** Its late events become dead letters, and the status is unhealthy. */
        REPORTED,
        /** It is refused whole, with {@link io.tidetable.wire.Refusal#LATE}. */
        REFUSED,
        /** Its late events become dead letters, as its sender knows. */
        ACCEPTED
    }
}
