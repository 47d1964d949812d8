package io.tidetable.core.metadata;

import io.tidetable.wire.JobSpec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What a rollback goes back to. It outlasts the job versions that lineage needs.
 *
 * @param spec its jar is empty if that is the running job's, so that the jar is not kept twice
 * @param rejected whether a rollback has left it. It is then probably faulty.
 */
record PreviousJob(
        boolean exists, JobSpec spec, @Since(Format.V8) boolean rejected) {
    static final PreviousJob NONE = new PreviousJob(false, new JobSpec(new byte[0], List.of()), false);

    /** A pause, a resume or a deploy of the same job again is nothing to go back from. A restore starts afresh. */
    PreviousJob afterSwitch(JobSpec from, JobSpec to, boolean switchesBack) {
        if (from.restoring().isPresent() || to.restoring().isPresent()) return NONE;
        boolean rejects = switchesBack && !rejected;
        if (!Arrays.equals(from.jar(), to.jar())) return new PreviousJob(true, from, rejects);
        if (from.isLike(to)) return this;
        return new PreviousJob(true, new JobSpec(new byte[0], from.parameters()), rejects);
    }

    /** The job to deploy in place of that running one. A paused job stays paused. */
    Optional<JobSpec> inPlaceOf(JobSpec running) {
        if (!exists) return Optional.empty();
        byte[] jar = spec.jar().length == 0 ? running.jar() : spec.jar();
        return Optional.of(new JobSpec(jar, spec.parameters()).pausedLike(running));
    }
}
