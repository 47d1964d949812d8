package io.tidetable.node;

import io.tidetable.core.Node;
import io.tidetable.net.transport.Gathering;
import io.tidetable.node.memory.MemoryAccount;
import io.tidetable.node.rehearsal.Rehearsal;
import io.tidetable.node.threads.Compilers;
import io.tidetable.node.threads.FreeTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether and when a process rehearses. A node that gets real work first is warmed by that work. See journal/rehearsal.md. */
final class WarmUp implements Rehearsal.Surroundings {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** The start itself needs the cores first, and so does the loading of rows. */
    private static final Duration DELAY = Duration.ofSeconds(3);

    /** The partitions tell how much load the cluster was made for. */
    private static final int MIN_PARTITIONS = 1024;

    private static final long MIN_MEMORY_BYTES = 4L << 30;
    private static final long MIN_DISK_BYTES = 8L << 30;
    private static final double MAX_MEMORY_PRESSURE = 0.5;

    /** A node is idle once this share of its processor time has been free for so many seconds. A script that starts a cluster and then a load waits less. */
    private static final double IDLE_SHARE = 0.5;

    private static final int IDLE_SECONDS = 10;

    private final ServerConfig config;
    private final FreeTime freeTime;
    private final Gathering gathering;
    private final MemoryAccount memory;
    private final BooleanSupplier stopping;

    WarmUp(
            ServerConfig config,
            FreeTime freeTime,
            Gathering gathering,
            MemoryAccount memory,
            BooleanSupplier stopping) {
        this.config = config;
        this.freeTime = freeTime;
        this.gathering = gathering;
        this.memory = memory;
        this.stopping = stopping;
    }

    /** @param isMain false for a named job, which rehearses only a failover */
    void start(BooleanSupplier ready, boolean isMain) {
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                do Thread.sleep(DELAY);
                while (!ready.getAsBoolean() && !stopping.getAsBoolean());
                Node.rehearseFailover();
                Path folder = config.folder().spill().resolve("rehearsal");
                Rehearsal.clear(folder);
                if (isMain && pays() && awaitIdleness()) rehearse(folder);
            } catch (IOException | InterruptedException | CompletionException e) {
                LOG.info("the rehearsal has failed, so the first load will find this node slow: {}", e.toString());
            }
        });
    }

    private boolean pays() throws IOException {
        return new Compilers().exist()
                && config.protocol().founding().partitions() >= MIN_PARTITIONS
                && config.protocol().memory().processBytes() >= MIN_MEMORY_BYTES
                && Runtime.getRuntime().maxMemory() >= MIN_MEMORY_BYTES / 2
                && Files.getFileStore(config.folder().root()).getUsableSpace() >= MIN_DISK_BYTES;
    }

    /** Returns false if real work has warmed the node first. */
    private boolean awaitIdleness() throws InterruptedException {
        for (int idleSeconds = 0; idleSeconds < IDLE_SECONDS; ) {
            Thread.sleep(Duration.ofSeconds(1));
            if (stopping.getAsBoolean() || freeTime.isWarm()) return false;
            idleSeconds = needsItsResources() || freeShare() < IDLE_SHARE ? 0 : idleSeconds + 1;
        }
        return true;
    }

    private void rehearse(Path folder) {
        var ending = Rehearsal.start(folder, new ScratchCluster(config), this, Rehearsal.USUAL_STEPS);
        freeTime.overlookThreadsUntil(ending);
        Rehearsal.Outcome outcome = ending.join();
        LOG.info(
                outcome.whole()
                        ? "rehearsed for {} s, and is ready for a heavy load"
                        : "broke off its rehearsal after {} s",
                outcome.took().toSeconds());
        // The scratch nodes' buffers are freed only by a collection.
        System.gc();
    }

    @Override
    public boolean needsItsResources() {
        return gathering.batchesRun() || memory.pressure() > MAX_MEMORY_PRESSURE || stopping.getAsBoolean();
    }

    @Override
    public double freeShare() {
        return freeTime.freeShare();
    }
}
