package io.tidetable.node.threads;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * For how many nanoseconds the one thread that asks has run, or waited for a core. Only Linux tells of the waiting.
 *
 * <p>There it does not read the thread's own clock, which makes the scheduler end a used-up time slice on the spot.
 */
final class RunnableTime implements LongSupplier, AutoCloseable {
    private static final File SCHEDULER = new File("/proc/thread-self/schedstat");

    private final boolean linux = SCHEDULER.exists();
    private final byte[] line = new byte[64];
    /** Kept open, since opening it costs many times what reading it does. */
    private @Nullable RandomAccessFile file;

    @Override
    public long getAsLong() {
        if (!linux) return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        String[] fields = read();
        return Long.parseLong(fields[0]) + Long.parseLong(fields[1]);
    }

    /** The waiting alone. */
    long waitedNanos() {
        return linux ? Long.parseLong(read()[1]) : 0;
    }

    private String[] read() {
        try {
            if (file == null) file = new RandomAccessFile(SCHEDULER, "r");
            file.seek(0);
            return new String(line, 0, file.read(line), StandardCharsets.US_ASCII).split(" ", -1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            if (file != null) file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
