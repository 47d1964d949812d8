package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.folder.Folder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Reads that were asked for together, done in the order of the disk. One epoch's lineage for many partitions lies side by
 * side, so a recovery that reads those together makes one request an epoch, where each alone would make one a chunk.
 */
public final class ReadSweep {
    /** A reader's task ends at this many requests, or at a step's bytes. */
    private static final int RUNS_PER_TASK = 8;

    private final Folder folder;
    private final List<Place> places = new ArrayList<>();
    private final List<Consumer<Map<Place, HistoryChunk>>> callbacks = new ArrayList<>();

    public ReadSweep(Folder folder) {
        this.folder = folder;
    }

    /** @param then gets what was found intact, on the protocol thread */
    public void add(List<Place> more, Consumer<Map<Place, HistoryChunk>> then) {
        places.addAll(more);
        callbacks.add(then);
    }

    /** Call once. The readers do all of it, the sorting too. */
    public void start() {
        folder.tasks().run(folder.threads().readers(), () -> {
            List<List<Run>> shares = shares();
            Map<Place, HistoryChunk> found = new ConcurrentHashMap<>(places.size());
            var unfinished = new AtomicInteger(shares.size());
            if (shares.isEmpty()) finish(found);
            for (List<Run> share : shares) {
                folder.tasks().run(folder.threads().readers(), () -> {
                    for (Run run : share) run.read(folder.buffers(), found);
                    if (unfinished.decrementAndGet() == 0) finish(found);
                });
            }
        });
    }

    private List<List<Run>> shares() {
        int stepBytes = folder.sizes().stepBytes();
        List<List<Run>> shares = new ArrayList<>();
        long shareBytes = 0;
        for (Run run : Run.merge(places, stepBytes)) {
            if (shares.isEmpty() || shareBytes >= stepBytes || shares.getLast().size() == RUNS_PER_TASK) {
                shares.add(new ArrayList<>());
                shareBytes = 0;
            }
            shares.getLast().add(run);
            shareBytes += run.bytes();
        }
        return shares;
    }

    private void finish(Map<Place, HistoryChunk> found) {
        callbacks.forEach(then -> folder.tasks().post(() -> then.accept(found)));
    }
}
