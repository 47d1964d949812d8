package io.tidetable.gateway.http;

import io.tidetable.client.JobId;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import java.util.HashMap;
import java.util.Map;

/**
 * Shows a connection's writes to the reads that were sent before those writes' answers came, and so lack their tokens.
 *
 * <p>A proxy passes many clients' requests over one connection, one at a time, and those clients must not wait for one another. So
 * the writes are forgotten at a request from another sender, unless requests have overlapped on the connection. A request that arrives
 * after an answer is no sign of that, since TCP may have held it back. Any thread.
 */
final class PipelinedWrites {
    /** An update whose stamp is so far behind another's has committed, so no read waits for it. */
    private static final int SETTLED_EPOCHS = 3;

    private static final class InJob {
        final Tidetable client;

        /** By a row's hash code, the stamp of its last update. */
        final Map<Integer, Long> stamps = new HashMap<>();

        long forAllRows;
        long newestStamp;

        InJob(Tidetable client) {
            this.client = client;
        }
    }

    private final Map<JobId, InJob> jobs = new HashMap<>();
    private int unanswered;
    private String lastSender = "";

    /** It stays so, since a request that arrives after an answer has left may still have been sent before that answer came. */
    private boolean pipelines;

    /**
     * Call in the order of the requests.
     *
     * @param sender all that tells the request's sender from others
     */
    synchronized void onRequest(String sender) {
        pipelines |= unanswered++ > 0;
        if (!pipelines && !sender.equals(lastSender)) jobs.clear();
        lastSender = sender;
    }

    synchronized void onAnswer() {
        unanswered--;
    }

    synchronized void onUpdate(Tidetable job, RowKey row, long stamp) {
        InJob writes = in(job);
        writes.stamps.merge(row.hashCode(), stamp, Math::max);
        if (stamp <= writes.newestStamp) return;
        writes.newestStamp = stamp;
        for (long earlier : writes.stamps.values())
            if (earlier <= stamp - SETTLED_EPOCHS) writes.forAllRows = Math.max(writes.forAllRows, earlier);
        writes.stamps.values().removeIf(earlier -> earlier <= writes.forAllRows);
    }

    synchronized void onEvents(Tidetable job, long epoch) {
        InJob writes = in(job);
        writes.forAllRows = Math.max(writes.forAllRows, epoch);
    }

    /** Moves the session on as far as a read of those rows needs. */
    synchronized void showTo(Session session, ReadSet reads) {
        for (InJob writes : jobs.values()) {
            long least = writes.forAllRows;
            for (int place = 0; place < reads.size() && !writes.stamps.isEmpty(); place++)
                least = Math.max(
                        least, writes.stamps.getOrDefault(reads.row(place).hashCode(), 0L));
            if (least > 0) session.through(writes.client).advanceTo(least);
        }
    }

    /** Moves a session of that job on as far as a read of any of the job's rows needs. */
    synchronized void showAllTo(Session session, JobId job) {
        InJob writes = jobs.get(job);
        if (writes != null) session.advanceTo(Math.max(writes.forAllRows, writes.newestStamp));
    }

    private InJob in(Tidetable job) {
        return jobs.computeIfAbsent(job.jobId(), _ -> new InJob(job));
    }
}
