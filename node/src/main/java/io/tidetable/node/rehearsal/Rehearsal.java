package io.tidetable.node.rehearsal;

import io.tidetable.client.ClientOptions;
import io.tidetable.engine.jar.StandInJob;
import io.tidetable.node.threads.Compilers;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Runs a made-up load on a scratch cluster inside this process, so that the JVM compiles the code that a real load will need.
 * It uses only time that is free, and ends when the node gets real work. Nothing waits for it.
 */
public final class Rehearsal {
    /** A cluster that runs the {@link StandInJob}. */
    public interface Stage extends Closeable {
        /** Starts it, and returns how to reach it. */
        ClientOptions open(Path folder) throws IOException;

        /** Has its nodes act as if they were short of processor time, or had plenty. */
        void crowd(boolean crowded);

        void abortEpoch();
    }

    /** The real node. Any thread. */
    public interface Surroundings {
        /** Whether it has work of its own, is short of memory, or is stopping. */
        boolean needsItsResources();

        /** The share of its processor time that was free in the last second. */
        double freeShare();
    }

    /** @param answers how many batches, reads and updates have succeeded */
    public record Outcome(boolean whole, long answers, Duration took) {}

    /** With fewer steps, code that runs once for each batch of records does not turn hot. */
    public static final int USUAL_STEPS = 2000;

    /** Each act ends with a change, such as an abort, so that the compiler keeps the branches for that. */
    private static final int ACTS = 8;

    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration PAUSE = Duration.ofMillis(2);
    private static final Duration CROWDED_PAUSE = Duration.ofMillis(20);
    private static final double MIN_FREE_SHARE = 0.1;

    private final Path folder;
    private final Stage stage;
    private final Surroundings node;
    private final int steps;
    private final Compilers compilers = new Compilers();
    private final long startNanos = System.nanoTime();

    private Rehearsal(Path folder, Stage stage, Surroundings node, int steps) {
        this.folder = folder;
        this.stage = stage;
        this.node = node;
        this.steps = steps;
    }

    /** The result completes once the stage is closed and the folder is gone. It fails if the rehearsal has failed, or hangs. */
    public static CompletableFuture<Outcome> start(Path folder, Stage stage, Surroundings node, int steps) {
        var outcome = new CompletableFuture<Outcome>();
        QuietThreads.start("rehearsal", () -> {
            try {
                outcome.complete(new Rehearsal(folder, stage, node, steps).run());
            } catch (IOException | RuntimeException e) {
                outcome.completeExceptionally(e);
            }
        });
        // What follows is the real node's business, and may log.
        return outcome.orTimeout(LIMIT.multipliedBy(2).toSeconds(), TimeUnit.SECONDS)
                .whenCompleteAsync((_, _) -> {}, Thread::startVirtualThread);
    }

    /** Deletes what a rehearsal has written. A process that ends during one leaves that behind. */
    public static void clear(Path folder) throws IOException {
        if (Files.notExists(folder)) return;
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        }
    }

    private Outcome run() throws IOException {
        try (stage;
                var load = new MadeUpLoad(stage.open(folder))) {
            boolean whole = play(load);
            return new Outcome(whole, load.answers(), elapsed());
        } finally {
            clear(folder);
        }
    }

    private boolean play(MadeUpLoad load) {
        stage.crowd(true);
        while (load.importRows()) if (!awaitTurn()) return false;
        for (int act = 0; act < ACTS; act++) {
            for (int step = 0; step < steps / ACTS; step++) {
                if (!awaitTurn()) return false;
                load.step();
            }
            stage.crowd(act != ACTS / 2);
            if (act == 0) stage.abortEpoch();
            if (act % 3 == 1) load.beginQueries();
        }
        return true;
    }

    /** Returns false if the rehearsal is to end. More load would not help compilers that are busy, and would take their time. */
    private boolean awaitTurn() {
        do {
            LockSupport.parkNanos((node.freeShare() < MIN_FREE_SHARE ? CROWDED_PAUSE : PAUSE).toNanos());
            if (node.needsItsResources() || elapsed().compareTo(LIMIT) > 0) return false;
        } while (compilers.areAllBusy());
        return true;
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
