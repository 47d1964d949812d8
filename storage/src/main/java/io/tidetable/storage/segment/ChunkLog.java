package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.FrameWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the chunks of one kind. The protocol thread keeps the index and plans one round at a time: a step of compaction,
 * then the waiting puts, under one sync. So on disk the later copy of a chunk is always the newer one.
 */
public final class ChunkLog {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkLog.class);

    /** Bounds how long the first put of a round waits for the others. */
    private static final int STEPS_PER_ROUND = 8;

    private record Put(List<ChunkBatch> batches, long bytes, Runnable synced) {}

    private final Folder folder;
    private final ChunkId.Kind kind;
    private final Executor writer;
    private final ChunkIndex index;
    private final Segments segments;
    private final Deque<Put> queue = new ArrayDeque<>();
    private final BitSet harmed = new BitSet();
    private long queuedBytes;
    private long putsTaken;
    private long putsWritten;
    private @Nullable Compaction compaction;
    private boolean writing;
    private boolean planPosted;
    /** Compaction waits for this, so that a store opened on a full disk lives to serve reads and drops. */
    private boolean hasWritten;

    public ChunkLog(Folder folder, ChunkId.Kind kind, Executor writer) {
        this.folder = folder;
        this.kind = kind;
        this.writer = writer;
        this.index = new ChunkIndex(kind);
        this.segments = new Segments(folder, kind);
    }

    /** Verifies every file, and indexes the intact chunks. */
    public void open() throws IOException {
        Deque<CompletableFuture<SegmentScan>> scans = new ArrayDeque<>();
        for (Segment segment : segments.discover()) {
            scans.add(CompletableFuture.supplyAsync(
                    () -> scan(segment), folder.threads().opening()));
        }
        try {
            while (!scans.isEmpty()) take(scans.remove().join());
        } catch (CompletionException e) {
            throw new IOException("cannot read the data folder: " + e.getMessage(), e);
        }
    }

    private SegmentScan scan(Segment segment) {
        try {
            return SegmentScan.of(folder, kind, segment);
        } catch (IOException e) {
            throw new UncheckedIOException(segment.name + ": " + e.getMessage(), e);
        }
    }

    private void take(SegmentScan scan) throws IOException {
        String name = scan.segment().name;
        scan.places().forEach(index::put);
        if (scan.unreadable()) {
            folder.damage().foundAtOpening(damageKind(), "nothing in " + name + " can be read");
            segments.setAside(scan.segment());
        } else if (scan.holes()) {
            folder.damage().foundAtOpening(damageKind(), "some chunks in " + name + " cannot be read");
        } else if (scan.brokenEnd()) {
            LOG.warn("the last chunk in {} is damaged, or a crash cut its writing short", name);
        }
    }

    /** Forgets a chunk that has failed its checksum, unless it has moved or gone meanwhile. */
    public void lose(Place place) {
        if (!index.holds(place)) return;
        if (!place.segment().damaged) condemn(place.segment(), "a chunk");
        index.forget(place);
        harmed.set(place.id().partition());
    }

    /** @param what the part of the file that is damaged */
    void condemn(Segment segment, String what) {
        segment.damaged = true;
        folder.damage().found(damageKind(), what + " in " + segment.name + " can no longer be read");
        planSoon();
    }

    /** Adds the partitions that have lost a chunk since the last call. */
    public void takeHarmed(BitSet into) {
        into.or(harmed);
        harmed.clear();
    }

    private DamageLog.Kind damageKind() {
        return kind == ChunkId.Kind.LINEAGE ? DamageLog.Kind.LINEAGE : DamageLog.Kind.CHECKPOINT;
    }

    public ChunkIndex index() {
        return index;
    }

    public Segments segments() {
        return segments;
    }

    public void put(List<ChunkBatch> batches, Runnable synced) {
        long bytes = 0;
        for (ChunkBatch batch : batches) bytes += batch.bytes();
        queue.add(new Put(List.copyOf(batches), bytes, synced));
        queuedBytes += bytes;
        putsTaken++;
        folder.checkQueue(queuedBytes);
        if (!writing) plan();
    }

    public long putsTaken() {
        return putsTaken;
    }

    public long putsWritten() {
        return putsWritten;
    }

    /** Copies a file's live chunks forward, and then deletes it. */
    public void evict(Segment segment) {
        segment.evicted = true;
        plan();
    }

    /** Frees what has died, once for a whole burst of calls. */
    public void planSoon() {
        if (planPosted) return;
        planPosted = true;
        folder.tasks().post(() -> {
            planPosted = false;
            plan();
        });
    }

    private void plan() {
        segments.tidy();
        if (writing) return;
        if (compaction == null || compaction.finished()) {
            Segment victim = segments.toEmpty();
            if (victim == null && hasWritten) victim = segments.toCompact();
            compaction = victim == null ? null : new Compaction(index, victim);
        }
        int stepBytes = folder.sizes().stepBytes();
        List<Place> moves = compaction == null ? List.of() : compaction.step(stepBytes);
        List<Put> puts = new ArrayList<>();
        for (long bytes = 0; !queue.isEmpty() && bytes < (long) STEPS_PER_ROUND * stepBytes; ) {
            puts.add(queue.remove());
            bytes += puts.getLast().bytes();
            queuedBytes -= puts.getLast().bytes();
        }
        if (!moves.isEmpty() || !puts.isEmpty()) new Round(moves, puts, segments.active()).start();
        else if (compaction != null) planSoon();
    }

    private final class Round {
        private final List<Place> moves;
        private final List<Put> puts;
        private final Segment target;
        private final Map<Place, Place> moved = new HashMap<>();

        /** For each batch of the puts: where each of its frames starts, and where the last one ends. */
        private final Deque<long[]> offsets = new ArrayDeque<>();

        private long end;

        Round(List<Place> moves, List<Put> puts, Segment target) {
            this.moves = moves;
            this.puts = puts;
            this.target = target;
            this.end = target.end;
        }

        void start() {
            writing = true;
            pin(1);
            folder.tasks().run(writer, this::write);
        }

        private void pin(int change) {
            target.pins += change;
            if (!moves.isEmpty()) moves.getFirst().segment().pins += change;
        }

        private void write() throws IOException {
            if (!target.isOpen()) {
                target.open(folder.disk());
                // Before any frame: one with this marker must never lie in a file with a lower number.
                folder.disk().syncFolder();
            }
            Map<Place, HistoryChunk> survivors = new LinkedHashMap<>();
            for (Run run : Run.merge(moves, folder.sizes().stepBytes())) run.read(folder.buffers(), survivors);
            try (var frames = new FrameWriter(folder.buffers(), target.file(), target.marker, end)) {
                for (var survivor : survivors.entrySet()) {
                    moved.put(survivor.getKey(), Place.write(survivor.getValue(), target, frames));
                }
                for (Put put : puts) {
                    for (ChunkBatch batch : put.batches()) offsets.add(write(batch, frames));
                }
                end = frames.endGroup();
                frames.sync();
            }
            folder.tasks().post(this::publish);
        }

        private long[] write(ChunkBatch batch, FrameWriter frames) throws IOException {
            long[] starts = new long[batch.size() + 1];
            for (int chunk = 0; chunk < batch.size(); chunk++)
                starts[chunk] = Place.write(batch.chunk(chunk), target, frames).offset();
            starts[batch.size()] = frames.offset();
            return starts;
        }

        private void index(ChunkBatch batch, long[] starts) {
            target.frames += batch.size();
            index.warm(batch);
            for (int chunk = 0; chunk < batch.size(); chunk++) {
                int length = (int) (starts[chunk + 1] - starts[chunk]);
                index.put(new Place(batch.id(chunk), target, starts[chunk], length, batch.bytes(chunk)));
            }
        }

        private void publish() {
            target.end = end;
            target.frames += moved.size();
            target.diskBytes = Math.max(target.diskBytes, end);
            for (Place old : moves) {
                Place fresh = moved.get(old);
                if (fresh == null) lose(old);
                else if (index.holds(old)) index.put(fresh);
                else target.dropped(old.id());
            }
            // Each put appears only with its own callback, so an earlier callback's drop cannot take it.
            for (Put put : puts) {
                for (ChunkBatch batch : put.batches()) index(batch, offsets.remove());
                target.dense = false;
                putsWritten++;
                put.synced().run();
            }
            pin(-1);
            writing = false;
            hasWritten = true;
            plan();
        }
    }
}
