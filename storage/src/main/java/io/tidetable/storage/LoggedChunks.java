package io.tidetable.storage;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.DiskSpace;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Threads;
import io.tidetable.storage.segment.ChunkLog;
import io.tidetable.storage.segment.PartitionIndex;
import io.tidetable.storage.segment.Place;
import io.tidetable.storage.segment.ReadSweep;
import io.tidetable.storage.wal.FileJournal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The chunk store: a log for lineage and one for checkpoints, and parallel reads of both. */
final class LoggedChunks implements ChunkStore {

    private final Folder folder;
    private final FileJournal journal;
    private final Map<ChunkId.Kind, ChunkLog> logs = new EnumMap<>(ChunkId.Kind.class);

    private final TrialWrites trials;
    private volatile Disk.Capacity capacity = Disk.Capacity.UNKNOWN;
    private @Nullable ReadSweep gathering;

    LoggedChunks(Folder folder, FileJournal journal) throws IOException {
        this.folder = folder;
        this.journal = journal;
        trials = new TrialWrites(folder, measured -> capacity = measured);
        for (ChunkId.Kind kind : ChunkId.Kind.values()) {
            Threads threads = folder.threads();
            logs.put(
                    kind,
                    new ChunkLog(
                            folder, kind, kind == ChunkId.Kind.LINEAGE ? threads.lineage() : threads.checkpoints()));
            log(kind).open();
            log(kind).segments().tidy();
        }
    }

    Collection<ChunkLog> logs() {
        return logs.values();
    }

    private ChunkLog log(ChunkId.Kind kind) {
        return Objects.requireNonNull(logs.get(kind));
    }

    @Override
    public void put(List<ChunkBatch> batches, Runnable synced) {
        if (batches.isEmpty()) {
            folder.tasks().post(synced);
            return;
        }
        ChunkId.Kind kind = batches.getFirst().kind();
        for (ChunkBatch batch : batches)
            if (batch.kind() != kind) throw new IllegalArgumentException("one put mixes lineage and checkpoints");
        log(kind).put(batches, synced);
    }

    @Override
    public List<Held> inventory(int partition) {
        List<Held> held = new ArrayList<>();
        for (ChunkLog log : logs.values()) {
            PartitionIndex rows = log.index().partition(partition);
            for (int row = 0; row < rows.size(); row++) held.add(new Held(rows.id(row), rows.bytes(row)));
        }
        return held;
    }

    @Override
    public void read(List<ChunkId> ids, Consumer<List<HistoryChunk>> then) {
        List<Place> places = new ArrayList<>(ids.size());
        for (ChunkId id : ids) {
            Place place = log(id.kind()).index().find(id);
            if (place != null) places.add(place);
        }
        for (Place place : places) place.segment().pins++;
        sweep().add(places, found -> then.accept(collect(places, found)));
    }

    /** It starts once the protocol thread has done what it has at hand. */
    private ReadSweep sweep() {
        if (gathering != null) return gathering;
        ReadSweep sweep = new ReadSweep(folder);
        gathering = sweep;
        folder.tasks().post(() -> {
            gathering = null;
            sweep.start();
        });
        return sweep;
    }

    private List<HistoryChunk> collect(List<Place> places, Map<Place, HistoryChunk> found) {
        List<HistoryChunk> chunks = new ArrayList<>(places.size());
        for (Place place : places) {
            ChunkLog log = log(place.id().kind());
            HistoryChunk chunk = found.get(place);
            if (chunk == null) log.lose(place);
            else chunks.add(chunk);
            if (--place.segment().pins == 0 && place.segment().liveBytes == 0) log.planSoon();
        }
        return chunks;
    }

    @Override
    public void drop(int partition, Predicate<ChunkId> unwanted) {
        for (ChunkLog log : logs.values()) {
            if (log.index().partition(partition).removeIf(unwanted)) log.planSoon();
        }
    }

    @Override
    public void purge(long epoch, Pause pause, Runnable done) {
        new FilePurge(folder, logs(), epoch, pause, done).step();
    }

    @Override
    public void trySync(Consumer<Boolean> worked) {
        trials.trySync(worked);
    }

    @Override
    public void tryRoom(Consumer<Boolean> worked) {
        trials.tryRoom(worked);
    }

    @Override
    public DiskSpace space() {
        Disk.Capacity last = capacity;
        return new DiskSpace(last.freeBytes(), last.totalBytes(), diskBytes());
    }

    /** With the journal's files. */
    @Override
    public long diskBytes() {
        long bytes = journal.diskBytes();
        for (ChunkLog log : logs.values()) bytes += log.segments().diskBytes();
        return bytes;
    }
}
