package io.tidetable.core.metadata;

import io.tidetable.core.spi.storage.ChunkId;

/** A partition's recorded checkpoints: the newest base, and the newest of all. Each reached its whole replica set. */
public record Checkpoints(long base, long baseTerm, long newest, long newestTerm) {
    static final Checkpoints NONE = new Checkpoints(0, 0, 0, 0);

    /** R14: only what these checkpoints cover may be dropped. Nothing that they cover is replayed. */
    public boolean cover(ChunkId id) {
        return switch (id.kind()) {
            case LINEAGE -> id.to() <= newest;
            case CHECKPOINT -> id.to() < base || (id.to() == base && (id.term() < baseTerm || id.from() > 0));
        };
    }
}
