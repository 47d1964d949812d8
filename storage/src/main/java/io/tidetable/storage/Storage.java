package io.tidetable.storage;

import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.ClusterIdStore;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.spi.storage.Journal;
import io.tidetable.core.spi.storage.Scrubber;
import io.tidetable.storage.folder.BlockSizes;
import io.tidetable.storage.folder.ClusterIdFile;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.folder.SetAside;
import io.tidetable.storage.io.Buffers;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Sizes;
import io.tidetable.storage.io.Tasks;
import io.tidetable.storage.io.Threads;
import io.tidetable.storage.wal.FileJournal;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One node's data folder: the update journal, the chunks and the cluster id file. */
public final class Storage implements Closeable {
    /** Small direct reads wait on the device, not the processor, so there are more readers than cores. */
    private static final int READERS = 16;

    private static final long IDLE_THREAD_SECONDS = 60;

    private final Folder folder;
    private final FileJournal journal;
    private final LoggedChunks chunks;
    private final FileScrubber scrubber;
    private final List<ExecutorService> ownThreads;

    private Storage(
            Disk disk, Sizes sizes, Threads threads, DamageLog damage, long seed, List<ExecutorService> ownThreads)
            throws IOException {
        this.ownThreads = ownThreads;
        var tasks = new Tasks(threads, damage);
        try {
            disk.syncFolder();
            var aside = new SetAside(disk);
            var clusterIdFile = new ClusterIdFile(disk, tasks, aside, damage, seed);
            var blockSizes = new BlockSizes(disk, clusterIdFile);
            folder = new Folder(
                    disk, sizes, threads, tasks, new Buffers(disk, sizes), clusterIdFile, blockSizes, aside, damage);
            aside.takeBack(clusterIdFile, folder.buffers());
            journal = new FileJournal(folder, seed);
            chunks = new LoggedChunks(folder, journal);
            scrubber = new FileScrubber(folder, journal, chunks);
        } catch (IOException | RuntimeException e) {
            close(tasks, ownThreads, disk);
            throw e;
        }
    }

    /**
     * Opens a real folder, with threads of its own that end at {@link #close}.
     *
     * @param urgent as in {@link Threads}
     * @param readerStarts is run first on each thread that reads chunks
     * @param hurried whether epochs wait for chunks. Other threads then read them, which keep the normal priority.
     */
    public static Storage open(
            Disk disk,
            Executor protocol,
            Executor urgent,
            Consumer<Throwable> failed,
            DamageLog damage,
            Runnable readerStarts,
            BooleanSupplier hurried)
            throws IOException {
        ExecutorService journal = pool("journal", 1, () -> {});
        ExecutorService lineage = pool("lineage", 1, () -> {});
        ExecutorService checkpoints = pool("checkpoints", 1, () -> {});
        ExecutorService readers = pool("piece-reader", READERS, readerStarts);
        ExecutorService checks = pool("disk-check", READERS, () -> {});
        Executor reading = task -> (hurried.getAsBoolean() ? checks : readers).execute(task);
        var threads = new Threads(protocol, urgent, journal, lineage, checkpoints, reading, checks, checks, failed);
        long seed = new SecureRandom().nextLong();
        return new Storage(
                disk, Sizes.DEFAULTS, threads, damage, seed, List.of(journal, lineage, checkpoints, readers, checks));
    }

    /**
     * Verifies all that the disk holds, and needs no free space for that. The disk is closed with the storage.
     *
     * @param seed random bits that tell a new disk's files from any other's
     */
    public static Storage open(Disk disk, Sizes sizes, Threads threads, DamageLog damage, long seed)
            throws IOException {
        return new Storage(disk, sizes, threads, damage, seed, List.of());
    }

    private static ExecutorService pool(String name, int threads, Runnable first) {
        ThreadFactory named = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> named.newThread(() -> {
                    first.run();
                    work.run();
                }),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    public Journal journal() {
        return journal;
    }

    public ChunkStore chunks() {
        return chunks;
    }

    public Scrubber scrubber() {
        return scrubber;
    }

    public ClusterIdStore clusterIdFile() {
        return folder.clusterIdFile();
    }

    /** Waits for the transfers under way, and drops the rest with their callbacks. */
    @Override
    public void close() throws IOException {
        close(folder.tasks(), ownThreads, folder.disk());
    }

    private static void close(Tasks tasks, List<ExecutorService> ownThreads, Disk disk) throws IOException {
        tasks.close();
        ownThreads.forEach(ExecutorService::close);
        disk.close();
    }
}
