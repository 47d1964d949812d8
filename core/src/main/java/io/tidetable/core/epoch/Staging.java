package io.tidetable.core.epoch;

import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Blocks that have arrived in this generation, and wait for their epoch. */
final class Staging {
    private record ShuffleId(long epoch, int round, Peer sender) {}

    private final Map<ToRunner.AttemptId, ToRunner.Block> blocks = new HashMap<>();
    private final Map<ShuffleId, byte[]> shuffles = new HashMap<>();

    void add(Peer reader, ToRunner.Block block) {
        blocks.put(new ToRunner.AttemptId(reader.incarnation(), block.attempt()), block);
    }

    void add(Peer sender, ToRunner.Shuffle shuffle) {
        shuffles.put(new ShuffleId(shuffle.epoch(), shuffle.round(), sender), shuffle.records());
    }

    /** R2: the first round's input, unless an admitted block is still to come. */
    Optional<List<byte[]>> takeAdmitted(List<ToRunner.AttemptId> manifest) {
        return takeAll(blocks, manifest)
                .map(taken -> taken.stream().map(ToRunner.Block::records).toList());
    }

    Optional<List<byte[]>> takeShuffled(long epoch, int round, List<Peer> senders) {
        // This is asked after every arrival, so listing the senders each time would cost their number squared.
        if (shuffles.size() < senders.size()) return Optional.empty();
        return takeAll(
                shuffles,
                senders.stream()
                        .map(sender -> new ShuffleId(epoch, round, sender))
                        .toList());
    }

    private static <K, V> Optional<List<V>> takeAll(Map<K, V> staged, List<K> keys) {
        return staged.keySet().containsAll(keys)
                ? Optional.of(keys.stream().map(staged::remove).toList())
                : Optional.empty();
    }

    /** R1: drops the attempts that can no longer continue their streams. */
    void dropOvertaken(ClusterState state) {
        blocks.values()
                .removeIf(block -> block.from() < state.stream(block.stream()).next());
    }

    void clear() {
        blocks.clear();
        shuffles.clear();
    }
}
