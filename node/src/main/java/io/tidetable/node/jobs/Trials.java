package io.tidetable.node.jobs;

import io.tidetable.client.Futures;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Starts each {@link JobTrial} from a thread that was made with this process. A new process inherits the cores of the thread that
 * starts it, which for a request's thread may be just one, and is killed when that thread ends.
 */
final class Trials {
    private static final int AT_ONCE = 2;

    private final Path folder;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            AT_ONCE,
            AT_ONCE,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("jobs-trials").daemon().factory());

    Trials(Path folder) {
        this.folder = folder;
        threads.prestartAllCoreThreads();
    }

    /** As {@link JobTrial#run}. */
    Catalog run(JobSpec job, boolean isNew, long memoryBytes) {
        return Futures.await(
                CompletableFuture.supplyAsync(() -> JobTrial.run(job, folder, isNew, memoryBytes), threads));
    }
}
