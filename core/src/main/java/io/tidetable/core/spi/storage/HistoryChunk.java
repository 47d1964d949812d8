package io.tidetable.core.spi.storage;

import java.util.List;

/** A part of a checkpoint, or one epoch's lineage for one partition. The sections are never changed. */
public record HistoryChunk(ChunkId id, List<byte[]> sections) {
    public long bytes() {
        long bytes = 0;
        for (byte[] section : sections) bytes += section.length;
        return bytes;
    }
}
