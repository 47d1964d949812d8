package io.tidetable.core.port;

/** Where records go: for each partition, its owner's index among the {@code nodes} that own any. */
public record Routing(int[] nodeOfPartition, int nodes) {}
