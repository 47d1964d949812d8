package io.tidetable.node.jobs;

import io.tidetable.core.metadata.ClusterOutline;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.node.process.CrashReports;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.NamedJob;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The process of a named job. What an operator has told the job main about nodes and upgrades, it repeats to its own job. */
public final class ChildRole implements ProcessRole {
    private static final Duration PERIOD = Duration.ofMillis(250);

    /** Work that is merely slow ends within this time. */
    private static final Duration HUNG_AFTER = Duration.ofSeconds(2);

    private final OwnProcess process;
    private final long job;
    private final Lifeline lifeline;
    private final CrashGuard guard;
    private final NameClaims claims;
    private final Set<String> retiring = new HashSet<>();

    /** A claim blocks while the job main has no quorum, and a retirement may be what this job waits for meanwhile. */
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("jobs").daemon().factory());

    public ChildRole(OwnProcess process, Assignment assignment, Lifeline lifeline) throws IOException {
        this.process = process;
        this.lifeline = lifeline;
        job = assignment.job().number();
        // Its node has counted the crash.
        var _ = CrashReports.in(process.folder()).collect();
        guard = new CrashGuard(
                new Trials(process.folder()),
                process.folder(),
                Duration.ofMillis(assignment.holdMillis()),
                ChildRole::endStrayThreads);
        claims = new NameClaims(
                job,
                process.clients().apply(process.address().plus(-assignment.job().portOffset())),
                lifeline::bulletin);
        for (Runnable task : List.<Runnable>of(this::followNode, this::reportNames)) {
            var _ = threads.scheduleWithFixedDelay(task, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public LoadGuard loadGuard() {
        return guard;
    }

    @Override
    public void check(NextVersion next) {}

    @Override
    public NameRegistry names() {
        return claims;
    }

    @Override
    public OtherJobs otherJobs() {
        return new OtherJobs() {
            @Override
            public boolean drainsThisNode() {
                return lifeline.bulletin().drained();
            }
        };
    }

    @Override
    public List<Sources.Posted> posted() {
        return lifeline.posted();
    }

    @Override
    public List<Problem> problems() {
        return List.of();
    }

    @Override
    public List<String> fullPorts() {
        return List.of();
    }

    @Override
    public Reply answer(Request.ForProcess request) {
        return new Reply.Refused(
                request.id(), Refusal.INVALID, "this is the port of a named job: connect to the node's own");
    }

    /** Java cannot end a thread, so the process goes, and its node starts another. */
    @Override
    public void leftRunning(CompletableFuture<?> idle) {
        CompletableFuture.delayedExecutor(HUNG_AFTER.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (!idle.isDone()) Lifeline.exitForRestart("code of the job hangs");
                });
    }

    @Override
    public CompletableFuture<?> beginStop(boolean returning) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static void endStrayThreads() {
        if (StrayThreads.areLeft()) Lifeline.exitForRestart("a thread of a replaced version is still running");
    }

    private void followNode() {
        Bulletin bulletin = lifeline.bulletin();
        bulletin.directory()
                .numbered(job)
                .ifPresent(listed -> process.memory().limitTo(listed.resources().memoryBytes()));
        for (String node : bulletin.retired())
            if (!process.controlLog().retired().contains(node) && retiring.add(node))
                process.controlLog().retire(node, () -> {});
        if (process.outline()
                .get()
                .filter(own -> own.drained() != bulletin.drained())
                .isPresent()) process.request(new AdminRequest.Drain(0, process.id(), bulletin.drained()));
        if (process.outline()
                .get()
                .filter(own -> own.controls() && bulletin.format().isAfter(own.format()))
                .isPresent()) process.request(new AdminRequest.FinalizeUpgrade(0));
    }

    /** This ends the start of a new job, and frees the names that a deploy reserved and did not use. */
    private void reportNames() {
        Optional<JobNames> listed =
                lifeline.bulletin().directory().numbered(job).map(NamedJob::names);
        process.outline()
                .get()
                .filter(ClusterOutline::controls)
                .map(own -> own.job().catalog().names())
                .filter(deployed ->
                        listed.isPresent() && !listed.get().after(deployed).equals(listed.get()))
                .ifPresent(claims::report);
    }
}
