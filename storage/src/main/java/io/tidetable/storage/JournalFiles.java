package io.tidetable.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The journal's two files, which take turns. Each turn is a generation: it starts at offset 0 with a base that stands for
 * all before it, and counts only once the whole base is intact. Until then the other file is left alone, so a crash during
 * a switch loses nothing. A frame's head is
 *
 * <pre>
 * generation:8 | index in the generation:4 | records in the base:4
 * </pre>
 *
 * Used by one thread at a time.
 */
final class JournalFiles {
    /** A file that a large snapshot grew to this many times the usual size is made anew. */
    private static final int OVERSIZE = 4;

    private static final long MOST_LEAP = (1 << 24) - 1;

    private final Folder folder;
    private final long leap;
    private final Disk.@Nullable File[] files = new Disk.File[2];
    private final long[] sizes = new long[2];
    private volatile long diskBytes;
    private int current = 1;
    private long generation;
    private int nextIndex;
    private int baseRecords;
    private long end;

    /** @param seed random bits of this opening */
    JournalFiles(Folder folder, long seed) {
        leap = seed & MOST_LEAP;
        this.folder = folder;
    }

    /** The records of the newest generation that counts, up to the first hole. */
    List<byte[]> open() throws IOException {
        List<Frame> best = List.of();
        for (int turn = 0; turn < files.length; turn++) {
            String name = FileJournal.FILES.get(turn);
            if (!folder.mark().trustedFiles().contains(name)) continue;
            Disk.File file = folder.disk().open(name);
            files[turn] = file;
            file.sync();
            resize(turn, file.size());
            List<Frame> run = scan(turn);
            if (!run.isEmpty() && (best.isEmpty() || generationOf(run.getFirst()) > generationOf(best.getFirst()))) {
                best = run;
                current = turn;
            }
        }
        // The last process may have begun a generation of which no frame is whole.
        // Under the same number, this one's torn writes could complete those frames.
        generation += leap;
        List<byte[]> records = new ArrayList<>();
        if (best.isEmpty()) return records;
        try (FrameReader reader = reader(current)) {
            for (Frame found : best) {
                Frame frame = reader.read(found.offset(), sizes[current]);
                if (frame == null) throw new IOException("the journal changed while it was read");
                records.add(frame.sections().getFirst());
            }
        }
        return records;
    }

    /** Also raises the generation above that of every frame seen, so that leftovers never join a later one. */
    private List<Frame> scan(int turn) throws IOException {
        List<Frame> run = new ArrayList<>();
        try (FrameReader reader = reader(turn)) {
            reader.scan(frame -> {
                generation = Math.max(generation, generationOf(frame));
                boolean fits =
                        run.isEmpty() ? frame.offset() == 0 : generationOf(frame) == generationOf(run.getFirst());
                if (fits && ByteBuffer.wrap(frame.head()).getInt(8) == run.size()) run.add(frame);
            });
        }
        boolean counts = !run.isEmpty()
                && run.size() >= ByteBuffer.wrap(run.getFirst().head()).getInt(12);
        return counts ? run : List.of();
    }

    /** Starts a generation, whose base is the next {@code base} records. All of the last one must be synced. */
    void switchFile(int base) throws IOException {
        current = 1 - current;
        String name = FileJournal.FILES.get(current);
        Disk.File file = files[current];
        if (file != null && sizes[current] > (long) OVERSIZE * folder.sizes().journalBytes()) {
            file.close();
            folder.disk().delete(name);
            resize(current, 0);
            file = null;
        }
        if (file == null) {
            files[current] = folder.disk().open(name);
            folder.disk().syncFolder();
        }
        generation++;
        nextIndex = 0;
        baseRecords = base;
        end = 0;
    }

    /** Returns once the records are synced. */
    void write(List<byte[]> records) throws IOException {
        try (var writer = new FrameWriter(folder.buffers(), file(current), marker(current), end)) {
            var head = ByteBuffer.allocate(16);
            for (byte[] record : records) {
                head.clear().putLong(generation).putInt(nextIndex++).putInt(baseRecords);
                writer.write(head.array(), List.of(record));
            }
            end = writer.endGroup();
            // A sync that need not grow the file skips the file system's own journal.
            if (end > sizes[current]) writer.putZeros(folder.sizes().stepBytes());
            writer.sync();
            resize(current, Math.max(sizes[current], writer.offset()));
        }
    }

    long diskBytes() {
        return diskBytes;
    }

    private void resize(int turn, long size) {
        sizes[turn] = size;
        diskBytes = sizes[0] + sizes[1];
    }

    private FrameReader reader(int turn) {
        return new FrameReader(folder.buffers(), file(turn), marker(turn));
    }

    private Disk.File file(int turn) {
        return Objects.requireNonNull(files[turn]);
    }

    private long marker(int turn) {
        return folder.mark().marker(FileJournal.FILES.get(turn));
    }

    private static long generationOf(Frame frame) {
        return ByteBuffer.wrap(frame.head()).getLong(0);
    }
}
