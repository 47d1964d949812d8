package io.tidetable.consensus.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where a voter departs from Ratis's defaults. */
final class RatisSettings {
    /** No stored entry is larger, of whichever release. */
    static final SizeInBytes MAX_ENTRY_BYTES = SizeInBytes.valueOf("1MB");

    /** Room for only one of the {@link Fragments}, since no heartbeat goes to a follower while an append is on its way. */
    private static final SizeInBytes APPEND_BYTES = SizeInBytes.valueOf(Fragments.FRAGMENT_BYTES * 5L / 4);

    private RatisSettings() {}

    static Path logFolder(Path voterFolder) {
        return voterFolder.resolve("log");
    }

    /** @param groupFolder in the {@link #logFolder}, and named after the group's id */
    static Path segmentFolder(Path groupFolder) {
        return groupFolder.resolve("current");
    }

    static RaftProperties of(Path voterFolder) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RaftLinks.Type());
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(logFolder(voterFolder).toFile()));

        Rpc.setTimeoutMin(properties, millis(350));
        // A leader that has heard no majority for this long steps down, also if the cause was its own pause.
        Rpc.setTimeoutMax(properties, millis(1200));
        Rpc.setFirstElectionTimeoutMin(properties, millis(100));
        Rpc.setFirstElectionTimeoutMax(properties, millis(500));
        Rpc.setSleepTime(properties, millis(100));
        // With the default of 10 s, a deposed leader that has the longest log would block elections for that long.
        LeaderElection.setLeaderStepDownWaitTime(properties, millis(1000));
        // By default a server closes itself after a pause of a minute, and three such would cost the quorum.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        RaftServerConfigKeys.setStagingTimeout(properties, millis(5000));
        RaftServerConfigKeys.setStagingCatchupGap(properties, 8);

        Log.Appender.setBufferByteLimit(properties, APPEND_BYTES);
        Log.Appender.setSnapshotChunkSizeMax(properties, APPEND_BYTES);
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf("2MB"));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
        Log.setSegmentCacheNumMax(properties, 2);
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1GB"));
        // No server restarts, so a stored commit index would only cost a second fsync per record.
        Log.setLogMetadataEnabled(properties, false);
        // RaftLinks hands over one append at a time.
        Log.setAppendEntriesComposeEnabled(properties, false);

        // Ratis counts entries; the state machine is asked after each, and counts bytes too.
        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(properties, 1);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgeGap(properties, 1);
        Log.setPurgePreservationLogNum(properties, 32);
        return properties;
    }

    private static TimeDuration millis(long count) {
        return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
    }
}
