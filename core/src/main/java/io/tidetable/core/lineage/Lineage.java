package io.tidetable.core.lineage;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.codec.StoredCodec;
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

    public HistoryChunk toChunk(ChunkId id, List<byte[]> inputs) {
        List<byte[]> sections = new ArrayList<>(inputs.size() + 1);
        sections.add(CODEC.encode(this));
        sections.addAll(inputs);
        return new HistoryChunk(id, sections);
    }

    public static Lineage of(HistoryChunk chunk) {
        return CODEC.decode(chunk.sections().getFirst());
    }

    /** The updates in a last part. They are decoded on demand, and the part's inputs are not held meanwhile. */
    public static Supplier<List<LogEntry>> updatesOf(HistoryChunk chunk) {
        byte[] section = chunk.sections().getFirst();
        return () -> CODEC.decode(section).updates();
    }

    /** Reads only that field, which is the first. */
    public static int jobVersion(HistoryChunk chunk) {
        byte[] section = chunk.sections().getFirst();
        return ByteBuffer.wrap(section).getInt(StoredCodec.headBytes(section));
    }

    public static List<byte[]> inputs(HistoryChunk chunk) {
        return chunk.sections()
                .subList(chunk.id().last() ? 1 : 0, chunk.sections().size());
    }
}
