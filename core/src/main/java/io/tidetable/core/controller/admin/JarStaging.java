package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Decision.UseJar.Origin;
import io.tidetable.wire.JobSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Gets one decision's jar into the control log in small records. Commits and leases take the same way as a record, and would
 * otherwise wait until the whole jar had reached every node.
 */
final class JarStaging {
    private static final int PART_BYTES = 64 << 10;

    private final ClusterState state;
    private int stagedBytes;

    JarStaging(ClusterState state) {
        this.state = state;
    }

    /** What must be proposed before the decision can be, if anything. */
    Optional<Decision> nextPart(Decision decision) {
        if (isDone(decision)) return Optional.empty();
        byte[] jar = jarOf(decision);
        int from = stagedBytes;
        stagedBytes = Math.min(jar.length, from + PART_BYTES);
        return Optional.of(new Decision.StageJar(from, Arrays.copyOfRange(jar, from, stagedBytes)));
    }

    boolean isDone(Decision decision) {
        byte[] jar = jarOf(decision);
        return jar.length <= PART_BYTES || origin(jar).isPresent();
    }

    /** The proposal that takes the decision's place, once no part is left. */
    List<Decision> proposal(Decision decision) {
        byte[] jar = jarOf(decision);
        if (jar.length <= PART_BYTES) return List.of(decision);
        return List.of(new Decision.UseJar(origin(jar).orElseThrow()), withoutJar(decision));
    }

    private Optional<Origin> origin(byte[] jar) {
        if (stagedBytes > 0) return Optional.of(Origin.STAGED).filter(_ -> stagedBytes == jar.length);
        if (Arrays.equals(state.job().spec().jar(), jar)) return Optional.of(Origin.RUNNING);
        return state.previousJob().filter(job -> Arrays.equals(job.jar(), jar)).map(_ -> Origin.PREVIOUS);
    }

    private static byte[] jarOf(Decision decision) {
        return switch (decision) {
            case Decision.Deploy deploy -> deploy.job().jar();
            case Decision.AddJob add -> add.first().jar();
            default -> new byte[0];
        };
    }

    private static Decision withoutJar(Decision decision) {
        return switch (decision) {
            case Decision.Deploy deploy -> deploy.withJob(bare(deploy.job()));
            case Decision.AddJob add -> new Decision.AddJob(add.job(), add.seeds(), bare(add.first()), add.absent());
            default -> decision;
        };
    }

    private static JobSpec bare(JobSpec job) {
        return new JobSpec(new byte[0], job.parameters());
    }
}
