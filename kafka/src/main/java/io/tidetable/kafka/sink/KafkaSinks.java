package io.tidetable.kafka.sink;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.client.ClientOptions;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.kafka.common.Objections;
import io.tidetable.kafka.common.SinkSettings;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.view.Problem;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Runs this node's share of the sinks that the job's parameters name. Each sink runs on one node. */
public final class KafkaSinks implements AutoCloseable {
    private final String self;
    private final ClientOptions clientOptions;
    private final MeterRegistry meters;
    private final long defaultBudgetBytes;
    private final Map<Sink.Task, Sink> running = new ConcurrentHashMap<>();
    private volatile List<SinkSettings> all = List.of();
    private volatile boolean restoring;
    private boolean closed;

    /**
     * Starts no thread and opens no connection until a plan gives it a sink.
     *
     * @param defaultBudgetBytes a sink's budget, unless its parameters say otherwise
     */
    public KafkaSinks(String self, ClientOptions clientOptions, MeterRegistry meters, long defaultBudgetBytes) {
        this.defaultBudgetBytes = defaultBudgetBytes;
        this.self = self;
        this.clientOptions = clientOptions;
        this.meters = meters;
    }

    /** @throws IllegalArgumentException with the cause, if the parameters name a sink wrongly */
    public static void checkParameters(List<JobSpec.Parameter> parameters, Catalog catalog) {
        SinkSettings.parseAll(parameters, catalog);
    }

    /**
     * Asks the brokers about the sinks that are not among those. Blocks for as long as {@link Objections} allows.
     *
     * @throws IllegalArgumentException if a topic is missing, or the credentials are refused
     */
    public static void probe(NextVersion next, List<SinkSettings> unchanged) {
        try (var objections = new Objections()) {
            for (SinkSettings sink : SinkSettings.parseAll(next.job().parameters(), next.catalog()))
                if (unchanged.stream().noneMatch(sink::writesAs))
                    objections.ask(sink, sink::explain, () -> SinkWriter.objection(sink));
            objections.requireNone();
        }
    }

    /** The same, against the running job. A restore is not held up, since nobody can give it another parameter. */
    public void probe(NextVersion next) {
        if (!restoring && next.kind() != NextVersion.Kind.RESTORE) probe(next, all);
    }

    /** Call after each change of the job or the members. It does not block. */
    public synchronized void follow(Sources.Plan plan, Sources.Positions positions) {
        if (closed) return;
        all = SinkSettings.parseAll(plan.parameters(), plan.catalog());
        restoring = plan.parameters().stream()
                .anyMatch(parameter -> parameter.name().equals(JobSpec.RESTORING));
        List<Sink.Task> own = all.stream()
                .filter(settings -> writerOf(settings.output(), plan.nodes()).equals(Optional.of(self)))
                .map(settings -> new Sink.Task(
                        settings,
                        keepMillis(settings.output(), plan.catalog()),
                        settings.budgetBytes().orElse(defaultBudgetBytes),
                        positions))
                .toList();
        running.forEach((task, sink) -> {
            if (own.contains(task)) return;
            running.remove(task);
            sink.close();
        });
        for (Sink.Task task : own) running.computeIfAbsent(task, _ -> new Sink(task, clientOptions, meters));
    }

    private static long keepMillis(String output, Catalog catalog) {
        return catalog.tables().get(catalog.tableIndex(Outputs.PREFIX + output)).expiryMillis();
    }

    /** By rendezvous hashing, so that a sink seldom moves when another node comes or goes. */
    public static Optional<String> writerOf(String output, List<String> nodes) {
        return nodes.stream().max(Comparator.comparingLong(node -> {
            byte[] pair = (output + " " + node).getBytes(StandardCharsets.UTF_8);
            return Partitioning.hash(pair, 0, pair.length);
        }));
    }

    public List<Problem> problems() {
        return running.values().stream().flatMap(Sink::problems).toList();
    }

    @Override
    public synchronized void close() {
        closed = true;
        running.values().forEach(Sink::close);
        running.clear();
    }
}
