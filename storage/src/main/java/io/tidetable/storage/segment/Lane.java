package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;

/**
 * Chunks that die at about the same time share their files, which then empty without being copied. Each lane fills one file at a
 * time. See journal/checkpoint-files.md.
 */
enum Lane {
    /** All lineage, and new bases. */
    MAIN,
    /** New deltas, which die before a base of their age. */
    DELTAS,
    /** Checkpoints that compaction has moved. They have lived for long already. */
    MOVED;

    static Lane ofPut(ChunkId id) {
        return id.kind() == ChunkId.Kind.CHECKPOINT && id.from() > 0 ? DELTAS : MAIN;
    }

    static Lane ofMoves(ChunkId.Kind kind) {
        return kind == ChunkId.Kind.CHECKPOINT ? MOVED : MAIN;
    }
}
