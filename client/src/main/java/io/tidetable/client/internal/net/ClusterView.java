package io.tidetable.client.internal.net;

import io.tidetable.client.JobId;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a client knows of its cluster. Only nodes' replies change it, never a token. Written on the event loop alone. */
public final class ClusterView {
    private final List<String> seeds;
    private final @Nullable JobRoute route;
    private volatile @Nullable Topology topology;
    private volatile long epoch;
    private List<String> contacts;
    private volatile long epochSeenNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

    /** When the latest map that a node gave as current was asked for. */
    private long confirmedNanos = epochSeenNanos;

    ClusterView(List<String> seeds, @Nullable JobRoute route) {
        this.route = route;
        this.seeds = seeds;
        this.contacts = seeds;
    }

    /** Null for the job main. */
    public @Nullable JobRoute route() {
        return route;
    }

    public boolean isConnected() {
        return topology != null;
    }

    public JobId job() {
        return route == null ? JobId.MAIN : route.job();
    }

    /** The map of the job main, whose id stands for the whole cluster. */
    public Reply.ClusterMap mainMap() {
        return (route == null ? this : route.main()).topology().map();
    }

    public Topology topology() {
        return Objects.requireNonNull(topology, "not connected");
    }

    /** The highest epoch that is known to have committed. */
    public long epoch() {
        return epoch;
    }

    public long epochAgeNanos(long now) {
        return now - epochSeenNanos;
    }

    /** Whether the catalog is known to hold every deploy that had ended by that time. */
    boolean confirmedSince(long nanos) {
        return confirmedNanos - nanos >= 0;
    }

    /** The cluster's id, or 0 before the first map. */
    long cluster() {
        Topology known = topology;
        return known == null ? 0 : known.cluster();
    }

    /** The seeds, in the order given, and then the other members. */
    List<String> contacts() {
        return contacts;
    }

    /** How many members it knows of. */
    int size() {
        Topology known = topology;
        return known == null ? 0 : known.addresses().size();
    }

    /** The members, or the seeds while none are known. */
    public List<String> members() {
        return topology().addresses().isEmpty() ? seeds : topology().addresses();
    }

    /** Whether the map has members, and that node is not among them. */
    public boolean hasLeft(String address) {
        return size() > 0 && !topology().hasMember(address);
    }

    /** A committed epoch that a node has just given as current. */
    public void sawEpoch(long current, long now) {
        if (current > epoch) epoch = current;
        epochSeenNanos = now;
    }

    /**
     * Keeps the newest map, and says whether this one was news.
     *
     * @param current false for the last map of a node that is cut off
     */
    boolean sawMap(Reply.ClusterMap map, boolean current, long askedNanos, long now) {
        Reply.ClusterMap known = topology == null ? null : topology.map();
        if (known != null && known.cluster() != map.cluster()) return false;
        epoch = Math.max(epoch, map.epoch());
        if (current) epochSeenNanos = now;
        if (current && !confirmedSince(askedNanos)) confirmedNanos = askedNanos;
        if (known != null && !supersedes(map, known)) return false;
        Topology next = new Topology(map, job());
        topology = next;
        contacts = Stream.concat(seeds.stream(), next.addresses().stream())
                .distinct()
                .toList();
        return true;
    }

    private static boolean supersedes(Reply.ClusterMap map, Reply.ClusterMap known) {
        if (map.generation() != known.generation()) return map.generation() > known.generation();
        if (map.catalog().version() != known.catalog().version())
            return map.catalog().version() > known.catalog().version();
        if (map.jobs().revision() != known.jobs().revision())
            return map.jobs().revision() > known.jobs().revision();
        if (!map.withheld().equals(known.withheld())) return true;
        return map.epoch() >= known.epoch()
                && !(map.nodes().equals(known.nodes()) && map.owners().equals(known.owners()));
    }
}
