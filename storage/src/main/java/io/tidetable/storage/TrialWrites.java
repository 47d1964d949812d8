package io.tidetable.storage;

import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.FrameWriter;
import io.tidetable.storage.io.Tasks;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Writes that only show whether the disk works.
 *
 * @param measured gets the disk's capacity before each, on any thread
 */
record TrialWrites(Folder folder, Consumer<Disk.Capacity> measured) {
    private static final String SYNC_FILE = "probe";
    private static final String ROOM_FILE = "probe-room";
    private static final int ROOM_STEPS = 16;

    void trySync(Consumer<Boolean> worked) {
        attempt(() -> fill(SYNC_FILE, folder.disk().blockBytes()), worked);
    }

    void tryRoom(Consumer<Boolean> worked) {
        attempt(
                () -> {
                    try {
                        fill(ROOM_FILE, (long) ROOM_STEPS * folder.sizes().stepBytes());
                    } finally {
                        folder.disk().delete(ROOM_FILE);
                    }
                },
                worked);
    }

    private void attempt(Tasks.Io io, Consumer<Boolean> worked) {
        folder.tasks().run(folder.threads().trials(), () -> {
            try {
                measured.accept(folder.disk().capacity());
                io.run();
            } catch (IOException unwell) {
                worked.accept(false);
                return;
            }
            worked.accept(true);
        });
    }

    private void fill(String name, long bytes) throws IOException {
        try (Disk.File file = folder.disk().open(name);
                var frames = new FrameWriter(folder.buffers(), file, 0, 0)) {
            frames.putZeros(bytes);
            frames.sync();
        }
    }
}
