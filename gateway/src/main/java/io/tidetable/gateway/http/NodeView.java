package io.tidetable.gateway.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** What the endpoints need from the node itself. */
public record NodeView(
        String address, BooleanSupplier ready, IntSupplier catalogVersion, PrometheusMeterRegistry registry) {}
