package io.tidetable.client.internal.admin;

import io.tidetable.client.internal.jobs.JointStatus;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.JobRoute;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.Usage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks nodes for the status, their metrics and their usage. */
public final class Reports {
    /** A node that reaches no controller takes about this long to fall back on its own view. */
    private static final Duration STATUS_WAIT = Duration.ofSeconds(2);

    private final Dispatcher dispatcher;
    private final Function<String, CompletableFuture<Dispatcher>> jobs;

    /** @param jobs gives the dispatcher of the job with that name */
    public Reports(Dispatcher dispatcher, Function<String, CompletableFuture<Dispatcher>> jobs) {
        this.dispatcher = dispatcher;
        this.jobs = jobs;
    }

    public CompletableFuture<Status> status() {
        return dispatcher.view().job().isMain()
                ? ownStatus(dispatcher).thenCompose(own -> JointStatus.of(own, this::ownStatusOf))
                : ownStatus(dispatcher)
                        .thenApply(own ->
                                JointStatus.alone(own, dispatcher.view().job().name()));
    }

    public CompletableFuture<Status> status(String job) {
        return ownStatusOf(job).thenApply(own -> JointStatus.alone(own, job));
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

    private CompletableFuture<Status> ownStatusOf(String job) {
        return jobs.apply(job).thenCompose(Reports::ownStatus);
    }

    private static CompletableFuture<Status> ownStatus(Dispatcher job) {
        var call = new NodeCall<>(job, Reply.StatusReport.class, Request.GetStatus::new);
        return job.submit(call.taking(STATUS_WAIT)).thenApply(Reply.StatusReport::status);
    }
}
