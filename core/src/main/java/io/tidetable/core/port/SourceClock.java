package io.tidetable.core.port;

/** Where a source's event time stands after an epoch. In the next epoch, an event with an earlier time is late. */
public record SourceClock(int source, long millis, long latenessMillis) {}
