package io.tidetable.node.jobs;

import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.wire.JobSpec;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Has each new version of a job pass a {@link JobTrial} before any of its code runs in this process. */
final class TrialGuard implements LoadGuard {
    private final Trials trials;

    /** A rollback to one of these needs no trial, which could take too long on the cores that the bad version is using. */
    private final Set<Integer> deployed = ConcurrentHashMap.newKeySet();

    TrialGuard(Trials trials) {
        this.trials = trials;
    }

    @Override
    public void beforeDescribing(JobSpec job) {
        if (!deployed.contains(fingerprint(job))) trials.run(job, false, Long.MAX_VALUE);
    }

    @Override
    public void beforeLoading(JobSpec job, int version) {
        deployed.add(fingerprint(job));
    }

    private static int fingerprint(JobSpec job) {
        return 31 * Arrays.hashCode(job.jar())
                + Set.copyOf(job.withPaused(false).parameters()).hashCode();
    }
}
