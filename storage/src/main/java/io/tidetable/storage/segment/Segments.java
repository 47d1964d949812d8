package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.storage.folder.FileNames;
import io.tidetable.storage.folder.Folder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one kind of chunk, on the protocol thread. A file is active, then sealed, then dead: a spare to be recycled
 * under a higher number, or deleted. File size, spares and garbage all scale with the live bytes.
 */
public final class Segments {
    /**
     * A file system that discards freed blocks holds the device meanwhile, for a second if gigabytes go at once. So large
     * spares that are merely many go one at a time, between this many sealed files.
     */
    private static final int SEALS_PER_DELETION = 16;

    /** A store of checkpoints may hold this many full files of dead chunks, or an eighth of its live bytes if that is more. */
    private static final int DEAD_CHECKPOINT_FILES = 16;

    private final Folder folder;
    private final String prefix;
    private final ChunkId.Kind kind;
    private final List<Segment> sealed = new ArrayList<>();
    private final Deque<Segment> spares = new ArrayDeque<>();
    private final AtomicInteger deleting = new AtomicInteger();
    private final Map<Lane, Segment> active = new EnumMap<>(Lane.class);
    private long lastNumber;
    private long sealedSinceDeletion;
    private long liveBytes;
    private long mostLiveBytes;
    private volatile long diskBytes;

    Segments(Folder folder, ChunkId.Kind kind) {
        this.folder = folder;
        this.prefix = Segment.prefix(kind);
        this.kind = kind;
    }

    /** The files on disk, oldest first and not yet opened. None is appended to again, since its tail may be torn. */
    List<Segment> discover() throws IOException {
        for (String name : folder.clusterIdFile().trustedFiles()) {
            if (!FileNames.isSegment(name) || !name.startsWith(prefix)) continue;
            lastNumber = Long.parseLong(name.substring(prefix.length()));
            sealed.add(new Segment(name, folder.clusterIdFile().marker(name)));
        }
        return List.copyOf(sealed);
    }

    /** Takes a discovered file out of use. */
    void setAside(Segment segment) throws IOException {
        sealed.remove(segment);
        segment.file().close();
        folder.aside().add(segment.name);
    }

    /** The files that may hold live chunks. */
    public List<Segment> inUse() {
        return Stream.concat(sealed.stream(), active.values().stream()).toList();
    }

    /**
     * The file that a lane fills, which is no older than another. A new one is opened by its first writer. Call only between rounds.
     */
    Segment active(Lane lane, @Nullable Segment oldest) {
        Segment filled = active.get(lane);
        if (filled != null && (filled.contents == null || (oldest != null && oldest.isNewerThan(filled)))) seal(lane);
        return active.computeIfAbsent(lane, _ -> newSegment());
    }

    private Segment newSegment() {
        String name = String.format(Locale.ROOT, "%s%012d", prefix, ++lastNumber);
        var segment = new Segment(name, folder.clusterIdFile().marker(name));
        segment.dense = true;
        segment.droppedEpoch = Long.MAX_VALUE;
        segment.contents = new Contents();
        if (!spares.isEmpty()) segment.recycle(spares.remove());
        return segment;
    }

    /** The size at which an active file is sealed. */
    long fullBytes(Segment segment) {
        return Math.clamp(segment.recycledBytes, fileBytes(), 2 * fileBytes());
    }

    private boolean isDone(Segment filled) {
        boolean largeAndDead = filled.liveBytes == 0 && filled.diskBytes > fileBytes();
        return filled.end >= fullBytes(filled) || filled.contents == null || largeAndDead || !filled.reusable();
    }

    private void seal(Lane lane) {
        Segment full = Objects.requireNonNull(active.remove(lane));
        full.contents = null;
        sealed.add(full);
        sealedSinceDeletion++;
        // Only now, since chunks that were dropped before a restart count as live until they are dropped again.
        mostLiveBytes = Math.max(mostLiveBytes, liveBytes);
        noteEmptying();
    }

