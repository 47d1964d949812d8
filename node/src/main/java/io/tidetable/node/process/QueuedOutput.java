package io.tidetable.node.process;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An output stream whose writers never wait. A thread of its own passes the bytes on. If their reader or their disk has stopped,
 * what the queue cannot hold is dropped, and a line says so later.
 */
public final class QueuedOutput extends OutputStream {
    private static final int QUEUE_BYTES = 4 << 20;

    /** A process that ends waits no longer than this for its last lines to be written. */
    private static final Duration LAST_WORDS = Duration.ofSeconds(2);

    private static volatile List<QueuedOutput> standard = List.of();

    private final OutputStream target;
    private final int mostBytes;
    private ByteArrayOutputStream queue = new ByteArrayOutputStream();
    private long droppedBytes;
    private boolean writing;

    QueuedOutput(OutputStream target, int mostBytes) {
        this.target = target;
        this.mostBytes = mostBytes;
    }

    /** Puts a queue before the process's standard output and standard error, which the log and the job's code write to. */
    public static void install() {
        var out = new QueuedOutput(System.out, QUEUE_BYTES).start();
        var err = new QueuedOutput(System.err, QUEUE_BYTES).start();
        System.setOut(new PrintStream(out, false, System.out.charset()));
        System.setErr(new PrintStream(err, false, System.err.charset()));
        standard = List.of(err, out);
        Runtime.getRuntime().addShutdownHook(new Thread(QueuedOutput::drainStandard));
    }

    /** As {@link Runtime#halt}, which would lose the queued lines. */
    public static void halt(int exitCode) {
        try {
            drainStandard();
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    /** Waits a moment for the queued lines to be written. */
    public static void drainStandard() {
        long deadlineNanos = System.nanoTime() + LAST_WORDS.toNanos();
        for (QueuedOutput output : standard) output.drain(deadlineNanos);
    }

    QueuedOutput start() {
        Thread.ofPlatform().name("output").daemon().start(this::passOn);
        return this;
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int from, int length) {
        if (droppedBytes > 0 || length > mostBytes - queue.size()) droppedBytes += length;
        else queue.write(bytes, from, length);
        notifyAll();
    }

    synchronized void drain(long deadlineNanos) {
        try {
            while ((writing || !isEmpty()) && deadlineNanos - System.nanoTime() > 0)
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isEmpty() {
        return queue.size() == 0 && droppedBytes == 0;
    }

    private void passOn() {
        try {
            while (true) {
                take().writeTo(target);
                target.flush();
            }
        } catch (IOException | InterruptedException _) {
            // Nobody reads any more, so the queue fills and then drops all.
        }
    }

    private synchronized ByteArrayOutputStream take() throws InterruptedException {
        writing = false;
        notifyAll();
        while (isEmpty()) wait();
        writing = true;
        ByteArrayOutputStream taken = queue;
        queue = new ByteArrayOutputStream();
        if (droppedBytes > 0)
            taken.writeBytes(("\ntidetable: " + droppedBytes
                            + " bytes of output were dropped, because they could not be written in time\n")
                    .getBytes(StandardCharsets.UTF_8));
        droppedBytes = 0;
        return taken;
    }
}
