package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.erasure.KeyHolder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of {@link ClusterState} that says how far the removal of old history has got. A purge names an epoch and no key.
 * When it is over, no disk holds anything of that epoch or an earlier one, but for the rows that were live then.
 *
 * <pre>
 * wanted -> rebasing: each partition writes a base -> rebased: each node removes its older files -> over
 * </pre>
 *
 * One epoch is rebased at a time, so a steady stream of requests cannot keep the first from ending. Those that come
 * meanwhile share the next turn.
 */
public final class Purges {
    /** A node that has yet to remove its older files, and the epoch through which it last did. */
    record Behind(String node, long purged) {}

    record Image(
            long wanted,
            long rebasing,
            long rebased,
            List<Behind> behind,
            @Since(Format.V6) List<ErasureState> erasures) {}

    private final Map<String, Long> behind = new TreeMap<>();

    /** By number, the erasures that had to wait, until their last purge is over. */
    private final Map<Long, ErasureState> erasures = new TreeMap<>();

    private long wanted;
    private long rebasing;
    private long rebased;

    Purges() {}

    /** The newest epoch that has been asked for; 0 if none has. */
    public long wanted() {
        return wanted;
    }

    /** Bases cover this epoch in every partition, so no other record of it or of an earlier one is needed. */
    public long rebased() {
        return rebased;
    }

    /** The epoch through which the node's disk is purged. */
    public long purged(String node) {
        return behind.getOrDefault(node, rebased);
    }

    /** The nodes, up or down, that have yet to remove their files of that epoch. A retired one never will. */
    List<String> nodesBehind(long epoch, Nodes nodes) {
        return known(nodes).filter(node -> purged(node) < epoch).toList();
    }

    boolean awaitsBase(int partition, Partitions partitions) {
        return rebasing > rebased && lacksBase(partition, rebasing, partitions);
    }

    int partitionsBehind(long epoch, Partitions partitions) {
        return epoch <= rebased ? 0 : (int) lackingBases(epoch, partitions).count();
    }

    void want(long epoch) {
        wanted = Math.max(wanted, epoch);
    }

    public Optional<ErasureState> erasure(long number) {
        return Optional.ofNullable(erasures.get(number));
    }

    public Stream<ErasureState> pending() {
        return erasures.values().stream().filter(erasure -> !erasure.holders().isEmpty());
    }

    /** Request ids age by epochs, so an idle cluster must run some while an erasure waits for ids. */
    public boolean awaitsRequestIds() {
        return pending()
                .flatMap(erasure -> erasure.holders().stream())
                .anyMatch(KeyHolder.RequestIds.class::isInstance);
    }

    void record(ErasureState erasure, long wholeEpoch) {
        erasures.put(erasure.number(), erasure);
        if (erasure.epoch() > wanted) want(wholeEpoch);
    }

    void nodePurged(Decision.Purged done, Nodes nodes) {
        if (done.epoch() >= rebased) behind.remove(done.node());
        else behind.computeIfPresent(done.node(), (_, before) -> Math.max(before, done.epoch()));
        long everywhere = known(nodes).mapToLong(this::purged).min().orElse(0);
        erasures.values().removeIf(erasure -> erasure.holders().isEmpty() && erasure.epoch() <= everywhere);
    }

    /** Call after each record. */
    void advance(Partitions partitions, Nodes nodes) {
        while (rebased < wanted) {
            if (rebasing == rebased) rebasing = wanted;
            if (lackingBases(rebasing, partitions).findAny().isPresent()) return;
            known(nodes).forEach(node -> behind.putIfAbsent(node, rebased));
            rebased = rebasing;
        }
    }

    private static IntStream lackingBases(long epoch, Partitions partitions) {
        return IntStream.range(0, partitions.heads.length).filter(partition -> lacksBase(partition, epoch, partitions));
    }

    /** A base of an earlier epoch will do if nothing has changed the partition since. */
    private static boolean lacksBase(int partition, long epoch, Partitions partitions) {
        return partitions.checkpoints[partition].base() < Math.min(partitions.heads[partition], epoch);
    }

    private static Stream<String> known(Nodes nodes) {
        Stream<String> awaited = nodes.absent.keySet().stream().filter(node -> !nodes.retired.contains(node));
        return Stream.concat(nodes.members.keySet().stream(), awaited).sorted();
    }

    /** Always one element. A snapshot's new parts must be lists, so that an older snapshot reads as having none. */
    List<Image> image() {
        List<Behind> nodes = behind.entrySet().stream()
                .map(node -> new Behind(node.getKey(), node.getValue()))
                .toList();
        return List.of(new Image(wanted, rebasing, rebased, nodes, List.copyOf(erasures.values())));
    }

    void restore(List<Image> stored) {
        Image image = stored.isEmpty() ? new Image(0, 0, 0, List.of(), List.of()) : stored.getFirst();
        wanted = image.wanted;
        rebasing = image.rebasing;
        rebased = image.rebased;
        erasures.clear();
        image.erasures.forEach(erasure -> erasures.put(erasure.number(), erasure));
        behind.clear();
        image.behind.forEach(node -> behind.put(node.node, node.purged));
    }
}
