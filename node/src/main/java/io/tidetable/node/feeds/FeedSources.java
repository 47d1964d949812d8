package io.tidetable.node.feeds;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.UnknownNameException;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.plan.Plan;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.view.Problem;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/** Runs this node's share of the job's feeds. */
public final class FeedSources implements Sources, AutoCloseable {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final String self;
    private final ClientOptions ownJob;
    private final ClientOptions cluster;
    private final Map<FeedPump.Task, FeedPump> pumps = new ConcurrentHashMap<>();
    private volatile List<Feed> running = List.of();
    private volatile boolean fetches;
    private boolean closed;

    /**
     * @param ownJob reaches this process
     * @param cluster reaches this process's node
     */
    public FeedSources(String self, ClientOptions ownJob, ClientOptions cluster) {
        this.self = self;
        this.ownJob = ownJob;
        this.cluster = cluster;
    }

    /**
     * Blocks.
     *
     * @throws IllegalArgumentException with the cause, if no job gives what one of those feeds of the follower needs
     */
    public static void requireUpstreams(List<Feed> feeds, Catalog follower, ClientOptions cluster) {
        for (Feed feed : feeds) {
            Optional<String> misfit;
            try (Tidetable client = Tidetable.connect(cluster.withTimeout(PROBE_TIMEOUT))) {
                misfit = FeedFit.problem(
                        feed, client.jobOf(Outputs.PREFIX + feed.output()).map().catalog(), follower);
            } catch (UnknownNameException _) {
                misfit = Optional.of(feed.fillsCopy() ? "no job publishes such a table" : "no job has such an output");
            } catch (TidetableException e) {
                misfit = Optional.of("its job does not answer: " + e.getMessage());
            }
            if (misfit.isPresent())
                throw new IllegalArgumentException(feed.describe() + " cannot start: " + misfit.get());
        }
    }

    /** Only a feed that is new is checked, so that a follower can be mended while its upstream is down. */
    @Override
    public void probe(NextVersion next) {
        Catalog catalog = next.catalog();
        if (next.kind() == NextVersion.Kind.RESTORE) return;
        FollowerCheck.require(next, cluster.withTimeout(PROBE_TIMEOUT));

        requireUpstreams(
                catalog.feeds().followed().stream()
                        .filter(feed -> !running.contains(feed))
                        .toList(),
                catalog,
                cluster);
    }

    @Override
    public void follow(Plan plan, Positions positions) {
        run(plan, false);
    }

    @Override
    public void pause(Plan plan, Positions positions) {
        run(plan, true);
    }

    private synchronized void run(Plan plan, boolean paused) {
        running = plan.catalog().feeds().followed();
        fetches = !running.isEmpty() && !isRestoring(plan.parameters());
        List<FeedPump.Task> tasks = running.stream()
                .filter(feed -> fetches && !closed && runsHere(feed, plan.nodes()))
                .filter(feed -> !(paused && feed.fillsCopy()))
                .map(feed -> new FeedPump.Task(
                        feed,
                        plan.catalog(),
                        valueOf(feed.skipParameter(), plan.parameters()),
                        Duration.ofMillis(plan.intervalMillis()),
                        paused))
                .toList();
        for (FeedPump.Task task : List.copyOf(pumps.keySet()))
            if (!tasks.contains(task))
                Objects.requireNonNull(pumps.remove(task)).close();
        for (FeedPump.Task task : tasks) pumps.computeIfAbsent(task, _ -> new FeedPump(task, ownJob, cluster));
    }

    @Override
    public Lag lag() {
        return pumps.values().stream().map(FeedPump::lag).reduce(new Lag(fetches, 0, List.of()), Lag::and);
    }

    @Override
    public List<Behind> behind() {
        return pumps.entrySet().stream()
                .filter(pump -> pump.getValue().lag().unsentNanos()
                        > 2 * pump.getKey().interval().toNanos())
                .map(pump -> new Behind(
                        pump.getKey().catalog().sourceIndex(pump.getKey().feed().source()), Feed.STREAM))
                .toList();
    }

    @Override
    public List<Problem> problems() {
        return pumps.values().stream().flatMap(pump -> pump.problem().stream()).toList();
    }

    @Override
    public synchronized void close() {
        closed = true;
        pumps.values().forEach(FeedPump::close);
    }

    /** By rendezvous, so that a feed moves, and starts its snapshot again, only when it must. */
    private boolean runsHere(Feed feed, List<String> nodes) {
        ToLongFunction<String> rank = node -> {
            byte[] both = (node + " " + feed.source()).getBytes(StandardCharsets.UTF_8);
            return Partitioning.hash(both, 0, both.length);
        };
        return nodes.stream()
                .max(Comparator.comparingLong(rank))
                .filter(self::equals)
                .isPresent();
    }

    private static boolean isRestoring(List<JobSpec.Parameter> parameters) {
        return !valueOf(JobSpec.RESTORING, parameters).isEmpty();
    }

    private static String valueOf(String name, List<JobSpec.Parameter> parameters) {
        return parameters.stream()
                .filter(parameter -> parameter.name().equals(name))
                .map(JobSpec.Parameter::value)
                .findFirst()
                .orElse("");
    }
}
