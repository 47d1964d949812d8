package io.tidetable.core.metadata.decision;

/**
 * How far a stream has come in event time. Times are in milliseconds since 1970.
 *
 * @param newestMillis the newest time that its events have given
 * @param seenMillis when it last gave an event
 * @param reportedLateMillis the batch time at which it last gave late events that could not be refused, or 0
 */
public record StreamTime(long newestMillis, long seenMillis, long reportedLateMillis) {
    /** Nothing is known of the stream's times, or nothing new. */
    public static final StreamTime NONE = new StreamTime(0, 0, 0);

    public boolean isKnown() {
        return seenMillis != 0;
    }

    public StreamTime then(StreamTime next) {
        return next.isKnown() ? next : this;
    }
}
