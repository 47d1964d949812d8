package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.folder.Folder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the chunks of one kind. The protocol thread keeps the index and plans one round at a time: a step of compaction,
 * then the waiting puts. Of two copies of a chunk, the newer always lies later in its file, or in a file with a higher number.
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

    /** The last file that compaction has moved chunks to, and the latest epoch that any moved chunk reaches. */
    private @Nullable Segment movedTo;

    private long movedThrough = Long.MIN_VALUE;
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

    /** Indexes the chunks that the files list, and the intact chunks of those that have no list. */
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
        if (segment.unverified)
            folder.damage().foundAtOpening(damageKind(), what + " in " + segment.name + " cannot be read");
        else folder.damage().found(damageKind(), what + " in " + segment.name + " can no longer be read");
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
        if (!moves.isEmpty() || !puts.isEmpty()) new Round(moves, puts).start();
        else if (compaction != null) planSoon();
    }

    private final class Round {
        private final List<Place> moves;
        private final List<Put> puts;
        private final Map<Lane, Append> appends = new EnumMap<>(Lane.class);
        private final Map<Place, Place> moved = new HashMap<>();

        /** Where the chunks of the puts have gone, in their order. */
        private final Deque<Place> placed = new ArrayDeque<>();

        Round(List<Place> moves, List<Put> puts) {
            this.moves = moves;
            this.puts = puts;
            if (!moves.isEmpty()) {
                movedTo = appendTo(Lane.ofMoves(kind), moves.getFirst().segment());
                for (Place place : moves)
                    movedThrough = Math.max(movedThrough, place.id().to());
            }
            if (kind == ChunkId.Kind.CHECKPOINT) chooseLanes();
            else appendTo(Lane.MAIN, null);
        }

        /** A chunk that may replace a moved one must go to a newer file than that. */
        private void chooseLanes() {
            Map<Lane, Boolean> mayReplace = new EnumMap<>(Lane.class);
            for (Put put : puts) {
                for (ChunkBatch batch : put.batches()) {
                    for (int chunk = 0; chunk < batch.size(); chunk++) {
                        ChunkId id = batch.id(chunk);
                        mayReplace.merge(Lane.ofPut(id), id.to() <= movedThrough, Boolean::logicalOr);
                    }
                }
            }
            mayReplace.forEach((lane, replaces) -> appendTo(lane, replaces ? movedTo : null));
        }

        private Segment appendTo(Lane lane, @Nullable Segment oldest) {
            Segment target = segments.active(lane, oldest);
            appends.put(lane, new Append(folder, target, segments.fullBytes(target)));
            return target;
        }

        void start() {
            writing = true;
            pin(1);
            folder.tasks().run(writer, this::write);
        }

        private void pin(int change) {
            for (Append append : appends.values()) append.target().pins += change;
            if (!moves.isEmpty()) moves.getFirst().segment().pins += change;
        }

        private void write() throws IOException {
            Map<Place, HistoryChunk> survivors = new LinkedHashMap<>();
            for (Run run : Run.merge(moves, folder.sizes().stepBytes())) run.read(folder.buffers(), survivors);
            try {
                for (Append append : appends.values()) append.open();
                for (var survivor : survivors.entrySet())
                    moved.put(survivor.getKey(), append(Lane.ofMoves(kind)).write(survivor.getValue()));
                for (Put put : puts) for (ChunkBatch batch : put.batches()) write(batch);
                for (Append append : appends.values()) append.sync();
            } finally {
                appends.values().forEach(Append::close);
            }
            folder.tasks().post(this::publish);
        }

        private void write(ChunkBatch batch) throws IOException {
            for (int number = 0; number < batch.size(); number++) {
                HistoryChunk chunk = batch.chunk(number);
                placed.add(append(Lane.ofPut(chunk.id())).write(chunk));
            }
        }

        private Append append(Lane lane) {
            return Objects.requireNonNull(appends.get(lane));
        }

        private void index(ChunkBatch batch) {
            index.warm(batch);
            for (int chunk = 0; chunk < batch.size(); chunk++) {
                Place place = placed.remove();
                place.segment().dense = false;
                index.put(place);
            }
        }

        private void publish() {
            appends.values().forEach(Append::publish);
            for (Place old : moves) {
                Place fresh = moved.get(old);
                if (fresh == null) lose(old);
                else if (index.holds(old)) index.put(fresh);
                else fresh.segment().dropped(old.id());
            }
            // Each put appears only with its own callback, so an earlier callback's drop cannot take it.
            for (Put put : puts) {
                put.batches().forEach(this::index);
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
