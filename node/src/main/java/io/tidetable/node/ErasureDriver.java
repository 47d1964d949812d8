package io.tidetable.node;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes pending erasures further while this node is the controller, so that they end without their callers. */
final class ErasureDriver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ErasureDriver.class);
    private static final Duration MIN_REST = Duration.ofSeconds(1);
    private static final Duration MAX_REST = Duration.ofMinutes(1);

    /** A look may scan all waiting records, so it is followed by a rest that is this many times as long. */
    private static final int REST_FACTOR = 10;

    private final ClientOptions options;
    private final BooleanSupplier hasWork;
    private final Thread thread;
    private volatile boolean closed;

    ErasureDriver(ClientOptions options, BooleanSupplier hasWork) {
        this.options = options;
        this.hasWork = hasWork;
        thread = Thread.ofPlatform().name("erasures").daemon().start(this::run);
    }

    private void run() {
        try {
            while (!closed) {
                Thread.sleep(MIN_REST);
                if (hasWork.getAsBoolean()) drive();
            }
        } catch (InterruptedException _) {
            // It has been closed.
        }
    }

    private void drive() throws InterruptedException {
        try (Tidetable client = Tidetable.connect(options)) {
            while (!closed && hasWork.getAsBoolean()) {
                long start = System.nanoTime();
                client.admin().advanceErasures();
                long restNanos = REST_FACTOR * (System.nanoTime() - start);
                long end = System.nanoTime() + Math.min(restNanos, MAX_REST.toNanos());
                // The rest ends with the last erasure, so that it does not hold up a later one.
                do Thread.sleep(MIN_REST);
                while (System.nanoTime() - end < 0 && hasWork.getAsBoolean());
            }
        } catch (RuntimeException e) {
            if (!closed) LOG.warn("pending erasures will be looked at again: {}", e.toString());
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }
}
