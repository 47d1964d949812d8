package io.tidetable.simulator.check;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.simulator.disk.Mount;
import io.tidetable.simulator.job.Alarms;
import io.tidetable.simulator.job.TimedRows;
import io.tidetable.simulator.time.Show;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Status;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What a healed and idle cluster must come to: three in-sync copies of everything, and nothing else on its disks. */
public final class Settled {
    private Settled() {}

    public static boolean whole(Status status) {
        return status.serving()
                && !status.controller().isEmpty()
                && status.partitions().recovering() == 0
                && status.partitions().shortOfCopies() == 0;
    }

    /** Machines that are lost for good may leave the cluster with fewer than five, or too few to finish a drain, which status rightly mentions, as it does past damage, a disk that the simulator has made fail, an event time that stands still, and a batch time that began with wrong calendars. */
    public static boolean drained(Status status, boolean calendarsWereStepped) {
        return status.nodes().stream().allMatch(node -> node.load().backlogBytes() == 0)
                && status.partitions().moving() == 0
                && status.problems().stream()
                        .allMatch(problem -> problem.contains("nodes are up")
                                || problem.contains("cannot finish draining")
                                || problem.contains("damage was found")
                                || (calendarsWereStepped && problem.contains("ahead of the nodes' clocks"))
                                || (problem.contains("its disk has failed") && Mount.namesInjected(problem))
                                || problem.startsWith("note: the event time"));
    }

    /** The partition that a watermark writes in every epoch while it awaits input, if it does, with its present head. */
    public static Map<Integer, Long> ticking(TimedRows scanned, ClusterState state) {
        if (!scanned.clockAwaitsInput) return Map.of();
        int partition =
                Partitioning.of(Alarms.CLOCK, SourceWatermark.KEY.getBytes(StandardCharsets.UTF_8), state.partitions());
        return Map.of(partition, state.head(partition));
    }

    /**
     * @param ticking partitions that are never idle, so that their checkpoints need only pass the given epoch
     * @return the first thing amiss on a running machine's disk; empty if nothing
     */
    public static String disks(World world, ClusterState state, Map<Integer, Long> ticking) {
        for (Server server : world.servers) {
            Incarnation incarnation = server.incarnation();
            if (incarnation == null) continue;
            long liveBytes = 0;
            for (int partition = 0; partition < state.partitions(); partition++) {
                List<ChunkStore.Held> held = incarnation.chunks().inventory(partition);
                List<ChunkId> ids = held.stream().map(ChunkStore.Held::id).toList();
                long head = ticking.containsKey(partition)
                        ? Math.max(ticking.get(partition), newestCheckpoint(ids))
                        : state.head(partition);
                String amiss = amiss(state, partition, head, server, ids);
                if (!amiss.isEmpty()) return server + " " + amiss + " of partition " + partition + ": " + Show.of(held);
                liveBytes += held.stream()
                        .mapToLong(chunk -> chunk.bytes() + 2L * world.setup.blockBytes() + 128)
                        .sum();
            }
            if (server.drive().bytes() > allowance(world.setup) + 3 * liveBytes)
                return server + " keeps " + server.drive().bytes() + " bytes of files for " + liveBytes + " of chunks";
        }
        return "";
    }

    /** The journal's files and the chunk files that are open or spare, each of which may have overshot its limit. */
    private static long allowance(Setup setup) {
        return 4L * setup.sizes().journalBytes() + 8L * setup.sizes().fileBytes() + (1 << 17);
    }

    private static long newestCheckpoint(List<ChunkId> held) {
        return held.stream()
                .filter(id -> id.kind() == ChunkId.Kind.CHECKPOINT)
                .mapToLong(ChunkId::to)
                .max()
                .orElse(0);
    }

    private static String amiss(ClusterState state, int partition, long head, Server server, List<ChunkId> held) {
        if (!state.placement(partition).assigned().names().contains(server.name))
            return held.isEmpty() ? "" : "is outside the replica set, but keeps chunks";
        List<ChunkId> checkpoints =
                held.stream().filter(id -> id.kind() == ChunkId.Kind.CHECKPOINT).toList();
        if (!reaches(checkpoints, 0, head)) return "has no checkpoints up to epoch " + head;
        long base = state.checkpoints(partition).base();
        boolean covered =
                held.stream().anyMatch(id -> id.kind() == ChunkId.Kind.LINEAGE ? id.to() <= head : id.to() < base);
        return covered ? "keeps what a checkpoint covers" : "";
    }

    private static boolean reaches(List<ChunkId> held, long from, long head) {
        return from == head
                || held.stream()
                        .filter(last ->
                                last.last() && last.from() == from && last.to() > from && hasAllParts(held, last))
                        .anyMatch(last -> reaches(held, last.to(), head));
    }

    static boolean hasAllParts(List<ChunkId> held, ChunkId last) {
        return IntStream.range(0, last.part())
                .mapToObj(part ->
                        new ChunkId(last.partition(), last.term(), last.kind(), last.from(), last.to(), part, false))
                .allMatch(held::contains);
    }
}
