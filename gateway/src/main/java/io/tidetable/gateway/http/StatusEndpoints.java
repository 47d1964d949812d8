package io.tidetable.gateway.http;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.tidetable.client.Operator;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.StatusJson;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.request.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Status, metrics, probes and the dashboard's files. */
record StatusEndpoints(HeavyWork work, NodeView node) {
    /** Well inside a scrape's deadline, so that the node's own metrics still arrive when the cluster is down. */
    private static final long STATUS_WAIT_SECONDS = 2;

    CompletableFuture<Response> status(Operator client) {
        return client.status().thenCompose(status -> json(() -> StatusJson.toText(status)));
    }

    CompletableFuture<Response> tables(Tidetable client) {
        return client.refresh()
                .thenCompose(_ -> json(() -> StatusJson.toText(client.map().catalog())));
    }

    CompletableFuture<Response> metrics(Operator client) {
        return client.status()
                .handle((status, _) -> Optional.ofNullable(status))
                .completeOnTimeout(Optional.empty(), STATUS_WAIT_SECONDS, TimeUnit.SECONDS)
                .thenCompose(status -> work.run(() -> Response.ok(
                        PrometheusTextFormatWriter.CONTENT_TYPE,
                        ClusterMetrics.text(
                                node.registry().getPrometheusRegistry().scrape(),
                                status,
                                node.address(),
                                node.ready().getAsBoolean()))));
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
