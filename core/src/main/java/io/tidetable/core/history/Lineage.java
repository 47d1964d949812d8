package io.tidetable.core.history;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.wire.StoredCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * What it takes to run one partition's task of one epoch again, apart from its shuffled input. It is the first section
 * of the last part of a lineage, and the inputs are all other sections, in order. It holds the epoch's updates, so the update log can forget them.
 */
public record Lineage(int jobVersion, long timeMillis, List<LogEntry> updates, List<Long> digests) {
    private static final StoredCodec<Lineage> CODEC = StoredCodec.of(Lineage.class);

    public Piece toPiece(PieceId id, List<byte[]> inputs) {
        List<byte[]> sections = new ArrayList<>(inputs.size() + 1);
        sections.add(CODEC.encode(this));
        sections.addAll(inputs);
        return new Piece(id, sections);
    }

    static Lineage of(Piece piece) {
        return CODEC.decode(piece.sections().getFirst());
    }

    /** The updates in a last part. They are decoded on demand, and the part's inputs are not held meanwhile. */
    public static Supplier<List<LogEntry>> updatesOf(Piece piece) {
        byte[] section = piece.sections().getFirst();
        return () -> CODEC.decode(section).updates();
    }

    /** Reads only that field, which is the first. */
    static int jobVersion(Piece piece) {
        byte[] section = piece.sections().getFirst();
        return ByteBuffer.wrap(section).getInt(StoredCodec.headBytes(section));
    }

    static List<byte[]> inputs(Piece piece) {
        return piece.sections()
                .subList(piece.id().last() ? 1 : 0, piece.sections().size());
    }
}
