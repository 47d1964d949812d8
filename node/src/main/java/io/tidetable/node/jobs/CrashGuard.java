package io.tidetable.node.jobs;

import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a job that crashes its processes open to a rollback. After a crash a process starts at once, and so votes and
 * takes commands, but waits before it loads the version that was running. A newer version ends the wait.
 */
final class CrashGuard implements LoadGuard {
    private static final Logger LOG = LoggerFactory.getLogger(CrashGuard.class);

    private final TrialGuard trials;
    private final Runnable replaced;
    private final Path note;
    private final long holdNanos;
    private final int suspect;

    private int newest;
    private OptionalLong firstAskedNanos = OptionalLong.empty();

    /** @param replaced runs when a newer version is about to load after another has run */
    CrashGuard(Trials trials, Path folder, Duration hold, Runnable replaced) throws IOException {
        this.trials = new TrialGuard(trials);
        this.replaced = replaced;
        note = folder.resolve("loaded-version");
        holdNanos = hold.toNanos();
        String text = Files.exists(note) ? Files.readString(note, StandardCharsets.ISO_8859_1) : "";
        suspect = text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
        newest = suspect;
    }

    @Override
    public void beforeDescribing(JobSpec job) {
        trials.beforeDescribing(job);
    }

    @Override
    public synchronized void beforeLoading(JobSpec job, int version) {
        trials.beforeLoading(job, version);
        if (version > newest) {
            boolean replaces = newest > 0 && firstAskedNanos.isPresent();
            remember(version);
            if (replaces) replaced.run();
        }
        if (firstAskedNanos.isEmpty()) firstAskedNanos = OptionalLong.of(System.nanoTime());
        if (newest == suspect && System.nanoTime() - firstAskedNanos.getAsLong() < holdNanos)
            throw new IllegalArgumentException(
                    "its process has crashed, so it waits %d s before it runs the job again. Roll the job back, or deploy a fix"
                            .formatted(TimeUnit.NANOSECONDS.toSeconds(holdNanos)));
    }

    private void remember(int version) {
        newest = version;
        try {
            Files.writeString(note, Integer.toString(version));
        } catch (IOException e) {
            LOG.warn("cannot note which job version is loaded: {}", e.toString());
        }
    }
}
