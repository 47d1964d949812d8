package io.tidetable.api;

import java.time.Duration;

/**
 * A clock that a source's events move on. It stands at the newest time that the slowest of the source's streams has
 * given, less the allowed lateness. It never goes back, and never passes batch time.
 */
public interface EventTime {
    /**
     * For how long a silent stream holds the clock back, and how long the clock waits for other streams when input starts.
     * Unless this is called, it waits a minute for a silent stream, and ten seconds at the start and for a Kafka partition that
     * has been read to its end. It never waits for a stream that has finished. With a single stream this can be zero.
     */
    EventTime waitForStreams(Duration patience);

    /**
     * Lets the clock go on once the source has had no event and no backlog for that long. It then stands where it would if event time
     * had passed as batch time has since the last event. So windows fall and timers fire, but an older event that still comes is late.
     */
    default EventTime advanceWhenIdle(Duration silence) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks advanceWhenIdle");
    }
}