    /** Seals the full files and frees the dead ones. */
    public void tidy() {
        liveBytes = 0;
        for (Segment segment : active.values()) liveBytes += segment.liveBytes;
        for (Segment segment : sealed) liveBytes += segment.liveBytes;
        long fileBytes = fileBytes();
        for (Lane lane : Lane.values()) {
            Segment filled = active.get(lane);
            if (filled != null && filled.pins == 0 && isDone(filled)) seal(lane);
        }
        sealed.removeIf(segment -> segment.liveBytes == 0 && segment.pins == 0 && spares.add(segment));
        long spareBytes = 0;
        for (Iterator<Segment> each = spares.iterator(); each.hasNext(); ) {
            Segment spare = each.next();
            // A larger file would be sealed with a dead tail, which no compaction could win back.
            boolean waits = isLarge(spare) && sealedSinceDeletion < SEALS_PER_DELETION;
            long room = waits ? 2 * liveBytes : (long) ((allowance() - 1) / 3 * liveBytes);
            if (spare.reusable()
                    && spare.diskBytes <= 2 * fileBytes
                    && spareBytes + spare.diskBytes <= Math.max(2 * fileBytes, room)) {
                spareBytes += spare.diskBytes;
                continue;
            }
            each.remove();
            sealedSinceDeletion = 0;
            deleting.incrementAndGet();
            folder.tasks().run(folder.threads().readers(), () -> {
                spare.file().close();
                folder.disk().delete(spare.name);
                deleting.decrementAndGet();
            });
        }
        diskBytes = diskBytes(sealed) + spareBytes + diskBytes(active.values());
    }

    /** While checkpoints pause, as they do when epochs are late, no file empties. That says nothing about any one file. */
    private void noteEmptying() {
        boolean paused = sealed.stream().noneMatch(segment -> segment.droppedLately);
        for (Segment segment : sealed) {
            segment.emptying = segment.liveBytes != segment.earlierLiveBytes || (paused && segment.emptying);
            segment.earlierLiveBytes = segment.liveBytes;
            segment.droppedLately = false;
        }
    }

    /** The evicted file, once it is sealed and for as long as it has live chunks. */
    @Nullable
    Segment toEmpty() {
        for (Segment segment : sealed) if (segment.evicted && segment.liveBytes > 0) return segment;
        return null;
    }

    /**
     * The emptiest file, if sealed files hold too many dead bytes. Lineage dies evenly and settles at twice by
     * itself, and epochs wait while its small chunks are copied. So a large file or store is left alone while it is still
     * emptying, up to three times the most that has been live. The present live bytes would not do: they dip as a cycle of
     * checkpoints ends, just before the old files die.
     */
    @Nullable
    Segment toCompact() {
        double allowance = allowance();
        long sealedLiveBytes = 0;
        Segment emptiest = null;
        for (Segment segment : sealed) {
            sealedLiveBytes += segment.liveBytes;
            if (segment.dense || segment.liveBytes == 0 || fill(segment) * allowance > 1) continue;
            if (emptiest == null || fill(segment) < fill(emptiest)) emptiest = segment;
        }
        if (emptiest == null) return null;
        boolean large = isLarge(emptiest) || fileBytes() >= folder.sizes().largeFileBytes();
        boolean waits = kind == ChunkId.Kind.LINEAGE && large && emptiest.emptying;
        double mostBytes = waits ? 3.0 * Math.max(mostLiveBytes, sealedLiveBytes) : allowance * sealedLiveBytes;
        return diskBytes(sealed) > mostBytes + fileBytes() ? emptiest : null;
    }

    /** How much disk a live byte may take. Compaction costs more the lower this is, so only a large store of checkpoints saves on it. */
    private double allowance() {
        double deadBytes = (double) DEAD_CHECKPOINT_FILES * folder.sizes().fileBytes();
        return kind == ChunkId.Kind.LINEAGE ? 1.75 : 1 + Math.clamp(deadBytes / Math.max(1, liveBytes), 0.125, 0.75);
    }

    /** A file that holds the bytes of a dropped chunk of that epoch or an earlier one. Spares come first, or they would be reused. */
    public @Nullable Segment withDropped(long epoch) {
        return all().filter(segment -> segment.earliestDropped() <= epoch)
                .findFirst()
                .orElse(null);
    }

    /** Whether a file is on its way out. */
    public boolean removing() {
        return deleting.get() > 0 || all().anyMatch(segment -> segment.evicted);
    }

    private Stream<Segment> all() {
        return Stream.concat(spares.stream(), inUse().stream());
    }

    /** As of the last {@link #tidy}. Any thread. */
    public long diskBytes() {
        return diskBytes;
    }

    private long fileBytes() {
        int most = folder.sizes().fileBytes();
        return Math.clamp(liveBytes / 8, Math.max(1, most / 16), most);
    }

    private boolean isLarge(Segment segment) {
        return segment.diskBytes >= folder.sizes().largeFileBytes();
    }

    private static double fill(Segment segment) {
        return (double) segment.liveBytes / segment.diskBytes;
    }

    private static long diskBytes(Collection<Segment> segments) {
        long bytes = 0;
        for (Segment segment : segments) bytes += segment.diskBytes;
        return bytes;
    }
}
