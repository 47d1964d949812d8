package io.tidetable.client.internal.admin;

import io.tidetable.client.internal.jobs.JointStatus;
import io.tidetable.client.internal.jobs.NodeNeeds;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.JobRoute;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.Usage;
import io.tidetable.wire.jobs.JobDirectory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Asks nodes for the status, their metrics and their usage. */
public final class Reports {
    /** A node that reaches no controller takes about this long to fall back on its own view. */
    private static final Duration STATUS_WAIT = Duration.ofSeconds(2);

    /** At a node's port, so that a scrape gets each job's figures in time while another job is down. */
    private static final Duration OTHER_JOBS_WAIT = Duration.ofSeconds(1);

    private final Dispatcher dispatcher;
    private final Function<String, CompletableFuture<Dispatcher>> jobs;

    /** @param jobs gives the dispatcher of the job with that name */
    public Reports(Dispatcher dispatcher, Function<String, CompletableFuture<Dispatcher>> jobs) {
        this.dispatcher = dispatcher;
        this.jobs = jobs;
    }

    public CompletableFuture<Status> status() {
        return dispatcher.view().job().isMain()
                ? jointStatus(dispatcher)
                : ownStatus(dispatcher)
                        .thenCompose(own -> alone(own, dispatcher.view().job().name()));
    }

    public CompletableFuture<Status> status(String job) {
        return ownStatusOf(job).thenCompose(own -> alone(own, job));
    }

    public CompletableFuture<String> metrics(String job, String address) {
        return jobs.apply(job)
                .thenCompose(other -> {
                    JobRoute route = other.view().route();
                    var call = new NodeCall<>(other, Reply.Metrics.class, Request.GetMetrics::new);
                    return other.submit(call.onceTo(route == null ? address : route.processOn(address))
                            .taking(STATUS_WAIT));
                })
                .thenApply(reply -> new String(reply.text(), StandardCharsets.UTF_8));
    }

    public CompletableFuture<Usage> usage(String address) {
        var call = new NodeCall<>(dispatcher, Reply.UsageReport.class, Request.GetUsage::new);
        return dispatcher.submit(call.onceTo(address).taking(STATUS_WAIT)).thenApply(Reply.UsageReport::usage);
    }

    private CompletableFuture<Status> jointStatus(Dispatcher main) {
        return ownStatus(main).thenCompose(own -> JointStatus.of(own, this::ownStatusOf));
    }

    /** A machine that is called drained may be switched off, so even one job's status asks the other jobs about it. */
    private CompletableFuture<Status> alone(Status own, String job) {
        Status alone = JointStatus.alone(own, job);
        if (JointStatus.isSole(own, job) || own.nodes().stream().noneMatch(NodeNeeds::isDrained))
            return CompletableFuture.completedFuture(alone);
        CompletableFuture<List<Status.NodeStatus>> ofAllJobs = jobs.apply(JobDirectory.MAIN)
                .thenCompose(this::jointStatus)
                .thenApply(Status::nodes)
                .exceptionally(failure -> List.of());
        if (dispatcher.options().home() != null)
            ofAllJobs = ofAllJobs.completeOnTimeout(List.of(), OTHER_JOBS_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        return ofAllJobs.thenApply(nodes -> NodeNeeds.confirmDrains(alone, nodes));
    }

    private CompletableFuture<Status> ownStatusOf(String job) {
        return jobs.apply(job).thenCompose(Reports::ownStatus);
    }

    private static CompletableFuture<Status> ownStatus(Dispatcher job) {
        var call = new NodeCall<>(job, Reply.StatusReport.class, Request.GetStatus::new);
        return job.submit(call.withoutQuorum().taking(STATUS_WAIT)).thenApply(Reply.StatusReport::status);
    }
}
