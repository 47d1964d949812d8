package io.tidetable.node.jobs;

import io.tidetable.core.metadata.ClusterOutline;
import io.tidetable.core.metadata.NamedJobs;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.jar.EmptyJob;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.node.memory.MemoryLimits;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Brings this node's child processes, and its own share of memory, into line with the directory of jobs. */
final class Children implements AutoCloseable {
    private static final SparseLog LOG = new SparseLog(Children.class);
    private static final Duration PERIOD = Duration.ofMillis(200);
    private static final int MAX_SEEDS = 2 * ControlLog.VOTERS;

    private final OwnProcess node;
    private final NodeShare share;
    private final LongFunction<List<Sources.Posted>> posted;
    private final Map<Long, Child> byNumber = new ConcurrentHashMap<>();
    private final Founder founder;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("jobs").daemon().factory());
    private volatile Optional<ClusterOutline> known = Optional.empty();
    private volatile List<Long> present = List.of();
    private long followedRevision;
    private boolean stopping;

    /** @param posted by a job's number */
    Children(OwnProcess node, NodeShare share, LongFunction<List<Sources.Posted>> posted) {
        this.node = node;
        this.share = share;
        this.posted = posted;
        founder = new Founder(node, () -> known);
        var _ = thread.scheduleWithFixedDelay(this::review, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    Optional<ProcessHandle> processOf(long job) {
        return Optional.ofNullable(byNumber.get(job)).flatMap(Child::process);
    }

    /** Whether the cluster has no named job, and this node knows that. */
    boolean areNone() {
        return node.outline()
                .get()
                .or(() -> known)
                .filter(outline -> outline.namedJobs().directory().jobs().isEmpty())
                .isPresent();
    }

    /** The numbers of the jobs that have a process or data here. */
    List<Long> present() {
        return present;
    }

    List<Problem> problems() {
        Stream<String> crashes = byNumber.values().stream().flatMap(child -> child.trouble().stream());
        Stream<String> shortage = known.stream()
                .map(outline -> outline.namedJobs().directory().memoryBytes() + MemoryLimits.MIN_PROCESS_BYTES)
                .filter(needed -> needed > share.memoryBytes())
                .map(needed -> "its memory-limit is below the %d MiB that the cluster's jobs take of each node"
                        .formatted(needed >> 20));
        return Stream.concat(crashes, shortage)
                .map(Problem.Code.JOB_PROCESS::fault)
                .toList();
    }

    /** See {@link Child#end}. The result says whether every process has handed over. */
    synchronized CompletableFuture<Boolean> endAll(Consumer<ProcessHandle> signal) {
        stopping = true;
        // A node that has only just joined may have a job's copies, and no process for them yet.
        CompletableFuture<Boolean> all = CompletableFuture.completedFuture(areNone() || !byNumber.isEmpty());
        for (Child child : byNumber.values()) all = all.thenCombine(child.end(signal), Boolean::logicalAnd);
        return all;
    }

    @Override
    public void close() {
        thread.shutdownNow();
        endAll(ProcessHandle::destroyForcibly).join();
    }

    private void review() {
        ClusterOutline outline = node.outline().get().orElse(null);
        // A new incarnation may first hear from a controller that has been deposed.
        if (outline == null
                || revisionOf(outline) < known.map(Children::revisionOf).orElse(0L)) return;
        known = Optional.of(outline);
        try {
            if (revisionOf(outline) != followedRevision) follow(outline);
            founder.review(outline);
        } catch (IOException | RuntimeException e) {
            LOG.warn("cannot follow the list of jobs, and will try again: {}", e.toString());
        }
    }

    /** Removed jobs go first, since a new one may have their ports. */
    private void follow(ClusterOutline outline) throws IOException {
        JobDirectory directory = outline.namedJobs().directory();
        JobFolders folders = JobFolders.of(node.folder(), outline.cluster());
        byNumber.forEach((number, child) -> {
            if (!directory.wasRemoved(number)) return;
            child.end(ProcessHandle::destroyForcibly).join();
            byNumber.remove(number);
        });
        node.memory().limitTo(share.memoryBytes() - directory.memoryBytes());
        for (NamedJob job : directory.jobs()) start(job, folders.of(job));
        folders.deleteRemoved(directory);
        present = List.copyOf(byNumber.keySet());
        followedRevision = directory.revision();
    }

    private synchronized void start(NamedJob job, Path folder) {
        if (stopping) return;
        byNumber.computeIfAbsent(
                job.number(),
                number -> new Child(job.name(), folder, hold -> assignment(job, hold), () -> bulletin(number)));
    }

    private Assignment assignment(NamedJob listed, Duration hold) {
        ClusterOutline outline = known.orElseThrow();
        NamedJob job = outline.namedJobs().directory().numbered(listed.number()).orElse(listed);
        Optional<NamedJobs.Founding> founding = outline.namedJobs().founding(job.number());
        return new Assignment(
                job,
                share.settings(),
                Founder.addressesOf(job, founding.map(NamedJobs.Founding::seeds).orElseGet(() -> seeds(outline))),
                share.workersOf(job),
                outline.intervalMillis(),
                founding.map(NamedJobs.Founding::first).orElseGet(EmptyJob::spec),
                hold.toMillis(),
                outline.format());
    }

    /** The nodes that founded a job may all have been replaced. The voters come first, since the others may be as new as this node. */
    private List<String> seeds(ClusterOutline outline) {
        Stream<String> voters = node.controlLog().voters().stream()
                .flatMap(voter -> Stream.ofNullable(outline.addresses().get(voter)));
        return Stream.of(voters, outline.addresses().values().stream(), share.seeds().stream())
                .flatMap(Function.identity())
                .distinct()
                .limit(Math.clamp(outline.addresses().size(), ControlLog.VOTERS, MAX_SEEDS))
                .toList();
    }

    private Bulletin bulletin(long job) {
        ClusterOutline outline = known.orElseThrow();
        List<String> retired = node.controlLog().retired();
        return new Bulletin(
                outline.namedJobs().directory(),
                outline.drained() || retired.contains(node.id()),
                retired,
                posted.apply(job),
                outline.founders(),
                outline.format());
    }

    private static long revisionOf(ClusterOutline outline) {
        return outline.namedJobs().directory().revision();
    }
}
