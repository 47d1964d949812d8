package io.tidetable.tools.backup;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The running jobs that may make records anew which a follower's backup has had. Such a job has been restored from another
 * backup, or made anew, since the follower read it. This is the case of {@link FollowersAhead} with the follower restored last.
 */
public record UpstreamsBehind(Tidetable cluster, JobBackup follower) {
    /**
     * @param all the jobs of the follower's backup
     * @param restored those that are restored together with the follower
     * @param accepted the followers for which the operator accepts repeated records
     * @throws IOException if any other upstream may be behind
     */
    public void refuseUnless(List<JobBackup> all, List<JobBackup> restored, List<String> accepted) throws IOException {
        if (accepted.contains(follower.name())) return;
        Futures.await(cluster.refresh());
        List<String> behind = new ArrayList<>();
        for (Feed feed : follower.catalog().feeds().followed()) {
            if (feed.fillsCopy() || giverAmong(restored, feed).isPresent()) continue;
            Optional<FeedPosition> saved = BackupStreams.positionOf(feed, follower.folder(), follower.manifest())
                    .filter(at -> !at.unstarted());
            if (saved.isEmpty()) continue;
            Optional<JobBackup> savedUpstream = giverAmong(all, feed);
            runningGiver(feed)
                    .filter(job -> job.map().cluster() != saved.get().origin().cluster())
                    .filter(job -> savedUpstream.stream()
                            .noneMatch(backup -> new RestoreTarget(job, backup.manifest()).isLoaded()))
                    .ifPresent(job -> behind.add(job.jobId().name()));
        }
        if (behind.isEmpty()) return;
        throw new IOException(
                ("the jobs %s have been restored from another backup, or made anew, so they may make records again that '%s'"
                                + " has had in this backup. Nothing has changed. Restore it from the same backup as those jobs. To accept the"
                                + " repeats instead, add --accept-repeats %<s")
                        .formatted(behind.stream().distinct().toList(), follower.name()));
    }

    private static Optional<JobBackup> giverAmong(List<JobBackup> backups, Feed feed) throws IOException {
        for (JobBackup backup : backups) if (backup.outputs().contains(feed.output())) return Optional.of(backup);
        return Optional.empty();
    }

    private Optional<Tidetable> runningGiver(Feed feed) {
        try {
            return Optional.of(cluster.jobOf(Outputs.PREFIX + feed.output()));
        } catch (UnknownNameException _) {
            return Optional.empty();
        }
    }
}
