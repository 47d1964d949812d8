package io.tidetable.kafka.source;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.kafka.common.Deal;
import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.survey.Verdict;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.view.TopicProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One topic of one source on this node. Its thread watches the topic's partitions and their ends, and keeps the share read. */
final class Feed implements AutoCloseable {
    /**
     * What a feed is made for. Any change makes a new one.
     *
     * @param pendingBytes the most uncommitted input of this topic on this node
     */
    record Task(
            SourceSettings settings,
            boolean inEventTime,
            String self,
            long patienceNanos,
            int pendingBytes,
            long kafkaFormat,
            Map<Integer, String> formerSources,
            Sources.Positions positions) {
        FormerReadings formerReadings() throws ExecutionException, InterruptedException {
            var past = new CompletableFuture<Sources.Past>();
            positions.past(past::complete);
            return new FormerReadings(formerSources, past.get().kafkaStreams());
        }

        /** The stream's committed offset and state, or those of a moment ago. */
        CompletableFuture<Reply.StreamOffset> position(String stream) {
            var position = new CompletableFuture<Reply.StreamOffset>();
            positions.ask(settings.sourceNumber(), stream, position::complete);
            return position;
        }

        /** The same, for each stream whose name starts so. */
        CompletableFuture<Map<String, Reply.StreamOffset>> streams(String prefix) {
            var streams = new CompletableFuture<Map<String, Reply.StreamOffset>>();
            positions.list(settings.sourceNumber(), prefix, streams::complete);
            return streams;
        }

        boolean startIsOpen() throws InterruptedException {
            try {
                return settings.startIsOpen(
                        streams(Catalog.KAFKA_STREAM_PREFIX).get().values());
            } catch (ExecutionException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    private static final Duration PROBE = Duration.ofMillis(250);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private static final int MAX_PROBLEMS = 8;

    private final Task task;
    private final SourceSettings settings;
    private final ClientOptions clientOptions;
    private final FieldCensus fields;
    private final FeedMeters meters;
    private final Thread thread;
    private final long createdNanos = System.nanoTime();
    private @Nullable Topic topic;
    private Deal deal;
    private volatile Holdings holdings = new Holdings();

    /** Ends the pause between two probes, since a new deal has changed the share. */
    private final Semaphore dealt = new Semaphore(0);
    /** Null until the topic is known. */
    private volatile @Nullable Map<TopicPartition, Progress> partitions;

    /** When Kafka was last asked for the topic's partitions, and confirmed them. */
    private volatile long describedNanos = createdNanos;

    private final KnownBrokers brokers = new KnownBrokers();
    private final StreamUpgrade upgrade;

    /** A reading that a reader has found it cannot follow. */
    private volatile @Nullable Topic lost;

    /** Whether a backfill that excuses lag is being set up. The source has never read the topic, so no reader misses its records yet. */
    private volatile boolean starting;

    /** Why the last survey did not confirm the topic. */
    private volatile @Nullable String doubt;

    private volatile @Nullable String trouble;
    private volatile boolean startIsOpen;
    private volatile boolean closed;

    Feed(Task task, Deal deal, ClientOptions clientOptions, FieldCensus fields, MeterRegistry registry) {
        this.task = task;
        this.deal = deal;
        this.settings = task.settings();
        upgrade = new StreamUpgrade(task);
        this.clientOptions = clientOptions;
        this.fields = fields;
        this.meters =
                new FeedMeters(this, Tags.of("source", settings.source().name(), "topic", settings.topic()), registry);
        this.thread = Thread.ofPlatform()
                .name("kafka-" + settings.source().name())
                .daemon()
                .unstarted(this::run);
        var _ = task.streams(new Topic(settings.topic(), "", 0).namePrefix())
                .thenAccept(streams -> starting = streams.isEmpty()
                        && settings.backfills(true)
                        && settings.backfill().excusesLag());
        thread.start();
    }

    Task task() {
        return task;
    }

    /** The age of the oldest live record that may not have been read. */
    long backlogNanos() {
        long now = System.nanoTime();
        Map<TopicPartition, Progress> known = partitions;
        if (known == null) return unknownAgeNanos(now);
        boolean sound = isSound();
        return known.values().stream()
                .filter(progress -> !(sound && isExcused(progress, now)))
                .mapToLong(progress -> progress.backlogNanos(now))
                .reduce(undescribedNanos(now), Math::max);
    }

    /** A backfill is no lag only while nothing keeps it from its end. */
    private boolean isSound() {
        return trouble == null
                && holdings.assignments()
                        .flatMap(Assignment::problems)
                        .findAny()
                        .isEmpty();
    }

    /** P6 counts a stream that is pushed back on for running ahead of the watermark, in a backfill too. */
    private boolean isExcused(Progress progress, long now) {
        return progress.isExcused() && !(task.inEventTime() && progress.stalled(now));
    }

    private boolean isStarting() {
        return starting && trouble == null && doubt == null;
    }

    /** This node's share. */
    TopicProgress progress() {
        long now = System.nanoTime();
        Map<TopicPartition, Progress> known = partitions;
        double lagOffsets = knownLagOffsets();
        return new TopicProgress(
                settings.source().name(),
                settings.topic(),
                Double.isNaN(lagOffsets) ? TopicProgress.UNKNOWN : (long) lagOffsets,
                TimeUnit.NANOSECONDS.toMillis(backlogNanos()),
                known == null
                        ? TopicProgress.Backfill.of(starting ? 1 : 0, 0, 0, 0)
                        : known.values().stream()
                                .map(progress -> progress.backfill(now))
                                .reduce(TopicProgress.Backfill.NONE, TopicProgress.Backfill::plus));
    }

    /** Adds what is uncommitted to the list, and returns the age of the oldest record that may not have been read. */
    synchronized long lag(List<Sources.Sent> sent) {
        long now = System.nanoTime();
        if (topic == null || partitions == null) return unknownAgeNanos(now);
        long unsentNanos = undescribedNanos(now);
        boolean sound = isSound();
        for (Map.Entry<TopicPartition, Progress> own : partitions.entrySet()) {
            if (sound && isExcused(own.getValue(), now)) continue;
            List<Sources.Step> steps = new ArrayList<>();
            unsentNanos = Math.max(unsentNanos, own.getValue().lag(now, steps));
            if (!steps.isEmpty())
                sent.add(new Sources.Sent(
                        settings.sourceNumber(), topic.stream(own.getKey().partition()), steps));
        }
        return unsentNanos;
    }

    /** While the partitions are not known, one name stands for them all. */
    synchronized List<Sources.Behind> behind() {
        Topic known = topic;
        long now = System.nanoTime();
        if (known == null || partitions == null || undescribedNanos(now) > task.patienceNanos())
            return List.of(new Sources.Behind(settings.sourceNumber(), Catalog.KAFKA_STREAM_PREFIX + settings.topic()));
        return partitions.entrySet().stream()
                .filter(own -> own.getValue().behind(now))
                .map(own -> new Sources.Behind(
                        settings.sourceNumber(), known.stream(own.getKey().partition())))
                .toList();
    }

    /** While Kafka is silent, the topic may have gained a partition that falls to this node, though its share is empty so far. */
    private long undescribedNanos(long now) {
        long ageNanos = now - describedNanos;
        return ageNanos < Progress.SILENCE_NANOS || isStarting() ? 0 : ageNanos;
    }

    private long unknownAgeNanos(long now) {
        return isStarting() ? 0 : now - createdNanos + task.patienceNanos();
    }

    /** NaN while Kafka's ends are unknown, where 0 would say that all has been read. */
    double knownLagOffsets() {
        Map<TopicPartition, Progress> known = partitions;
        return trouble == null
                        && doubt == null
                        && known != null
                        && known.values().stream().allMatch(Progress::knowsLag)
                ? (double) lagOffsets()
                : Double.NaN;
    }

    private long lagOffsets() {
        Map<TopicPartition, Progress> known = partitions;
        return known == null
                ? 0
                : known.values().stream().mapToLong(Progress::lagOffsets).sum();
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>(Stream.ofNullable(trouble).toList());
        String unconfirmed = doubt;
        if (problems.isEmpty() && unconfirmed != null && undescribedNanos(System.nanoTime()) > 0)
            problems.add("cannot confirm topic " + settings.topic() + ": " + unconfirmed
                    + ", so some brokers may be cut off from Kafka's controller, and lack new records");
        holdings.assignments()
                .flatMap(reading -> Stream.concat(reading.problems(), reading.misnamedRecords().stream()))
                .limit(MAX_PROBLEMS)
                .forEach(problems::add);
        long backlogNanos = backlogNanos();
        if (backlogNanos > task.patienceNanos() && lagOffsets() > 0) {
            problems.add(String.format(
                    Locale.ROOT, "%,d offsets and %.1f s or more behind", lagOffsets(), backlogNanos / 1e9));
        }
        return problems;
    }

    List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (startIsOpen) notes.add(settings.openStart());
        fields.note(settings.missing().fields()).ifPresent(note -> notes.add(settings + ": " + note));
        List<Integer> unproven = holdings.assignments()
                .flatMap(reading -> reading.unproven().stream())
                .sorted()
                .toList();
        if (!unproven.isEmpty())
            notes.add(
                    ("%s: the last records that were read from partitions %s of topic %s are gone, so nothing proves that those logs"
                                    + " are the ones that were read. If the topic has been restored from a snapshot, rewind the source")
                            .formatted(settings, unproven, settings.topic()));
        return notes;
    }

    private void run() {
        try {
            startIsOpen = task.startIsOpen();
            while (!closed) {
                try (Tidetable cluster = Tidetable.connect(clientOptions);
                        var probes = new Probes(settings, brokers)) {
                    watch(cluster, probes);
                } catch (RuntimeException | Error e) {
                    report("cannot start", e);
                    Thread.sleep(RETRY);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Readers go on through a failed probe: Kafka's consumer finds its way back by itself. */
    private void watch(Tidetable cluster, Probes probes) throws InterruptedException {
        try {
            while (!closed) {
                long beganNanos = System.nanoTime();
                try {
                    upgrade.run(cluster);
                    probe(cluster, probes);
                    trouble = null;
                } catch (ExecutionException | RuntimeException e) {
                    report("cannot follow topic " + settings.topic(), e);
                    // A client keeps the credentials that it was made with, and would wait for minutes on a dead
                    // connection.
                    probes.dropClients();
                }
                if (startIsOpen) startIsOpen = task.startIsOpen();
                meters.show(fields);
                // The round trips to a distant broker count as part of the pause, or its answers would grow too old.
                Duration pause = trouble == null ? PROBE.minusNanos(System.nanoTime() - beganNanos) : RETRY;
                if (dealt.tryAcquire(pause.toNanos(), TimeUnit.NANOSECONDS)) dealt.drainPermits();
            }
        } finally {
            holdings.stopReading();
            // Whoever reads next goes on from the committed offsets, so nothing is worth waiting for.
            cluster.abort();
            var _ = Thread.interrupted();
        }
    }

    /** The ends are asked for during the survey, and count only if it confirms the leaders that gave them. */
    private void probe(Tidetable cluster, Probes probes) throws ExecutionException, InterruptedException {
        Map<TopicPartition, Progress> before = partitions;
        EndsProbe ends = before == null ? null : new EndsProbe(probes.clients().ends(), before, task.inEventTime());
        long askedNanos = System.nanoTime();
        Verdict verdict = probes.survey(topic);
        Probes.Clients clients = probes.clients();
        // Where the survey has no answer, any broker's will do to go on reading, or gives the reason.
        follow(
                cluster,
                clients.topic(),
                verdict.view().isPresent()
                        ? verdict.view().get().topic()
                        : clients.topic().describe(topic));
        doubt = verdict.doubt().orElse(null);
        if (doubt != null) return;
        // Starting a reading takes two epochs, and the topic has no live partition until then.
        describedNanos = starting ? System.nanoTime() : askedNanos;
        Map<TopicPartition, Progress> own = Objects.requireNonNull(partitions);
        if (ends == null || !ends.isOf(clients.ends(), own))
            ends = new EndsProbe(clients.ends(), own, task.inEventTime());
        ends.await();
        if (holdings.isRead()) starting = false;
    }

    private void follow(Tidetable cluster, Brokers admin, Topic described)
            throws ExecutionException, InterruptedException {
        var starter = new Starter(task, cluster);
        if (topic == null) starter.endReplaced(described);
        Topic ending = lost;
        if (ending != null) {
            holdings.stopReading();
            starter.end(ending);
            lost = null;
        }
        Topic now = starter.current(described);
        if (!now.equals(topic)) {
            holdings.stopReading();
            synchronized (this) {
                holdings = new Holdings();
                topic = now;
                takeShare();
            }
        }
        if (holdings.isRead()) return;
        if (cluster.map().catalog().sources().size() <= settings.sourceNumber())
            cluster.refresh().get();
        Map<TopicPartition, Progress> own = holdings.partitions();
        if (own.isEmpty() || starter.start(now, own.containsKey(new TopicPartition(now.name(), 0)), admin))
            holdings.read(lot -> new Assignment(task, brokers, now, lot, cluster, fields, () -> lost = now));
    }

    /** Any thread. */
    synchronized void follow(Deal next) {
        if (next.equals(deal)) return;
        deal = next;
        takeShare();
        if (!holdings.isRead()) dealt.release();
    }

    private void takeShare() {
        if (topic == null) return;
        holdings.take(
                deal.shareOf(task.self(), topic),
                () -> new Progress(
                        System.nanoTime(),
                        task.patienceNanos(),
                        starting ? Backfill.Phase.STARTING : Backfill.Phase.UNKNOWN,
                        settings.backfill().excusesLag()));
        partitions = holdings.partitions();
    }

    private void report(String what, Throwable failure) {
        String text = what + ": " + settings.explain(failure);
        if (!closed && trouble == null) LOG.warn("{} {}", settings, text);
        trouble = text;
    }

    @Override
    public void close() {
        closed = true;
        meters.close();
        thread.interrupt();
    }
}
