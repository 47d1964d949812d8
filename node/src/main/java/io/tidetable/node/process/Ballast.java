package io.tidetable.node.process;

import io.tidetable.core.spi.storage.DiskSpace;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.storage.io.LinuxFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that is deleted when the disk is full. Only checkpoints free lineage, and they and the control log need room
 * first. So without it, disks that have all filled would stay full.
 */
public final class Ballast implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ballast.class);

    /** It grows in such steps, so a store with too little in it to be worth freeing has none. */
    static final int STEP_BYTES = 8 << 20;

    private static final int STORE_DIVISOR = 16;
    private static final long MAX_BYTES = 2L << 30;
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final Path file;
    private final Path store;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("ballast").daemon().factory());

    public Ballast(Path dataFolder, Path store) {
        file = dataFolder.resolve("ballast");
        this.store = store;
    }

    public Ballast start() {
        var _ = thread.scheduleWithFixedDelay(this::tend, PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        return this;
    }

    /** Takes one step. */
    public void tend() {
        try {
            FileStore volume = Files.getFileStore(store);
            follow(new DiskSpace(volume.getUsableSpace(), volume.getTotalSpace(), storeBytes()));
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("cannot tend {}", file, e);
        }
    }

    void follow(DiskSpace space) throws IOException {
        long bytes = file.toFile().length();
        long wantedBytes = Math.min(space.storeBytes() / STORE_DIVISOR, MAX_BYTES);
        if (space.freeBytes() < STEP_BYTES) {
            if (Files.deleteIfExists(file)) LOG.warn("the disk is full, so {} is deleted to make room", file);
        } else if (bytes + STEP_BYTES <= wantedBytes && space.freeBytes() - STEP_BYTES >= space.reserveBytes()) {
            grow(bytes);
        } else if (bytes > 2 * wantedBytes + STEP_BYTES) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(bytes - STEP_BYTES);
            }
        }
    }

    /** Written zeros would wait in the page cache, and then reach the disk in a burst that updates queue behind. */
    private void grow(long bytes) throws IOException {
        PrivateFiles.closeFile(file);
        if (LinuxFiles.AVAILABLE && new LinuxFiles().reserve(file, bytes, STEP_BYTES)) return;
        try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
            byte[] zeros = new byte[STEP_BYTES / 128];
            for (int written = 0; written < STEP_BYTES; written += zeros.length) out.write(zeros);
        }
    }

    private long storeBytes() throws IOException {
        try (Stream<Path> files = Files.list(store)) {
            return files.mapToLong(each -> each.toFile().length()).sum();
        }
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
