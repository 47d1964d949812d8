package io.tidetable.wire;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The cluster at a glance.
 *
 * @param controller empty if the answering node reaches none; the rest is then its last knowledge
 * @param lagMillis the age of the oldest input that the committed epoch may lack
 * @param problems what is wrong or being waited for, in plain words, with the faults first; each is a {@link Problem#line}
 * @param barrier the nodes that the open epoch is waiting for
 * @param owners for each partition an index into {@code nodes}, or -1
 * @param problemCodes the code of each of the {@code problems}, in the same order
 * @param release the controller's
 * @param keysKnownSinceMillis the time since which every partition knows callers' idempotency keys, or 0 if none has forgotten any
 * @param jobs first the job that the figures are about, and then, if that is main, the named jobs
 * @param readyForRestart whether the next node may be restarted: the cluster is healthy, every node has its share of the partitions, and none
 *     is still loading standbys, which the next handover would wait for
 */
public record Status(
        String cluster,
        boolean healthy,
        boolean serving,
        String controller,
        long epoch,
        long lagMillis,
        int intervalMillis,
        int jobVersion,
        List<String> problems,
        List<String> barrier,
        Partitions partitions,
        List<NodeStatus> nodes,
        List<Integer> owners,
        List<EpochTiming> recentEpochs,
        List<HotKey> hotKeys,
        Counters counters,
        @Since(Format.V6) JobView view,
        @Since(Format.V6) String release,
        @Since(Format.V6) List<Problem.Code> problemCodes,
        @Since(Format.V6) long keysKnownSinceMillis,
        @Since(Format.V6) List<JobStatus> jobs,
        @Since(Format.V6) boolean readyForRestart,
        @Since(Format.V8) Upgrade upgrade) {

    /**
     * @param active the release whose format the nodes write. Any node can go back to it.
     * @param canFinalize whether all nodes are up, and all run a release with a later format
     * @param obstacle what keeps an upgrade from being finalized, or empty
     */
    public record Upgrade(String active, boolean canFinalize, String obstacle) {}

    /**
     * @param recovering being loaded, or starting a new log segment
     * @param shortOfCopies whose history is not yet whole on all three of the replica set
     * @param recoveryMillis the estimated time for its followers to replay the node with the most debt, without standbys
     */
    public record Partitions(int total, int recovering, int shortOfCopies, int moving, long recoveryMillis) {}

    /**
     * @param state up, slow, draining, drained, down or retired. A drained node holds no needed copy, and is no voter.
     * @param holdsCopies whether some partition counts on this node's disk for one of its three copies. For a node that is
     *     stopping, it says whether the stop must still wait.
     * @param release empty while the node is not a member
     */
    public record NodeStatus(
            String id,
            String address,
            String state,
            boolean voter,
            String domain,
            double weight,
            int owned,
            int inherited,
            NodeLoad load,
            @Since(Format.V6) boolean holdsCopies,
            @Since(Format.V8) String release) {}

    /** @param replayDebtMillis processor time to replay what the node's checkpoints lack */
    public record NodeLoad(
            long rows,
            long memoryBytes,
            long diskBytes,
            long backlogBytes,
            long replayDebtMillis,
            long checkpointsWritten,
            long checkpointBytes,
            long oldestCheckpointMillis,
            @Since(Format.V6) long keysKnownSinceMillis,
            @Since(Format.V6) List<TableSize> tables,
            @Since(Format.V6) Spill spill) {}

    /**
     * A node's cold rows, with those of its standbys.
     *
     * @param bytes what those rows would take in memory
     * @param rowsWritten how many rows have gone to the spill file since the node's last start
     */
    public record Spill(long rows, long bytes, long fileBytes, long rowsWritten, long rowsRead) {
        public static final Spill NONE = new Spill(0, 0, 0, 0, 0);
    }

    /**
     * @param rows with the expired rows that have not been freed yet
     * @param bytes what the rows take at their owners, in memory or in the spill file. Standbys take as much again.
     */
    public record TableSize(String name, long rows, long bytes) {}

    /** Each table's size, summed over the nodes, in the catalog's order. It lacks the partitions that are recovering. */
    public List<TableSize> tables() {
        Map<String, TableSize> sums = new LinkedHashMap<>();
        for (NodeStatus node : nodes)
            for (TableSize size : node.load.tables)
                sums.merge(size.name, size, (a, b) -> new TableSize(a.name, a.rows + b.rows, a.bytes + b.bytes));
        return List.copyOf(sums.values());
    }

    /** The phases: gathering reports, running and saving lineage, and writing the control log. */
    public record EpochTiming(
            long epoch,
            long timeMillis,
            long events,
            long updates,
            int gatherMillis,
            int runMillis,
            int commitMillis) {}

    /** @param share of the last epoch's records for its table */
    public record HotKey(String table, String key, long records, double share) {}

    /** Totals since this controller took over. */
    public record Counters(
            long epochs,
            long abortedEpochs,
            long events,
            long updates,
            long deadLetters,
            long discardedAttempts,
            long shadowsStarted,
            long shadowTakeovers,
            long partitionsMoved,
            long nodesSetAside) {}

    /** This job's figures, with a verdict on all those jobs. */
    public Status covering(
            List<JobStatus> allJobs,
            boolean allHealthy,
            boolean allReadyForRestart,
            List<String> allProblems,
            List<Problem.Code> allCodes,
            List<NodeStatus> allNodes) {
        return new Status(
                cluster,
                allHealthy,
                serving,
                controller,
                epoch,
                lagMillis,
                intervalMillis,
                jobVersion,
                allProblems,
                barrier,
                partitions,
                allNodes,
                owners,
                recentEpochs,
                hotKeys,
                counters,
                view,
                release,
                allCodes,
                keysKnownSinceMillis,
                allJobs,
                allReadyForRestart,
                upgrade);
    }
}
