package io.tidetable.node.process;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.DiskSpace;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A store whose purges delete the process's crash reports too. */
public record ChunksAndReports(ChunkStore chunks, CrashReports reports) implements ChunkStore {
    @Override
    public void purge(long epoch, Pause pause, Runnable done) {
        try {
            reports.erase();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        chunks.purge(epoch, pause, done);
    }

    @Override
    public void put(List<ChunkBatch> batches, Runnable synced) {
        chunks.put(batches, synced);
    }

    @Override
    public List<Held> inventory(int partition) {
        return chunks.inventory(partition);
    }

    @Override
    public void read(List<ChunkId> ids, Consumer<List<HistoryChunk>> then) {
        chunks.read(ids, then);
    }

    @Override
    public void drop(int partition, Predicate<ChunkId> unwanted) {
        chunks.drop(partition, unwanted);
    }

    @Override
    public long diskBytes() {
        return chunks.diskBytes();
    }

    @Override
    public DiskSpace space() {
        return chunks.space();
    }

    @Override
    public void trySync(Consumer<Boolean> worked) {
        chunks.trySync(worked);
    }

    @Override
    public void tryRoom(Consumer<Boolean> worked) {
        chunks.tryRoom(worked);
    }
}
