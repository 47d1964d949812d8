package io.tidetable.net.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warnings that others can provoke at will, so at most one is written every few seconds. */
public final class SparseLog {
    private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Logger log;
    private final AtomicLong nextNanos = new AtomicLong(System.nanoTime());

    public SparseLog(Class<?> owner) {
        log = LoggerFactory.getLogger(owner);
    }

    public void warn(String format, Object... arguments) {
        long now = System.nanoTime();
        long next = nextNanos.get();
        if (now - next >= 0 && nextNanos.compareAndSet(next, now + GAP_NANOS)) log.warn(format, arguments);
    }
}
