package io.tidetable.kafka.source;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.client.ClientOptions;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.kafka.common.Deal;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.KafkaFormat;
import io.tidetable.wire.view.Problem;
import io.tidetable.wire.view.TopicProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads this node's share of the Kafka topics that the job's parameters name, and sends each partition into the cluster
 * as a stream. So offsets commit with the epoch, and Kafka is told nothing.
 */
public final class KafkaSources implements Sources, AutoCloseable {
    /** P6. */
    private static final int FRESH_INTERVALS = 2;

    /** Uncommitted input on this node, of one topic. */
    private static final int TOPIC_BYTES = 32 << 20;

    private final int inputBytes;
    private final String self;
    private final ClientOptions clientOptions;
    private final MeterRegistry meters;
    private final Map<SourceSettings, Feed> feeds = new ConcurrentHashMap<>();

    /** The running job's sources. What is known of their fields outlasts the feeds, which each deploy replaces. */
    private final Map<SourceSettings, FieldCensus> running = new ConcurrentHashMap<>();

    private final Map<Feed.Task, PausedStart> pausedStarts = new ConcurrentHashMap<>();
    private volatile @Nullable Positions positions;
    private volatile boolean fetches;
    private volatile boolean restoring;
    private boolean closed;

    /**
     * Starts no thread and opens no connection until a plan names a topic.
     *
     * @param inputBytes the uncommitted input of all topics on this node
     */
    public KafkaSources(String self, ClientOptions clientOptions, MeterRegistry meters, int inputBytes) {
        this.inputBytes = inputBytes;
        this.self = self;
        this.clientOptions = clientOptions;
        this.meters = meters;
    }

    /** As {@link #check}, for a caller that has no node yet. */
    public static void checkParameters(List<JobSpec.Parameter> parameters, Catalog catalog) {
        SourceSettings.parseAll(parameters, catalog).forEach(SourceSettings::requireValid);
    }

    @Override
    public void check(List<JobSpec.Parameter> parameters, Catalog catalog) {
        checkParameters(parameters, catalog);
    }

    /** For a cluster's first job. Blocks, and refuses only a misnamed field. */
    public static void probeFields(List<JobSpec.Parameter> parameters, Catalog catalog) {
        TopicProbe.ofFirstVersion(TopicProbe.Job.FOUNDING).require(SourceSettings.parseAll(parameters, catalog));
    }

    /** As {@link #probe}, for a job that has no process yet. */
    public static void probeFirst(NextVersion first) {
        TopicProbe.ofFirstVersion(TopicProbe.Job.WITHOUT_INPUT)
                .require(SourceSettings.parseAll(first.job().parameters(), first.catalog()));
    }

    @Override
    public void probe(NextVersion next) {
        List<SourceSettings> sources = SourceSettings.parseAll(next.job().parameters(), next.catalog());
        if (sources.isEmpty()) return;
        Positions known = positions;
        if (known == null) throw new IllegalArgumentException("the controller's node is still starting: try again");
        var past = new CompletableFuture<Past>();
        known.past(past::complete);
        TopicProbe.Job job = restoring
                ? TopicProbe.Job.RESTORING
                : past.join().hadInput() ? TopicProbe.Job.WITH_INPUT : TopicProbe.Job.WITHOUT_INPUT;
        new TopicProbe(
                        job,
                        List.copyOf(running.keySet()),
                        topic -> new FormerReadings(
                                FormerReadings.sourcesWithout(topic, next.catalog(), sources),
                                past.join().kafkaStreams()),
                        next.kind() == NextVersion.Kind.ROLLBACK)
                .require(sources);
    }

    @Override
    public List<String> openStarts(List<JobSpec.Parameter> parameters, Catalog catalog, Past past) {
        return SourceSettings.parseAll(parameters, catalog).stream()
                .filter(source -> source.startIsOpen(past.kafkaStreams()))
                .map(SourceSettings::openStart)
                .toList();
    }

    @Override
    public void follow(Plan plan, Positions positions) {
        follow(plan, positions, false);
    }

    @Override
    public void pause(Plan plan, Positions positions) {
        follow(plan, positions, true);
    }

