package io.tidetable.core.spi.storage;

/**
 * Names one immutable part of a partition's history. The parts of one step take the partition from its state at epoch
 * {@code from} to that at epoch {@code to}. Epoch 0 is the empty state, so a checkpoint from 0 is a base.
 *
 * @param last whether this is the step's final part
 */
public record ChunkId(int partition, long term, Kind kind, long from, long to, int part, boolean last) {
    public enum Kind {
        LINEAGE,
        CHECKPOINT
    }
}
