package io.tidetable.api;

import java.time.Duration;

/**
 * A clock that a source's events move on. It stands at the newest time that the slowest of the source's streams has
 * given, less the allowed lateness. It never goes back, and never passes batch time.
 */
public interface EventTime {
    /**
     * For how long a silent stream holds the clock back, and how long the clock waits for other streams when input
     * starts. It is ten seconds, unless this is called. With a single stream it can be zero.
     */
    EventTime waitForStreams(Duration patience);
}
