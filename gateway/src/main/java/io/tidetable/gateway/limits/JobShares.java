package io.tidetable.gateway.limits;

import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps the requests that wait for one job from using up a {@link Budget} which all jobs share. A job gets more only while it holds
 * less than is still free. So one stalled job holds about half, two a third each, and the others always find room. Any thread.
 */
public final class JobShares {
    /** Stands for every request in a cluster with one job, which may use the whole budget. */
    public static final long UNSHARED = -1;

    private final Budget budget;
    private final Map<Long, Long> held = new HashMap<>();

    JobShares(Budget budget) {
        this.budget = budget;
    }

    /** The number of the first named job that passes the test, or else that of main. */
    public static long jobAmong(JobDirectory directory, Predicate<NamedJob> test) {
        return directory.jobs().isEmpty()
                ? UNSHARED
                : directory.find(test).map(NamedJob::number).orElse(JobDirectory.MAIN_NUMBER);
    }

    static long jobOf(String table, JobDirectory directory) {
        return jobAmong(directory, named -> named.names().tables().contains(table));
    }

    /** It only counts. The caller charges the budget itself. */
    public boolean tryTake(long job, long amount) {
        if (job == UNSHARED || amount == 0) return true;
        synchronized (held) {
            if (held.containsKey(job) && held.get(job) >= budget.free()) return false;
            held.merge(job, amount, Long::sum);
            return true;
        }
    }

    public void giveBack(long job, long amount) {
        if (job == UNSHARED || amount == 0) return;
        synchronized (held) {
            held.computeIfPresent(job, (_, before) -> before == amount ? null : before - amount);
        }
    }
}
