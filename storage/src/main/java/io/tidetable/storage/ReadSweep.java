package io.tidetable.storage;

import io.tidetable.core.port.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Reads that were asked for together, done in the order of the disk. One epoch's lineage for many partitions lies side by
 * side, so a recovery that reads those together makes one request an epoch, where each alone would make one a piece.
 */
final class ReadSweep {
    /** A reader's task ends at this many requests, or at a step's bytes. */
    private static final int RUNS_PER_TASK = 8;

    private final Folder folder;
    private final List<Place> places = new ArrayList<>();
    private final List<Consumer<Map<Place, Piece>>> callbacks = new ArrayList<>();

    ReadSweep(Folder folder) {
        this.folder = folder;
    }

    /** @param then gets what was found intact, on the protocol thread */
    void add(List<Place> more, Consumer<Map<Place, Piece>> then) {
        places.addAll(more);
        callbacks.add(then);
    }

    /** Call once. The readers do all of it, the sorting too. */
    void start() {
        folder.tasks().run(folder.threads().readers(), () -> {
            List<List<Run>> shares = shares();
            Map<Place, Piece> found = new ConcurrentHashMap<>(places.size());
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

    private void finish(Map<Place, Piece> found) {
        callbacks.forEach(then -> folder.tasks().post(() -> then.accept(found)));
    }
}
