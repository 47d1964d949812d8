package io.tidetable.node.jobs;

import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.jar.EmptyJob;
import io.tidetable.kafka.sink.KafkaSinks;
import io.tidetable.kafka.source.KafkaSources;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks a job's first version: that of a new named job, or the one with which a node's settings would found a cluster. */
public final class FirstJob {
    /** Kafka as a job sees it that has no process yet. */
    private static final Sources KAFKA = new Sources() {
        @Override
        public void check(List<JobSpec.Parameter> parameters, Catalog catalog) {
            KafkaSources.checkParameters(parameters, catalog);
            KafkaSinks.checkParameters(parameters, catalog);
        }

        @Override
        public void probe(NextVersion next) {
            KafkaSources.probeFirst(next);
            KafkaSinks.probe(next, List.of());
        }
    };

    private final JobSpec job;
    private final boolean isMain;
    private @Nullable String objection;

    public FirstJob(JobSpec job, boolean isMain) {
        this.isMain = isMain;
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
        MainGuard.refuseNativeCode(job);
        Catalog catalog = check(NextVersion.Kind.FOUNDING, job);
        KafkaSources.probeFields(job.parameters(), catalog);
        return catalog;
    }

    /** The jar of a job that has no tables. */
    public static byte[] emptyJar() {
        return EmptyJob.spec().jar();
    }

    /** For a later version, which the controller checks against the running one. */
    static Catalog describeAlone(JobSpec job) {
        try (OffHeapEngine engine = new OffHeapEngine()) {
            return engine.describeAlone(job);
        }
    }

    private static Catalog describe(JobSpec job) {
        try (OffHeapEngine engine = new OffHeapEngine()) {
            return engine.describe(job, null);
        }
    }

    /** @throws IllegalArgumentException with the cause, if the job cannot be a first version of that kind */
    static Catalog check(NextVersion.Kind kind, JobSpec job) {
        var first = new NextVersion(kind, job, describe(job), Optional.empty(), List.of());
        first.checkAgainst(KAFKA);
        return first.catalog();
    }

    /** Why no cluster can be founded with it. The answer is kept, since a job may take longer to load than its asker waits. */
    public synchronized Optional<String> objection() {
        if (objection == null) {
            try {
                if (isMain) MainGuard.refuseNativeCode(job);
                check(NextVersion.Kind.FOUNDING, job);
                objection = "";
            } catch (IllegalArgumentException e) {
                objection = "cannot run the job in its settings: " + e.getMessage();
            }
        }
        return Optional.of(objection).filter(text -> !text.isEmpty());
    }
}
