package io.tidetable.tools.backup;

import io.tidetable.client.Tidetable;
import io.tidetable.node.feeds.FeedStream;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The copies of jobs that are restored together. A follower is backed up before its upstream, so a restored copy is older than its
 * table and than the {@link UnfedRecords}. The copy's feed loads it again, but may start late, so the restore closes the gate for it.
 */
public final class RestoredCopies {
    /** @param saved the backup's catalog, since a job publishes nothing while it is being restored */
    private record Job(Tidetable client, Catalog saved) {
        JobSpec spec() {
            return client.admin().job().job();
        }
    }

    private final List<Job> jobs = new ArrayList<>();

    /** All of those jobs must have been loaded. */
    public RestoredCopies(Tidetable cluster, List<JobBackup> backups) throws IOException {
        for (JobBackup backup : backups) jobs.add(new Job(cluster.job(backup.name()), backup.catalog()));
    }

    /** Call before the jobs run. A copy that cannot load is left as it is, because it would keep its job closed. */
    public void markAsLoading() {
        for (Job job : jobs)
            for (Feed feed : job.saved.feeds().followed())
                if (feed.fillsCopy() && job.spec().restoring().isPresent() && canLoad(job, feed)) mark(job, feed);
    }

    private static void mark(Job follower, Feed copy) {
        var stream = new FeedStream(follower.client, copy);
        stream.start()
                .filter(FeedPosition::whole)
                .ifPresent(at -> stream.send(new FeedPosition(at.origin(), "", false)));
        stream.awaitCommits();
    }

    private boolean canLoad(Job follower, Feed copy) {
        return upstreamOf(follower, copy)
                .filter(upstream -> willBeWhole(upstream, copy.upstream()))
                .isPresent();
    }

    /** A published table may be a copy too. If its feed does not run, it stays as it was restored. */
    private boolean willBeWhole(Job job, String table) {
        Feed own = job.saved.feeds().filling(table).orElse(null);
        if (own == null) return true;
        if (upstreamOf(job, own).isPresent()) return canLoad(job, own);
        return new FeedStream(job.client, own)
                .start()
                .filter(at -> at.isWholeFor(own))
                .isPresent();
    }

    /** Empty if the copy's feed will not run: the follower is paused, or none of the jobs gives what the feed takes. */
    private Optional<Job> upstreamOf(Job follower, Feed copy) {
        if (follower.spec().parameters().contains(JobSpec.PAUSED)) return Optional.empty();
        return jobs.stream()
                .filter(job -> FeedFit.problem(copy, job.saved, follower.saved).isEmpty())
                .findFirst();
    }
}
