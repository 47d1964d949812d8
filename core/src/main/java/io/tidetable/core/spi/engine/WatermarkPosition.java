package io.tidetable.core.spi.engine;

/** Where a source's watermark stands after an epoch. In the next epoch, an event with an earlier time is late. */
public record WatermarkPosition(int source, long millis, long latenessMillis) {}
