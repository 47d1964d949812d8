package io.tidetable.gateway.limits;

import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.function.Supplier;

/** Each job's part of the requests in flight, and of the memory for large requests. */
public record JobRoom(Supplier<JobDirectory> directory, JobShares inFlight, JobShares uploads) {
    public static Failure usedUp() {
        return Failure.Kind.BUSY.because("too many requests on this node are waiting for that job");
    }

    /** As {@link JobShares#jobAmong}. */
    public long jobOf(Call call) {
        JobDirectory jobs = directory.get();
        return jobs.jobs().isEmpty() ? JobShares.UNSHARED : JobShares.jobAmong(jobs, call::isFor);
    }

    public boolean tryTake(long job, int weight, long bytes) {
        if (!inFlight.tryTake(job, weight)) return false;
        if (uploads.tryTake(job, bytes)) return true;
        inFlight.giveBack(job, weight);
        return false;
    }

    public void giveBack(long job, int weight, long bytes) {
        inFlight.giveBack(job, weight);
        uploads.giveBack(job, bytes);
    }
}
