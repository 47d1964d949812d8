package io.tidetable.gateway.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** What the endpoints need from the node itself. */
public record NodeView(
        String address,
        BooleanSupplier ready,
        IntSupplier catalogVersion,
        Supplier<JobDirectory> jobs,
        PrometheusMeterRegistry registry) {}
