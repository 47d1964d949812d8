package io.tidetable.node;

import io.tidetable.core.spi.Stopwatch;
import io.tidetable.node.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the difference between batch time and the machine's uptime in a file, with the id of the boot for which it holds:
 *
 * <pre>format 2 | boot id | batch time less uptime, in milliseconds | epoch</pre>
 *
 * Format 1 has no epoch. The difference seldom changes, so the file is seldom written. Without it a stop is only not measured, so no failure here is an error.
 */
final class UptimeStopwatch implements Stopwatch {
    private static final Logger LOG = LoggerFactory.getLogger(UptimeStopwatch.class);
    private static final Pattern FORM = Pattern.compile("[12] (\\S+) (-?\\d{1,18})(?: (\\d{1,18}))?\n");

    /** Commits reach a node with delays that vary by less than this. */
    private static final long WORTH_SAVING_MILLIS = 1000;

    /** In a run of slow epochs each differs from the last. */
    private static final long MIN_MILLIS_BETWEEN_SAVES = 2000;

    private final Path file;
    private final String boot;
    private final LongSupplier uptimeMillis;
    private final Executor writer;

    /** What it would have read at an uptime of 0. */
    private Optional<Reading> atBoot;

    private Optional<Reading> saved;
    private long nextSaveMillis;
    private volatile boolean saving;

    /** @param boot empty if the machine has no id for it */
    UptimeStopwatch(Path file, String boot, LongSupplier uptimeMillis, Executor writer) {
        this.file = file;
        this.boot = boot;
        this.uptimeMillis = uptimeMillis;
        this.writer = writer;
        atBoot = load();
        saved = atBoot;
    }

    static UptimeStopwatch ofThisMachine(Path file) {
        String boot = "";
        long uptime = 0;
        try {
            uptime = (long) (1000
                    * Double.parseDouble(
                            Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]));
            boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        } catch (IOException | NumberFormatException e) {
            LOG.info(
                    "this machine does not tell its uptime, so a stop of all nodes cannot be measured: {}",
                    e.toString());
        }
        long origin = TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) - uptime;
        return new UptimeStopwatch(
                file,
                boot,
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) - origin,
                task -> Thread.ofPlatform().name("stopwatch").daemon().start(task));
    }

    @Override
    public synchronized void set(long epoch, long batchMillis) {
        long now = uptimeMillis.getAsLong();
        var next = new Reading(epoch, batchMillis - now);
        atBoot = Optional.of(next);
        boolean differs =
                saved.isEmpty() || Math.abs(next.batchMillis() - saved.get().batchMillis()) >= WORTH_SAVING_MILLIS;
        if (!differs || boot.isEmpty() || saving || now < nextSaveMillis) return;
        saved = atBoot;
        saving = true;
        nextSaveMillis = now + MIN_MILLIS_BETWEEN_SAVES;
        writer.execute(() -> save(next));
    }

    @Override
    public synchronized Optional<Reading> read() {
        return atBoot.map(was -> new Reading(was.epoch(), was.batchMillis() + uptimeMillis.getAsLong()));
    }

    private void save(Reading next) {
        try {
            PrivateFiles.write(file, "2 " + boot + " " + next.batchMillis() + " " + next.epoch() + "\n");
        } catch (IOException e) {
            LOG.debug("cannot write {}", file, e);
        } finally {
            saving = false;
        }
    }

    private Optional<Reading> load() {
        try {
            Matcher parts = FORM.matcher(Files.readString(file));
            if (parts.matches() && parts.group(1).equals(boot))
                return Optional.of(new Reading(
                        Long.parseLong(Objects.requireNonNullElse(parts.group(3), "0")),
                        Long.parseLong(parts.group(2))));
        } catch (IOException e) {
            LOG.debug("cannot read {}", file, e);
        }
        return Optional.empty();
    }
}
