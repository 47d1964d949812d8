package io.tidetable.core.spi.storage;

import static io.tidetable.wire.codec.BigEndian.INTS;
import static io.tidetable.wire.codec.BigEndian.LONGS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chunks of one kind that travel and are written together. Their ids and sizes lie side by side in a directory, so the
 * protocol thread can route and index thousands of chunks without fetching any of them from memory. It never changes.
 *
 * <pre>
 * an entry of the directory:  partition:4 | term:8 | from:8 | to:8 | part:4 | last:4 | bytes:4 | end of its sections:4
 * </pre>
 *
 * @param sections those of all the chunks, in order
 * @param bytes the size of all the sections
 */
public record ChunkBatch(ChunkId.Kind kind, byte[] directory, List<byte[]> sections, long bytes) {
    private static final int TERM = 4;
    private static final int FROM = 12;
    private static final int TO = 20;
    private static final int PART = 28;
    private static final int LAST = 32;
    private static final int BYTES = 36;
    private static final int SECTIONS_END = 40;
    private static final int ENTRY_BYTES = 44;

    /** Makes one batch. */
    public static final class Builder {
        private final ChunkId.Kind kind;
        private final List<byte[]> sections = new ArrayList<>();
        private byte[] directory = new byte[ENTRY_BYTES];
        private int end;
        private long bytes;

        public Builder(ChunkId.Kind kind) {
            this.kind = kind;
        }

        public void add(HistoryChunk chunk) {
            ChunkId id = chunk.id();
            if (id.kind() != kind) throw new IllegalArgumentException("one batch mixes lineage and checkpoints");
            if (id.partition() < 0) throw new IllegalArgumentException("no such partition: " + id);
            int chunkBytes = Math.toIntExact(chunk.bytes());
            if (end == directory.length) directory = Arrays.copyOf(directory, 4 * end);
            sections.addAll(chunk.sections());
            INTS.set(directory, end, id.partition());
            LONGS.set(directory, end + TERM, id.term());
            LONGS.set(directory, end + FROM, id.from());
            LONGS.set(directory, end + TO, id.to());
            INTS.set(directory, end + PART, id.part());
            INTS.set(directory, end + LAST, id.last() ? 1 : 0);
            INTS.set(directory, end + BYTES, chunkBytes);
            INTS.set(directory, end + SECTIONS_END, sections.size());
            end += ENTRY_BYTES;
            bytes += chunkBytes;
        }

        public ChunkBatch build() {
            return new ChunkBatch(kind, Arrays.copyOf(directory, end), sections, bytes);
        }
    }

    /** @param chunks one at least, and all of one kind */
    public static ChunkBatch of(List<HistoryChunk> chunks) {
        var batch = new Builder(chunks.getFirst().id().kind());
        chunks.forEach(batch::add);
        return batch.build();
    }

    /** The number of its chunks. */
    public int size() {
        return directory.length / ENTRY_BYTES;
    }

    public int partition(int chunk) {
        return intAt(chunk, 0);
    }

    public ChunkId id(int chunk) {
        return new ChunkId(
                partition(chunk),
                longAt(chunk, TERM),
                kind,
                longAt(chunk, FROM),
                longAt(chunk, TO),
                intAt(chunk, PART),
                intAt(chunk, LAST) != 0);
    }

    /** As {@link HistoryChunk#bytes}. */
    public int bytes(int chunk) {
        return intAt(chunk, BYTES);
    }

    public HistoryChunk chunk(int chunk) {
        int start = chunk == 0 ? 0 : intAt(chunk - 1, SECTIONS_END);
        return new HistoryChunk(id(chunk), sections.subList(start, intAt(chunk, SECTIONS_END)));
    }

    /** Those of its chunks that are wanted, which may be none. */
    public ChunkBatch filter(Predicate<ChunkId> wanted) {
        var kept = new Builder(kind);
        for (int chunk = 0; chunk < size(); chunk++) if (wanted.test(id(chunk))) kept.add(chunk(chunk));
        return kept.build();
    }

    public boolean anyMatch(Predicate<ChunkId> test) {
        for (int chunk = 0; chunk < size(); chunk++) if (test.test(id(chunk))) return true;
        return false;
    }

    private int intAt(int chunk, int field) {
        return (int) INTS.get(directory, chunk * ENTRY_BYTES + field);
    }

    private long longAt(int chunk, int field) {
        return (long) LONGS.get(directory, chunk * ENTRY_BYTES + field);
    }
}
