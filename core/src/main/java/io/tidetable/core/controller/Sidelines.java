package io.tidetable.core.controller;

import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Trio;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are kept from partitions and input. Such a node stays a member, so it still hands out its history
 * and frees its disk, and it costs no outage when it restarts.
 *
 * <pre>
 * fit -> sidelined   its tasks are late, or its disk is slow, stalled or full
 * sidelined -> fit   its probation is over, and its trial writes have long been quick
 * </pre>
 */
final class Sidelines {
    private static final Logger LOG = LoggerFactory.getLogger(Sidelines.class);

    /** Nothing shows that an idle node has become fast again, so it waits long. */
    private static final Duration LATE_PROBATION = Duration.ofSeconds(60);

    private static final int DISK_PROBATION_STALLS = 4;

    /** A disk is slow if its syncs take longer than this, and than so many times those of most others. */
    private static final long SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int SLOWER_THAN_MOST = 4;

    /** A disk near the limit would go and return by turns. */
    private static final int RETURN_MARGIN = 2;

    private final Office office;
    private final ClusterState state;
    private final Roster roster;
    private final Duration firstDiskProbation;
    private final Probation lateProbation = new Probation(LATE_PROBATION);
    private final Probation diskProbation;
    private final Set<String> pending = new TreeSet<>();
    /** When each node's trial writes last looked slow. */
    private final Map<String, Long> slowNanos = new HashMap<>();

    private long sidelinedNanos;

    Sidelines(Office office, Roster roster) {
        this.office = office;
        this.roster = roster;
        state = office.state();
        firstDiskProbation = office.tuning().stallAfter().multipliedBy(DISK_PROBATION_STALLS);
        diskProbation = new Probation(firstDiskProbation);
        sidelinedNanos = Lease.never(office.now());
    }

    boolean maySidelineLate() {
        return office.tuning().balance() && canSpareOne();
    }

    void late(String node) {
        sideline(node, lateProbation, "its tasks are late");
    }

    void diskFailed(String node) {
        sideline(node, diskProbation, "its disk is full, failing or stalled");
    }

    /** Nodes that merely lag go one at a time and stay few, so that overload sets off no storm of repairs. */
    private boolean canSpareOne() {
        long sidelined = state.members().stream()
                .filter(member -> state.sidelined().contains(member.name()))
                .count();
        return sidelined < mostOut(state.members().size())
                && state.fitMembers().size() > Trio.SIZE
                && office.now() - sidelinedNanos > office.tuning().stallAfter().toNanos();
    }

    static int mostOut(int members) {
        return Math.min(members / 4, 2 + members / 32);
    }

    private void sideline(String node, Probation probation, String why) {
        if (state.sidelined().contains(node) || !pending.add(node)) return;
        LOG.warn("sidelining {}: {}", node, why);
        sidelinedNanos = office.now();
        probation.begin(node, office.now());
        office.tally().nodesSetAside++;
    }

    /** Judges the disks. Gives the decisions that let nodes back. */
    List<Decision> review() {
        Map<Peer, ToController.Heartbeat> heartbeats = roster.heartbeats();
        long limit = slowSyncNanos(heartbeats.values());
        List<Decision> decisions = new ArrayList<>(0);
        heartbeats.forEach((peer, heartbeat) -> {
            ToController.Disk disk = heartbeat.disk();
            String node = peer.name();
            if (disk.worstSyncNanos() > limit / RETURN_MARGIN) slowNanos.put(node, office.now());
            if (disk.full()) {
                diskFailed(node);
            } else if (!state.sidelined().contains(node)) {
                if (disk.bestSyncNanos() > limit && canSpareOne()) sideline(node, diskProbation, "its disk is slow");
            } else if (longQuick(node) && served(node)) {
                LOG.info("{} may take partitions again", node);
                decisions.add(new Decision.Sideline(node, false));
            }
        });
        return decisions;
    }

    /** A slow disk has a few quick syncs in a row now and then. */
    private boolean longQuick(String node) {
        return office.now() - slowNanos.getOrDefault(node, Lease.never(office.now()))
                > 2 * office.tuning().stallAfter().toNanos();
    }

    /** A new controller does not know the sentences, and takes each for a first one. */
    private boolean served(String node) {
        return office.sinceNanos() > firstDiskProbation.toNanos()
                && !lateProbation.holds(node, office.now())
                && !diskProbation.holds(node, office.now());
    }

    private static long slowSyncNanos(Collection<ToController.Heartbeat> heartbeats) {
        long usual = Math.min(usualSyncNanos(heartbeats), Long.MAX_VALUE / SLOWER_THAN_MOST);
        return Math.max(SLOW_SYNC_NANOS, SLOWER_THAN_MOST * usual);
    }

    /** Disks do not all slow down at one instant, so each counts with its worst. */
    static long usualSyncNanos(Collection<ToController.Heartbeat> heartbeats) {
        long[] worst = heartbeats.stream()
                .mapToLong(heartbeat -> heartbeat.disk().worstSyncNanos())
                .sorted()
                .toArray();
        return worst.length == 0 ? 0 : worst[worst.length / 2];
    }

    /** The decisions that sideline nodes. What it returns must be proposed at once. */
    List<Decision> take() {
        List<Decision> decisions = pending.stream()
                .<Decision>map(node -> new Decision.Sideline(node, true))
                .toList();
        pending.clear();
        return decisions;
    }

    List<String> problems() {
        Map<Peer, ToController.Heartbeat> heartbeats = roster.heartbeats();
        long limit = slowSyncNanos(heartbeats.values());
        List<String> problems = new ArrayList<>(0);
        heartbeats.forEach((peer, heartbeat) -> {
            ToController.Disk disk = heartbeat.disk();
            boolean slow = state.sidelined().contains(peer.name())
                    ? disk.bestSyncNanos() > 0 && disk.worstSyncNanos() > limit / RETURN_MARGIN
                    : disk.bestSyncNanos() > limit;
            if (disk.full()) problems.add(peer.name() + ": its disk is full or failing");
            else if (slow) problems.add(peer.name() + ": its disk is slow");
        });
        return problems;
    }
}
