package io.tidetable.storage;

import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.segment.ChunkLog;
import io.tidetable.storage.segment.Segment;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Empties and deletes, one at a time, the files that hold the bytes of a dropped chunk of some epoch or an earlier one. */
final class FilePurge {
    private final Folder folder;
    private final long epoch;
    private final ChunkStore.Pause pause;
    private final Runnable done;

    /** The puts that each log had taken at the start. Their chunks may be dropped as soon as they are written. */
    private final Map<ChunkLog, Long> earlierPuts = new LinkedHashMap<>();

    FilePurge(Folder folder, Collection<ChunkLog> logs, long epoch, ChunkStore.Pause pause, Runnable done) {
        this.folder = folder;
        this.epoch = epoch;
        this.pause = pause;
        this.done = done;
        logs.forEach(log -> earlierPuts.put(log, log.putsTaken()));
    }

    void step() {
        for (var earlier : earlierPuts.entrySet()) {
            ChunkLog log = earlier.getKey();
            if (log.putsWritten() < earlier.getValue() || log.segments().removing()) {
                pause.after(0, this::step);
                return;
            }
            Segment file = log.segments().withDropped(epoch);
            if (file != null) {
                log.evict(file);
                pause.after(file.diskBytes, this::step);
                return;
            }
        }
        folder.tasks().run(folder.threads().readers(), this::finish);
    }

    /** Until the folder is synced, a power cut could bring the files back. */
    private void finish() throws IOException {
        if (folder.aside().deleting()) {
            folder.tasks().post(() -> pause.after(0, this::step));
            return;
        }
        folder.disk().syncFolder();
        folder.tasks().post(done);
    }
}
