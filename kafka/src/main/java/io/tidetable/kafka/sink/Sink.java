package io.tidetable.kafka.sink;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.SinkSettings;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one output to Kafka, on a thread of its own. The output keeps each record until the sink has written it. */
final class Sink implements AutoCloseable {
    /**
     * What a sink is made for. Any change makes a new one.
     *
     * @param keepMillis the output's time
     */
    record Task(SinkSettings settings, long keepMillis, long budgetBytes, Sources.Positions positions) {}

    private static final Logger LOG = LoggerFactory.getLogger(Sink.class);
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Each try sends the whole record, which may be megabytes. */
    private static final Duration RETRY_REFUSED = Duration.ofSeconds(3);

    private static final Duration WATCH = Duration.ofSeconds(1);

    private final SinkSettings settings;
    private final ClientOptions clientOptions;
    private final Task task;
    private final SinkBacklog backlog;
    private final PageSize pageSize = new PageSize();
    private final KnownBrokers brokers = new KnownBrokers();
    private final Thread thread;
    private volatile @Nullable String trouble;
    private volatile @Nullable SinkReporter reporter;
    private volatile boolean closed;

    Sink(Task task, ClientOptions clientOptions, MeterRegistry meters) {
        this.task = task;
        this.settings = task.settings();
        this.clientOptions = clientOptions;
        backlog = new SinkBacklog(settings.output(), meters);
        thread = Thread.ofPlatform()
                .name("kafka-sink-" + settings.output())
                .daemon()
                .unstarted(this::run);
        thread.start();
    }

    Stream<Problem> problems() {
        SinkReporter reporting = reporter;
        return Stream.concat(
                Stream.of(trouble, backlog.problem().orElse(null), reporting == null ? null : reporting.problem())
                        .filter(Objects::nonNull)
                        .map(text -> Problem.Code.KAFKA_SINK.fault(settings + ": " + text)),
                backlog.note().stream().map(text -> Problem.Code.KAFKA_SINK.note(settings + ": " + text)));
    }

    private void run() {
        try {
            while (!closed) {
                try (Tidetable cluster = Tidetable.connect(clientOptions)) {
                    writeAndWatch(cluster);
                } catch (RuntimeException | Error e) {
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
        var streams = new SinkStreams(cluster, settings.output());
        var reporting = new SinkReporter(task, streams, pages);
        reporter = reporting;
        Thread watcher = Thread.startVirtualThread(() -> watch(pages, reporting));
        try {
            while (!closed) {
                try (var writer = new SinkWriter(settings, streams, brokers)) {
                    var pump = new SinkPump(
                            writer.transactions(), writer.start(), pages, pageSize, backlog, writer.letters());
                    write(pump, new SinkResends(cluster, settings.output()), writer::topicId);
                } catch (RuntimeException | Error e) {
                    pageSize.onFailed();
                    pause("cannot write to topic " + settings.topic(), e);
                }
            }
        } finally {
            watcher.interrupt();
        }
    }

    private void watch(SinkPages pages, SinkReporter reporting) {
        try {
            while (!closed) {
                backlog.count(pages);
                try {
                    reporting.report(backlog.cursor());
                } catch (RuntimeException e) {
                    LOG.debug("{} cannot report its progress, so the output keeps its records for longer", settings, e);
                }
                Thread.sleep(WATCH);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Keeps its writer while the output cannot be read. With a new one for each try, a node that is cut off would keep fencing its successor. */
    private void write(SinkPump pump, SinkResends resends, Supplier<String> topicId) throws InterruptedException {
        while (!closed) {
            try {
                pump.step();
                resends.serve(task.positions(), pump, settings.topic(), topicId);
                trouble = null;
            } catch (RefusedException e) {
                pause("cannot read the output", e);
            } catch (SinkPump.RecordRefused e) {
                report("cannot write to topic " + settings.topic() + ": " + e.getMessage());
                Thread.sleep(RETRY_REFUSED);
            }
        }
    }

    private void pause(String what, Throwable failure) throws InterruptedException {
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
