package io.tidetable.gateway.http;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidetable.client.Operator;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.StatusJson;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.request.Failure;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.net.transport.Address;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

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
        Map<String, CompletableFuture<List<String>>> pages = new LinkedHashMap<>();
        for (NamedJob job : node.jobs().get().jobs()) pages.put(job.name(), pagesOf(job, client));
        return inTime(client.status(JobDirectory.MAIN))
                .thenCombine(
                        CompletableFuture.allOf(pages.values().toArray(CompletableFuture<?>[]::new)),
                        (status, _) -> status)
                .thenCompose(status -> work.run(() -> {
                    byte[] own = ClusterMetrics.text(
                            node.registry().getPrometheusRegistry().scrape(),
                            status,
                            node.address(),
                            node.ready().getAsBoolean());
                    return Response.ok(
                            PrometheusTextFormatWriter.CONTENT_TYPE, pages.isEmpty() ? own : joined(own, pages));
                }));
    }

    /** The job's status as metrics, and the meters of its process on this node. */
    private CompletableFuture<List<String>> pagesOf(NamedJob job, Operator client) {
        String process = Address.parse(node.address()).plus(job.portOffset()).toString();
        CompletableFuture<Optional<String>> meters = inTime(client.metrics(job.name(), node.address()));
        return inTime(client.status(job.name()))
                .thenCompose(status -> meters.thenCompose(own -> work.run(() -> {
                    boolean ready = own.isPresent()
                            && status.filter(known -> !known.controller().isEmpty())
                                    .isPresent();
                    byte[] figures = ClusterMetrics.text(new MetricSnapshots(), status, process, ready);
                    return List.of(own.orElse(""), new String(figures, StandardCharsets.UTF_8));
                })));
    }

    private static byte[] joined(byte[] ofMain, Map<String, CompletableFuture<List<String>>> pages) {
        var all = new JointMetrics();
        all.add(JobDirectory.MAIN, new String(ofMain, StandardCharsets.UTF_8));
        pages.forEach((job, own) -> own.join().forEach(page -> all.add(job, page)));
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
