package io.tidetable.tools.settings;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.node.jobs.FirstJob;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Option;

/** What a new cluster is made with. A cluster that exists pays them no heed. */
public final class FoundingSettings {
    private static final String DEFAULT_JOB = "/tidetable-tidewater.jar";
    private static final int MAX_PARTITIONS = 65_536;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "Partitions of a new cluster; fixed for its life. Default: 4096.")
    int partitions = 4096;

    @Option(
            names = "--interval",
            paramLabel = "TIME",
            converter = Units.Time.class,
            description = "A new cluster's longest batch. Default: 500ms.")
    Duration interval = Duration.ofMillis(500);

    @Option(names = "--job", paramLabel = "JAR", description = "A new cluster's job. Default: Tidewater.")
    Optional<Path> job = Optional.empty();

    @Option(
            names = "--empty-main",
            description = "Give a new cluster no first job, so that all its work runs in named jobs.")
    boolean emptyMain;

    @Option(names = "--param", paramLabel = "K=V", description = "A parameter of that job. May be repeated.")
    Map<String, String> parameters = new LinkedHashMap<>();

    /** How much is asked of the job. An earlier release may have founded the cluster with one that this release would not deploy. */
    public enum JobCheck {
        /** The node has run before, so its job is of no more use. */
        NONE,
        /** The node may found a cluster or join one. {@code found} asks the rest. */
        LOADS,
        /** The cluster is new. */
        DEPLOYS
    }

    public NodeConfig.Founding founding(JobCheck check) throws IOException {
        if (partitions > MAX_PARTITIONS)
            throw new IllegalArgumentException("partitions must be at most " + MAX_PARTITIONS);
        if (interval.toMillis() < 10 || interval.toSeconds() > 60)
            throw new IllegalArgumentException("interval must be from 10ms to 60s");
        List<JobSpec.Parameter> given = parameters.entrySet().stream()
                .map(entry -> new JobSpec.Parameter(entry.getKey(), entry.getValue()))
                .toList();
        JobSpec spec = new JobSpec(jar(), given);
        check(spec, check);
        return new NodeConfig.Founding(partitions, (int) interval.toMillis(), spec);
    }

    private void check(JobSpec spec, JobCheck check) {
        try {
            switch (check) {
                case NONE -> {}
                case LOADS -> FirstJob.checkLoads(spec);
                case DEPLOYS -> FirstJob.checkDeploysAndFitsInput(spec);
            }
        } catch (IllegalArgumentException e) {
            String name = job.map(Path::toString).orElse("Tidewater");
            throw new IllegalArgumentException("cannot run the job " + name + ": " + e.getMessage(), e);
        }
    }

    private byte[] jar() throws IOException {
        if (emptyMain && job.isPresent()) throw new IllegalArgumentException("give either job or empty-main");
        if (emptyMain) return FirstJob.emptyJar();
        try (InputStream in = job.isPresent()
                ? Files.newInputStream(job.get())
                : Objects.requireNonNull(FoundingSettings.class.getResourceAsStream(DEFAULT_JOB), DEFAULT_JOB)) {
            byte[] jar = in.readNBytes(Limits.JAR_BYTES + 1);
            if (jar.length > Limits.JAR_BYTES)
                throw new IllegalArgumentException("a job's jar holds at most " + Limits.JAR_BYTES + " bytes");
            return jar;
        }
    }
}
