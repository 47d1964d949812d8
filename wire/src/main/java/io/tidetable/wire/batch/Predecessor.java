package io.tidetable.wire.batch;

/** R4: a stream's events below offset {@code to}, which must be folded before the batch that names them. */
public record Predecessor(int source, String stream, long to) {}
