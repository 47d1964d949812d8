package io.tidetable.node.trace;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.meter.EpochStep;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A trace as text, with a line for each step. The steps of lineage are many, so their lines end after the amount.
 *
 * <pre>
 * calendar µs | step | epoch | amount | workers' processor µs, for each urgency | the first line of /proc/stat, on Linux
 * </pre>
 *
 * A thread of its own writes the file. If the disk stalls, lines are dropped, so the trace never holds up an epoch.
 */
final class TraceFile implements EpochTrace {
    private static final Logger LOG = LoggerFactory.getLogger(TraceFile.class);
    private static final Path MACHINE = Path.of("/proc/stat");
    private static final int MAX_WAITING_LINES = 10_000;
    private static final long WRITE_EVERY_MILLIS = 100;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final AtomicLongArray workerNanos = new AtomicLongArray(Workers.Urgency.values().length);
    private final BlockingQueue<String> lines = new ArrayBlockingQueue<>(MAX_WAITING_LINES);
    private final Thread writer;
    private volatile boolean closed;

    TraceFile(Path path) {
        try {
            Writer file = Files.newBufferedWriter(path, CREATE, APPEND);
            writer = Thread.ofPlatform().name("trace").daemon().start(() -> write(file));
        } catch (IOException e) {
            throw new IllegalArgumentException("-D" + FOLDER_PROPERTY + " must name a folder to write in: " + e, e);
        }
    }

    @Override
    public void passed(EpochStep step, long epoch, long amount) {
        var line = new StringBuilder().append(Instant.EPOCH.until(Instant.now(), ChronoUnit.MICROS));
        line.append(' ').append(step).append(' ').append(epoch).append(' ').append(amount);
        if (step != EpochStep.LINEAGE_CAME && step != EpochStep.LINEAGE_SYNCED) {
            for (int urgency = 0; urgency < workerNanos.length(); urgency++)
                line.append(' ').append(workerNanos.get(urgency) / 1000);
            line.append(' ').append(machineTimes());
        }
        var _ = lines.offer(line.append('\n').toString());
    }

    private static String machineTimes() {
        try (BufferedReader text = Files.newBufferedReader(MACHINE)) {
            return text.readLine();
        } catch (IOException _) {
            return "";
        }
    }

    @Override
    public Runnable counted(Workers.Urgency urgency, Runnable task) {
        return () -> {
            long before = threads.getCurrentThreadCpuTime();
            task.run();
            workerNanos.addAndGet(urgency.ordinal(), threads.getCurrentThreadCpuTime() - before);
        };
    }

    private void write(Writer file) {
        try (file) {
            for (boolean last = false; !last; file.flush()) {
                Thread.sleep(WRITE_EVERY_MILLIS);
                last = closed;
                for (String line; (line = lines.poll()) != null; ) file.write(line);
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("the trace of epochs has ended: {}", e.toString());
        }
    }

    @Override
    public void close() {
        closed = true;
        try {
            writer.join(10 * WRITE_EVERY_MILLIS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
