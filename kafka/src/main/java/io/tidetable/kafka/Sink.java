package io.tidetable.kafka;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one output to Kafka, on a thread of its own. To the cluster it is a reader like any other, for which nothing waits. */
final class Sink implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sink.class);
    private static final Duration WAIT = Duration.ofSeconds(1);
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Kafka forgets a group's offset a week after its last commit, so a quiet sink commits it again. */
    private static final Duration RENEWAL = Duration.ofMinutes(10);

    /** A page on its way. The next is fetched while the last is written. */
    private final class Read {
        final long askedNanos = System.nanoTime();
        final OutputCursor cursor;
        final CompletableFuture<OutputPage> page;

        Read(Tidetable cluster, OutputCursor cursor) {
            this.cursor = cursor;
            page = cluster.readOutputAsync(settings.output(), cursor, pageSize.records(), WAIT);
        }
    }

    private final SinkSettings settings;
    private final ClientOptions clientOptions;
    private final SinkBacklog backlog;
    private final PageSize pageSize = new PageSize();
    private final Thread thread;
    private volatile @Nullable String trouble;
    private volatile boolean closed;

    Sink(SinkSettings settings, ClientOptions clientOptions, MeterRegistry meters) {
        this.settings = settings;
        this.clientOptions = clientOptions;
        backlog = new SinkBacklog(settings.output(), meters);
        thread = Thread.ofPlatform()
                .name("kafka-sink-" + settings.output())
                .daemon()
                .unstarted(this::run);
        thread.start();
    }

    Stream<String> problems() {
        return Stream.concat(
                Stream.concat(Stream.ofNullable(trouble), backlog.problem().stream())
                        .map(text -> settings + ": " + text),
                backlog.note().stream().map(text -> Status.NOTE + settings + ": " + text));
    }

    private void run() {
        try {
            while (!closed) {
                try (Tidetable cluster = Tidetable.connect(clientOptions)) {
                    writeAndWatch(cluster);
                } catch (RuntimeException e) {
                    pause("cannot start", e);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The backlog is measured apart, since the writer blocks for as long as the brokers are silent. */
    private void writeAndWatch(Tidetable cluster) throws InterruptedException {
        Thread watcher = Thread.startVirtualThread(() -> backlog.watch(cluster));
        try {
            while (!closed) {
                try (var writer = new SinkWriter(settings, cluster)) {
                    write(cluster, writer);
                } catch (RuntimeException e) {
                    pageSize.onFailed();
                    pause("cannot write to topic " + settings.topic(), e);
                }
            }
        } finally {
            watcher.interrupt();
        }
    }

    private void write(Tidetable cluster, SinkWriter writer) throws InterruptedException {
        backlog.moved(writer.progress());
        long writtenNanos = System.nanoTime() - RENEWAL.toNanos();
        for (Read read = new Read(cluster, writer.progress().cursor()); !closed; ) {
            OutputPage page = await(cluster, read);
            long askedNanos = read.askedNanos;
            read = new Read(cluster, page.next());
            boolean due = askedNanos - writtenNanos >= RENEWAL.toNanos();
            if (due || !page.records().isEmpty() || page.missed().isPresent()) {
                page.missed().ifPresent(gap -> LOG.error("{} has missed {}, which are no longer kept", settings, gap));
                long beganNanos = System.nanoTime();
                writer.write(page);
                pageSize.onWritten(
                        page.records().size(), page.backlog() > 0, Duration.ofNanos(System.nanoTime() - beganNanos));
                writtenNanos = askedNanos;
            }
            backlog.moved(writer.progress());
            if (page.backlog() == 0) backlog.caughtUpWith(askedNanos);
            trouble = null;
        }
    }

    /** Keeps its writer meanwhile. With a new one for each try, a node that is cut off would keep fencing its successor. */
    private OutputPage await(Tidetable cluster, Read first) throws InterruptedException {
        for (Read read = first; ; read = new Read(cluster, first.cursor)) {
            try {
                return Futures.await(read.page);
            } catch (RefusedException e) {
                pause("cannot read the output", e);
            }
        }
    }

    private void pause(String what, RuntimeException failure) throws InterruptedException {
        if (closed) throw new InterruptedException();
        String text = what + ": " + settings.explain(failure);
        if (!text.equals(trouble)) LOG.warn("{} {}", settings, text);
        trouble = text;
        Thread.sleep(RETRY);
    }

    /** Does not wait: a writer that goes on a little beside its successor is fenced. */
    @Override
    public void close() {
        closed = true;
        backlog.close();
        thread.interrupt();
    }
}
