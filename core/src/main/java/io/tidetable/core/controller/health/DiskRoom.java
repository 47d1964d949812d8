package io.tidetable.core.controller.health;

import io.tidetable.core.message.Backpressure;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.DiskSpace;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Says what follows from the members' lineage and free disk space. A node whose disk is short is fenced if the others have ample
 * room for what it holds. Otherwise that would only fill their disks too, so input waits.
 */
public final class DiskRoom {
    /** Updates leave little lineage, and go on up to so much of the budget. A failover alone can add a third. */
    private static final int UPDATES_PERCENT = 150;

    private final ClusterState state;
    private final Map<Peer, ToController.Strain> strains = new LinkedHashMap<>();

    DiskRoom(ClusterState state) {
        this.state = state;
    }

    void heard(Peer member, ToController.Strain strain) {
        strains.put(member, strain);
    }

    /** Call when members have left. */
    void follow() {
        strains.keySet().removeIf(peer -> !state.isMember(peer));
    }

    public Backpressure backpressure() {
        List<String> lineage = new ArrayList<>(0);
        List<String> disks = new ArrayList<>(0);
        boolean stopsUpdates = false;
        for (var entry : strains.entrySet()) {
            String node = entry.getKey().name();
            ToController.Strain strain = entry.getValue();
            if ((strain.lineagePercent() < 100 && !strain.disk().isShort()) || takesNothing(node)) continue;
            if (strain.lineagePercent() >= 100) lineage.add(node);
            if (strain.disk().isShort()) disks.add(node);
            stopsUpdates |=
                    strain.lineagePercent() >= UPDATES_PERCENT || strain.disk().isExhausted();
        }
        return new Backpressure(List.copyOf(lineage), List.copyOf(disks), stopsUpdates);
    }

    private boolean takesNothing(String node) {
        return state.nodes().spares(node) || (state.nodes().leaving(node) && !state.placed(node));
    }

    public boolean isShort(Peer member) {
        return disk(member).isShort();
    }

    /** Whether its disk is short, and the cluster is better off without it. */
    public boolean isOutgrown(Peer member) {
        if (!isShort(member)) return false;
        long homelessBytes = strains.values().stream()
                .map(ToController.Strain::disk)
                .filter(DiskSpace::isShort)
                .mapToLong(DiskSpace::storeBytes)
                .sum();
        long[] spareBytes = state.nodes().fitMembers().stream()
                .mapToLong(other -> disk(other.peer()).spareBytes())
                .filter(bytes -> bytes > 0)
                .toArray();
        return spareBytes.length >= ReplicaSet.SIZE && LongStream.of(spareBytes).sum() > 2 * homelessBytes;
    }

    private DiskSpace disk(Peer member) {
        return strains.getOrDefault(member, ToController.Strain.NONE).disk();
    }
}
