package io.tidetable.gateway.http;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidetable.client.Operator;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.jobs.JointStatus;
import io.tidetable.client.json.StatusJson;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.request.Failure;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.net.transport.Address;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Status, metrics, probes and the dashboard's files. */
record StatusEndpoints(HeavyWork work, NodeView node) {
    /** Well inside a scrape's deadline, so that the node's own metrics still arrive when the cluster is down. */
    private static final long STATUS_WAIT_SECONDS = 2;

    CompletableFuture<Response> status(Operator client, Optional<String> job) {
        return job.map(client::status)
                .orElseGet(client::status)
                .thenCompose(status -> json(() -> StatusJson.toText(status)));
    }

    CompletableFuture<Response> tables(Tidetable client) {
        return client.refresh()
                .thenCompose(_ -> json(() -> StatusJson.toText(client.map().catalog())));
    }

    CompletableFuture<Response> metrics(Operator client, Account account) {
        if (!account.may(Right.READ)) throw Failure.Kind.FORBIDDEN.because(account.lacks(Right.READ));
        List<JobReport> jobs = node.jobs().get().jobs().stream()
                .map(job -> new JobReport(
                        job, inTime(client.status(job.name())), inTime(client.metrics(job.name(), node.address()))))
                .toList();
        CompletableFuture<?>[] answers =
                jobs.stream().flatMap(job -> Stream.of(job.status, job.meters)).toArray(CompletableFuture<?>[]::new);
        return inTime(client.status(JobDirectory.MAIN))
                .thenCombine(CompletableFuture.allOf(answers), (status, _) -> status)
                .thenCompose(status -> work.run(
                        () -> Response.ok(PrometheusTextFormatWriter.CONTENT_TYPE, metricsText(status, jobs))));
    }

    /** A named job's status, and the meters of its process on this node. */
    private record JobReport(
            NamedJob job, CompletableFuture<Optional<Status>> status, CompletableFuture<Optional<String>> meters) {}

    private byte[] metricsText(Optional<Status> main, List<JobReport> jobs) {
        boolean allHealthy = main.filter(Status::healthy)
                .filter(status -> jobs.stream().allMatch(job -> JointStatus.isHealthy(job.status.join(), status)))
                .isPresent();
        byte[] own = ClusterMetrics.text(
                node.registry().getPrometheusRegistry().scrape(),
                main,
                node.address(),
                node.ready().getAsBoolean(),
                allHealthy);
        if (jobs.isEmpty()) return own;
        var all = new JointMetrics();
        all.add(JobDirectory.MAIN, new String(own, StandardCharsets.UTF_8));
        for (JobReport report : jobs) {
            Optional<Status> status = report.status.join();
            Optional<String> meters = report.meters.join();
            String process =
                    Address.parse(node.address()).plus(report.job.portOffset()).toString();
            boolean ready = meters.isPresent()
                    && status.filter(known -> !known.controller().isEmpty()).isPresent();
            byte[] figures = ClusterMetrics.text(new MetricSnapshots(), status, process, ready, allHealthy);
            all.add(report.job.name(), meters.orElse(""));
            all.add(report.job.name(), new String(figures, StandardCharsets.UTF_8));
        }
        return all.text();
    }

    private static <T> CompletableFuture<Optional<T>> inTime(CompletableFuture<T> answer) {
        return answer.handle((value, _) -> Optional.ofNullable(value))
                .completeOnTimeout(Optional.empty(), STATUS_WAIT_SECONDS, TimeUnit.SECONDS);
    }

    Response health() {
        return Response.json(200, out -> out.name("alive").raw("true"));
    }

    Response readiness() {
        if (!node.ready().getAsBoolean())
            throw Failure.Kind.UNAVAILABLE.because("this node does not serve now; /v1/status says why");
        return Response.json(200, out -> out.name("ready").raw("true"));
    }

    CompletableFuture<Response> page(Route.Page page) {
        return work.run(() -> {
            try (InputStream file = Objects.requireNonNull(getClass().getResourceAsStream(page.resource()))) {
                return Response.ok(page.type(), file.readAllBytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private CompletableFuture<Response> json(Supplier<String> text) {
        return work.run(
                () -> Response.ok(HttpHeaderValues.APPLICATION_JSON, text.get().getBytes(StandardCharsets.UTF_8)));
    }
}
