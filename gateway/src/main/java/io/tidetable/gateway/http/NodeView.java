package io.tidetable.gateway.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.BooleanSupplier;

/** What the probes and the metrics need from the node itself. */
public record NodeView(String address, BooleanSupplier ready, PrometheusMeterRegistry registry) {}
