package io.tidetable.core.port;

import java.util.List;

/** A part of a checkpoint, or one epoch's lineage for one partition. The sections are never changed. */
public record Piece(PieceId id, List<byte[]> sections) {
    public long bytes() {
        long bytes = 0;
        for (byte[] section : sections) bytes += section.length;
        return bytes;
    }
}