    private synchronized void follow(Plan plan, Positions positions, boolean paused) {
        this.positions = positions;
        if (closed) return;
        long patienceNanos = TimeUnit.MILLISECONDS.toNanos((long) FRESH_INTERVALS * plan.intervalMillis());
        Map<SourceSettings, Feed.Task> tasks = new HashMap<>();
        List<SourceSettings> sources = SourceSettings.parseAll(plan.parameters(), plan.catalog());
        int pendingBytes = Math.min(TOPIC_BYTES, inputBytes / Math.max(1, sources.size()));
        fetches = !sources.isEmpty();
        restoring = plan.parameters().stream()
                .anyMatch(parameter -> parameter.name().equals(JobSpec.RESTORING));
        running.keySet().retainAll(sources);
        sources.forEach(this::fieldsOf);
        var deal = new Deal(plan.roster(), plan.nodes());
        // A node that is fenced keeps its feeds, with no share, so that it reads again as soon as it is back.
        if (plan.nodes().contains(self) || (!feeds.isEmpty() && plan.roster().contains(self))) {
            for (SourceSettings settings : sources) {
                boolean inEventTime = plan.catalog().hasEventTime(settings.sourceNumber());
                tasks.put(
                        settings,
                        new Feed.Task(
                                settings,
                                inEventTime,
                                self,
                                patienceNanos,
                                pendingBytes,
                                KafkaFormat.of(plan.catalog(), settings.sourceNumber(), plan.parameters()),
                                FormerReadings.sourcesWithout(settings.topic(), plan.catalog(), sources),
                                positions));
            }
        }

        fixStarts(paused ? List.copyOf(tasks.values()) : List.of(), deal);
        if (paused) tasks.clear();
        feeds.forEach((source, feed) -> {
            if (feed.task().equals(tasks.get(source))) return;
            feeds.remove(source);
            feed.close();
        });
        feeds.values().forEach(feed -> feed.follow(deal));
        tasks.forEach((source, task) -> feeds.computeIfAbsent(
                source, _ -> new Feed(task, deal, clientOptions, fieldsOf(task.settings()), meters)));
    }

    /** A start is fixed by the node that will read the topic's first partition. */
    private void fixStarts(List<Feed.Task> paused, Deal deal) {
        keepStarts(paused.stream()
                .filter(task -> deal.shareOf(self, new Topic(task.settings().topic(), "", 1))
                        .hasFirstPartition())
                .toList());
    }

    private void keepStarts(List<Feed.Task> paused) {
        pausedStarts.forEach((task, start) -> {
            if (paused.contains(task)) return;
            pausedStarts.remove(task);
            start.close();
        });
        for (Feed.Task task : paused) pausedStarts.computeIfAbsent(task, _ -> new PausedStart(task, clientOptions));
    }

    private FieldCensus fieldsOf(SourceSettings settings) {
        return running.computeIfAbsent(settings, _ -> new FieldCensus(settings.format()));
    }

    @Override
    public Lag lag() {
        List<Sent> sent = new ArrayList<>();
        long unsentNanos = 0;
        for (Feed feed : feeds.values()) unsentNanos = Math.max(unsentNanos, feed.lag(sent));
        return new Lag(fetches, unsentNanos, sent);
    }

    @Override
    public List<Behind> behind() {
        return feeds.values().stream().flatMap(feed -> feed.behind().stream()).toList();
    }

    @Override
    public List<TopicProgress> topics() {
        return feeds.values().stream().map(Feed::progress).toList();
    }

    @Override
    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>();
        feeds.forEach((source, feed) -> feed.problems()
                .forEach(problem ->
                        problems.add(Problem.Code.KAFKA_SOURCE.fault(feed.task().settings() + ": " + problem))));
        feeds.values()
                .forEach(feed -> feed.notes().forEach(note -> problems.add(Problem.Code.KAFKA_SOURCE.note(note))));
        pausedStarts
                .values()
                .forEach(start ->
                        start.problem().map(Problem.Code.KAFKA_SOURCE::fault).ifPresent(problems::add));
        return problems;
    }

    @Override
    public synchronized void close() {
        closed = true;
        keepStarts(List.of());
        feeds.values().forEach(Feed::close);
        feeds.clear();
    }
}
