package io.tidetable.node.feeds;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.Feed;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A job that was restored or made anew reads its feeds and Kafka from an earlier place, and so makes records again that its follower
 * has had. Those cannot be told from new ones, but they all lie before the job has caught up. One thread.
 */
final class RepeatedRecords {
    /** By the upstream's id, the first epoch in which it was seen to be fresh. */
    private final Map<Long, Long> caughtUp = new HashMap<>();

    /**
     * @param had where the follower stood in the earlier job's output. A restore keeps the numbers of records.
     * @param first where this job's own records begin
     */
    static boolean areLikely(Tidetable upstream, OutputCursor had, OutputCursor first) {
        return had.cluster() != 0
                && IntStream.range(0, Outputs.SHARDS).anyMatch(shard -> had.offset(shard) > first.offset(shard))
                && fetchesInput(upstream);
    }

    /** The last epoch that may have such records; empty while the job has yet to catch up. */
    Optional<Long> lastEpoch(Tidetable upstream, Feed feed) {
        return Optional.ofNullable(caughtUp.computeIfAbsent(upstream.map().cluster(), _ -> {
            ReadResult read = upstream.session().get(Outputs.PREFIX + feed.output(), Outputs.RESTORED_KEY);
            return read.stale() ? null : read.epoch();
        }));
    }

    private static boolean fetchesInput(Tidetable job) {
        return !job.map().catalog().feeds().followed().isEmpty()
                || job.withSnapshot(Snapshot::streams).stream()
                        .anyMatch(at -> at.stream().startsWith(Catalog.KAFKA_STREAM_PREFIX)
                                && !SinkState.isStream(at.stream()));
    }
}
