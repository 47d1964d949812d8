package io.tidetable.kafka;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one output to Kafka, on a thread of its own. To the cluster it is a reader like any other, for which nothing waits. */
final class Sink implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sink.class);
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** How often, in a pause, the sink looks whether the output has dropped a refused record. Those behind it go next. */
    private static final int LOOKS = 10;

    private final SinkSettings settings;
    private final ClientOptions clientOptions;
    private final Path folder;
    private final SinkBacklog backlog;
    private final PageSize pageSize = new PageSize();
    private final KnownBrokers brokers = new KnownBrokers();
    private final Thread thread;
    private volatile @Nullable String trouble;
    private volatile boolean closed;

    Sink(SinkSettings settings, ClientOptions clientOptions, MeterRegistry meters, Path folder) {
        this.folder = folder;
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
        SinkPages pages = SinkPages.of(cluster, settings.output());
        Thread watcher = Thread.startVirtualThread(() -> backlog.watch(pages));
        try {
            while (!closed) {
                try (var writer = new SinkWriter(settings, cluster, brokers);
                        var spill = new Spill(folder)) {
                    write(new SinkPump(writer.transactions(), writer.start(), pages, pageSize, backlog, spill));
                } catch (RuntimeException e) {
                    pageSize.onFailed();
                    pause("cannot write to topic " + settings.topic(), e);
                }
            }
        } finally {
            watcher.interrupt();
        }
    }

    /** Keeps its writer while the output cannot be read. With a new one for each try, a node that is cut off would keep fencing its successor. */
    private void write(SinkPump pump) throws InterruptedException {
        while (!closed) {
            try {
                Optional<String> refusal = pump.step();
                if (refusal.isEmpty()) trouble = null;
                else {
                    report("cannot write to topic " + settings.topic() + ": " + refusal.get());
                    for (int i = 0; i < LOOKS && pump.mayPause(); i++) Thread.sleep(RETRY.dividedBy(LOOKS));
                }
            } catch (RefusedException e) {
                pause("cannot read the output", e);
            }
        }
    }

    private void pause(String what, RuntimeException failure) throws InterruptedException {
        if (closed) throw new InterruptedException();
        report(what + ": " + settings.explain(failure));
        Thread.sleep(RETRY);
    }

    private void report(String text) {
        if (!text.equals(trouble)) LOG.warn("{} {}", settings, text);
        trouble = text;
    }

    /** Does not wait: a writer that goes on a little beside its successor is fenced. */
    @Override
    public void close() {
        closed = true;
        backlog.close();
        thread.interrupt();
    }
}
