package io.tidetable.core.spi.engine;

/** Where records go: for each partition, its owner's index among the {@code nodes} that own any. */
public record Routing(int[] nodeOfPartition, int nodes) {}
