package io.tidetable.tools.backup;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.node.feeds.FeedStream;
import io.tidetable.wire.Reply;
import io.tidetable.wire.jobs.FeedPosition;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The jobs that have had records which a job made after its backup. Once restored, that job makes records anew from the input and
 * the timers that come a second time. No follower can tell those from new ones, since one record may combine old and new input.
 */
public record FollowersAhead(Tidetable cluster, JobBackup backup) {
    /**
     * @param restored the jobs that are restored together with this one
     * @param accepted the followers for which the operator accepts repeated records
     * @throws IOException if any other follower is ahead, or cannot say whether it is
     */
    public void refuseUnless(List<JobBackup> restored, List<String> accepted) throws IOException {
        Futures.await(cluster.refresh());
        Reply.ClusterMap map = cluster.map();
        long savedCluster =
                backup.manifest().hasParts() ? BackupParts.read(backup.folder()).cluster() : 0;
        List<String> outputs = backup.outputs();
        List<String> ahead = outputs.stream()
                .flatMap(output -> map.jobs().followersOf(output, map.catalog().names()).stream())
                .distinct()
                .filter(job -> restored.stream().map(JobBackup::name).noneMatch(job::equals))
                .filter(job -> !accepted.contains(job) && isAhead(job, outputs, savedCluster))
                .toList();
        if (ahead.isEmpty()) return;
        throw new IOException(
                ("the jobs %s may have had records that '%s' made after this backup, and would get them again when it reads that input"
                                + " or fires those timers a second time. Nothing has changed. Remove those jobs, and restore them together"
                                + " with this one, by a further --job for each. To accept the repeats instead, add%s")
                        .formatted(
                                ahead,
                                backup.name(),
                                ahead.stream()
                                        .map(job -> " --accept-repeats " + job)
                                        .collect(Collectors.joining())));
    }

    /** A copy is loaded anew, and reports only the rows that differ. */
    private boolean isAhead(String name, List<String> outputs, long savedCluster) {
        try {
            Tidetable job = cluster.job(name);
            return job.map().catalog().feeds().followed().stream()
                    .filter(feed -> !feed.fillsCopy() && outputs.contains(feed.output()))
                    .flatMap(feed -> new FeedStream(job, feed).start().stream())
                    .anyMatch(at -> !at.unstarted() && !liesInBackup(at, savedCluster));
        } catch (TidetableException _) {
            return true;
        }
    }

    /** A position without a cursor was restored, and does not say from which backup. */
    private boolean liesInBackup(FeedPosition at, long savedCluster) {
        if (at.origin().cluster() != savedCluster || at.cursor().isEmpty()) return false;
        long complete = OutputCursor.parse(at.cursor()).completeEpoch();
        return (at.whole() ? complete : complete + 1) <= backup.manifest().epoch();
    }
}
