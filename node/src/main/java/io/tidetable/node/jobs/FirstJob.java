package io.tidetable.node.jobs;

import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.jar.EmptyJob;
import io.tidetable.kafka.sink.KafkaSinks;
import io.tidetable.kafka.source.KafkaSources;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks the job in a node's settings, which matters only if that node founds a cluster. */
public final class FirstJob {
    private final JobSpec job;
    private @Nullable String objection;

    public FirstJob(JobSpec job) {
        this.job = job;
    }

    /** @throws IllegalArgumentException with the cause, if no cluster could run the job, whichever release founded it */
    public static void checkLoads(JobSpec job) {
        try (OffHeapEngine engine = new OffHeapEngine()) {
            engine.checkLoads(job);
        }
    }

    /** @throws IllegalArgumentException with the cause, if this release would not deploy the job */
    public static Catalog checkDeploysAndFitsInput(JobSpec job) {
        Catalog catalog = checkDeploys(job);
        KafkaSources.probeFields(job.parameters(), catalog);
        return catalog;
    }

    /** The jar of a job that has no tables. */
    public static byte[] emptyJar() {
        return EmptyJob.spec().jar();
    }

    static Catalog describe(JobSpec job) {
        try (OffHeapEngine engine = new OffHeapEngine()) {
            return engine.describe(job, null);
        }
    }

    /** Asks nothing of Kafka. */
    private static Catalog checkDeploys(JobSpec job) {
        Catalog catalog = describe(job);
        KafkaSources.checkParameters(job.parameters(), catalog);
        KafkaSinks.checkParameters(job.parameters(), catalog);
        return catalog;
    }

    /** Why no cluster can be founded with it. The answer is kept, since a job may take longer to load than its asker waits. */
    public synchronized Optional<String> objection() {
        if (objection == null) {
            try {
                checkDeploys(job);
                objection = "";
            } catch (IllegalArgumentException e) {
                objection = "cannot run the job in its settings: " + e.getMessage();
            }
        }
        return Optional.of(objection).filter(text -> !text.isEmpty());
    }
}
