package io.tidetable.storage.wal;

import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.storage.folder.FileNames;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Frame;
import io.tidetable.storage.io.FrameReader;
import io.tidetable.storage.io.FrameWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The journal's two files, which take turns. Each turn is a file sequence: it starts at offset 0 with a base that stands for
 * all before it, and counts only once the whole base is intact. Until then the other file is left alone, so a crash during
 * a switch loses nothing. A frame's head is
 *
 * <pre>
 * sequence:8 | index in the file sequence:4 | records in the base:4 | records synced before its group:4
 * </pre>
 *
 * The last number tells damage from a write that a crash has torn. Frames of releases up to 0.5.0 end before it.
 *
 * Used by one thread at a time, but for {@link #verify}.
 */
public final class JournalFiles {
    /** A file that a large snapshot or an outage grew to this many times the usual size is made anew. */
    static final int OVERSIZE = 4;

    private static final long MAX_LEAP = (1 << 24) - 1;
    private static final int HEAD_BYTES = 20;

    /** The part of a file that a recovery would need. */
    private record Synced(int turn, long fileSequence, int records, long end) {}

    public record Verified(long bytes, boolean intact) {}

    private final Folder folder;
    private final long leap;
    private final Disk.@Nullable File[] files = new Disk.File[2];
    private final long[] sizes = new long[2];
    private volatile long diskBytes;
    private volatile @Nullable Synced synced;

    /** At opening: the newest file sequence that has a frame beyond a missing one. */
    private long holedFileSequence = -1;

    /** At opening: the newest file sequence that has such a frame from after the missing one's sync, and its file. */
    private long damagedFileSequence = -1;

    private int damagedTurn;

    private int current = 1;
    private long currentMarker;
    private long fileSequence;
    private int nextIndex;
    private int baseRecords;
    private long end;

    /** @param seed random bits of this opening */
    JournalFiles(Folder folder, long seed) {
        leap = seed & MAX_LEAP;
        this.folder = folder;
    }

    /**
     * The records of the newest file sequence that counts, up to the first hole. If a synced record is missing there are none, as
     * on an empty disk: the rest would pass for a whole log that is shorter.
     */
    List<byte[]> open() throws IOException {
        List<Frame> best = List.of();
        for (int turn = 0; turn < files.length; turn++) {
            String name = FileNames.JOURNALS.get(turn);
            if (!folder.clusterIdFile().trustedFiles().contains(name)) continue;
            Disk.File file = folder.disk().open(name);
            files[turn] = file;
            file.sync();
            resize(turn, file.size());
            List<Frame> run = scan(turn);
            if (!run.isEmpty()
                    && (best.isEmpty() || fileSequenceOf(run.getFirst()) > fileSequenceOf(best.getFirst()))) {
                best = run;
                current = turn;
            }
        }
        long newest = best.isEmpty() ? 0 : fileSequenceOf(best.getFirst());
        if (holedFileSequence >= newest)
            folder.damage().foundAtOpening(DamageLog.Kind.JOURNAL, "some records in the journal cannot be read");
        if (damagedFileSequence >= newest) {
            best = List.of();
            current = damagedTurn; // The proof stays until a later file sequence counts.
        }
        // The last process may have begun a file sequence of which no frame is whole.
        // Under the same number, this one's torn writes could complete those frames.
        fileSequence += leap;
        List<byte[]> records = new ArrayList<>();
        if (best.isEmpty()) return records;
        Frame last = best.getLast();
        synced = new Synced(current, fileSequenceOf(last), best.size(), last.offset() + last.length());
        try (FrameReader reader = reader(current)) {
            for (Frame found : best) {
                Frame frame = reader.read(found.offset(), sizes[current]);
                if (frame == null) throw new IOException("the journal changed while it was read");
                records.add(frame.sections().getFirst());
            }
        }
        return records;
    }

    /** Also raises the file sequence above that of every frame seen, so that leftovers never join a later one. */
    private List<Frame> scan(int turn) throws IOException {
        List<Frame> run = new ArrayList<>();
        var readable = new AtomicBoolean();
        try (FrameReader reader = reader(turn)) {
            reader.scan(frame -> {
                fileSequence = Math.max(fileSequence, fileSequenceOf(frame));
                boolean fits =
                        run.isEmpty() ? frame.offset() == 0 : fileSequenceOf(frame) == fileSequenceOf(run.getFirst());
                if (fits && ByteBuffer.wrap(frame.head()).getInt(8) == run.size()) run.add(frame);
                else beyondHole(frame, turn, fits ? run.size() : 0);
                readable.set(true);
            });
        }
        if (!readable.get() && sizes[turn] > 0) setAside(turn);
        boolean counts = !run.isEmpty()
                && run.size() >= ByteBuffer.wrap(run.getFirst().head()).getInt(12);
        return counts ? run : List.of();
    }

    /** @param intact how many records of the frame's file sequence come before the hole */
    private void beyondHole(Frame frame, int turn, int intact) {
        holedFileSequence = Math.max(holedFileSequence, fileSequenceOf(frame));
        int syncedBefore = frame.head().length < HEAD_BYTES
                ? 0
                : ByteBuffer.wrap(frame.head()).getInt(16);
        if (syncedBefore > intact && fileSequenceOf(frame) > damagedFileSequence) {
            damagedFileSequence = fileSequenceOf(frame);
            damagedTurn = turn;
        }
    }

    private void setAside(int turn) throws IOException {
        String name = FileNames.JOURNALS.get(turn);
        folder.damage().foundAtOpening(DamageLog.Kind.JOURNAL, "nothing in " + name + " can be read");
        file(turn).close();
        files[turn] = null;
        resize(turn, 0);
        folder.aside().add(name);
    }

    /** Reads the synced records again, from the file that now has the name. */
    Verified verify() throws IOException {
        Synced part = synced;
        if (part == null) return new Verified(0, true);
        var intact = new AtomicInteger();
        try (Disk.File file = folder.disk().open(FileNames.JOURNALS.get(part.turn));
                var reader = new FrameReader(folder.buffers(), file, marker(part.turn))) {
            reader.scan(0, part.end, part.end, frame -> {
                if (fileSequenceOf(frame) == part.fileSequence) intact.incrementAndGet();
            });
        }
        // After two switches the file is overwritten, and after one it is no longer needed.
        boolean superseded = Objects.requireNonNull(synced).fileSequence != part.fileSequence;
        return new Verified(part.end, superseded || intact.get() == part.records);
    }

    /** Starts a file sequence, whose base is the next {@code base} records. All of the last one must be synced. */
    void switchFile(int base) throws IOException {
        current = 1 - current;
        currentMarker = marker(current);
        String name = FileNames.JOURNALS.get(current);
        // It is opened anew, since a file that was deleted or replaced meanwhile would take writes that no recovery
        // finds.
        if (files[current] != null) file(current).close();
        if (isOversize(current)) folder.disk().delete(name);
        files[current] = folder.disk().open(name);
        resize(current, file(current).size());
        if (sizes[current] == 0) folder.disk().syncFolder();
        fileSequence++;
        nextIndex = 0;
        baseRecords = base;
        end = 0;
    }

    /** A quiet node may never switch back, so this does not wait for the file's next turn. All of the one in use must be synced. */
    void deleteIdleIfOversize() throws IOException {
        if (isOversize(1 - current)) deleteIdle();
    }

    private boolean isOversize(int turn) {
        return sizes[turn] > (long) OVERSIZE * folder.sizes().journalBytes();
    }

    /** Deletes, for good, the file that is not in use. All of the one in use must be synced. */
    void deleteIdle() throws IOException {
        int idle = 1 - current;
        if (files[idle] != null) file(idle).close();
        files[idle] = null;
        resize(idle, 0);
        String name = FileNames.JOURNALS.get(idle);
        if (folder.disk().list().contains(name)) folder.disk().delete(name);
        folder.disk().syncFolder();
    }

    /** Returns once the records are synced. */
    void write(List<byte[]> records) throws IOException {
        try (var writer = new FrameWriter(folder.buffers(), file(current), currentMarker, end)) {
            var head = ByteBuffer.allocate(HEAD_BYTES);
            int syncedBefore = nextIndex;
            for (byte[] record : records) {
                head.clear()
                        .putLong(fileSequence)
                        .putInt(nextIndex++)
                        .putInt(baseRecords)
                        .putInt(syncedBefore);
                writer.write(head.array(), List.of(record));
            }
            end = writer.endGroup();
            // A sync that need not grow the file skips the file system's own journal.
            if (end > sizes[current]) writer.putZeros(folder.sizes().stepBytes());
            writer.sync();
            resize(current, Math.max(sizes[current], writer.offset()));
        }
        synced = new Synced(current, fileSequence, nextIndex, end);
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
        return folder.clusterIdFile().marker(FileNames.JOURNALS.get(turn));
    }

    private static long fileSequenceOf(Frame frame) {
        return ByteBuffer.wrap(frame.head()).getLong(0);
    }
}
