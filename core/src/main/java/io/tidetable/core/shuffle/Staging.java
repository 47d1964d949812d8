package io.tidetable.core.shuffle;

import io.tidetable.core.message.Parcel;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Blocks that have arrived in this routing version, and wait for their round. Read tasks' large ones are in {@link LargeBlocks}. */
public final class Staging {
    /** Names the blocks that one task made, or that one relay passed on. */
    sealed interface Key {}

    record OfAttempt(ToExecutor.AttemptId id) implements Key {}

    record OfRound(long sender, long epoch, int round) implements Key {}

    /** @param origin null in later rounds */
    private record Staged<T>(ToExecutor.@Nullable Origin origin, T content) {}

    private final Map<Key, Staged<byte[]>> direct = new HashMap<>();
    private final Map<Key, Staged<Parcel>> toRelay = new HashMap<>();
    private final Map<Key, Staged<Parcel>> relayed = new HashMap<>();

    /** The newest from each relay, by its incarnation. */
    private final Map<Long, ToExecutor.RelayedEarly> relayedEarly = new HashMap<>();
    /** The sizes of all blocks that have come or are held for the later rounds, by epoch and round. */
    private final Map<Round, Long> shuffled = new HashMap<>();

    /** The sizes of the blocks that each sender holds for this node. */
    private final Map<Round, Map<Peer, List<Integer>>> offers = new HashMap<>();

    private record Round(long epoch, int round) {}

    long bytes(long epoch, int round) {
        return shuffled.getOrDefault(new Round(epoch, round), 0L);
    }

    Map<Peer, List<Integer>> takeOffers(long epoch, int round) {
        return Objects.requireNonNullElse(offers.remove(new Round(epoch, round)), Map.of());
    }

    /** The most that has come for one of that epoch's rounds. The first round's blocks are bounded by their senders. */
    public long peakBytes(long epoch) {
        long most = 0;
        for (Map.Entry<Round, Long> round : shuffled.entrySet())
            if (round.getKey().epoch == epoch) most = Math.max(most, round.getValue());
        return most;
    }

    private void count(Peer sender, ToExecutor.Records message) {
        switch (message) {
            case ToExecutor.Blocks _, ToExecutor.Withdrawal _, ToExecutor.RelayedEarly _ -> {}
            case ToExecutor.Shuffle(long epoch, int round, byte[] records, List<Integer> held) -> {
                count(
                        epoch,
                        round,
                        records.length
                                + held.stream().mapToLong(Integer::longValue).sum());
                if (!held.isEmpty())
                    offers.computeIfAbsent(new Round(epoch, round), _ -> new LinkedHashMap<>())
                            .put(sender, held);
            }
            case ToExecutor.Shuffles(long epoch, int round, Parcel parcel) -> count(epoch, round, parcel.bytes());
            case ToExecutor.Relayed(long epoch, int round, Parcel parcel) -> count(epoch, round, parcel.bytes());
        }
    }

    void count(long epoch, int round, long bytes) {
        shuffled.merge(new Round(epoch, round), bytes, Long::sum);
    }

    public void add(Peer sender, ToExecutor.Records message) {
        count(sender, message);
        long from = sender.incarnation();
        switch (message) {
            case ToExecutor.Blocks blocks -> {
                for (ToExecutor.TaskParcel sent : blocks.parcels())
                    toRelay.put(key(from, sent.origin()), new Staged<>(sent.origin(), sent.parcel()));
            }
            case ToExecutor.RelayedEarly early -> relayedEarly.put(from, early);
            case ToExecutor.Withdrawal(List<Long> attempts) ->
                attempts.forEach(attempt -> toRelay.remove(new OfAttempt(new ToExecutor.AttemptId(from, attempt))));
            case ToExecutor.Shuffle(long epoch, int round, byte[] records, List<Integer> _) ->
                direct.put(new OfRound(from, epoch, round), new Staged<>(null, records));
            case ToExecutor.Shuffles(long epoch, int round, Parcel parcel) ->
                toRelay.put(new OfRound(from, epoch, round), new Staged<>(null, parcel));
            case ToExecutor.Relayed(long epoch, int round, Parcel parcel) ->
                relayed.put(new OfRound(from, epoch, round), new Staged<>(null, parcel));
        }
    }

    byte @Nullable [] takeDirect(Key key) {
        return take(direct, key);
    }

    @Nullable
    Parcel toRelay(Key key) {
        Staged<Parcel> staged = toRelay.get(key);
        return staged == null ? null : staged.content;
    }

    Optional<ToExecutor.RelayedEarly> takeRelayedEarly(long relay, long tick) {
        return Optional.ofNullable(relayedEarly.remove(relay)).filter(early -> early.tick() == tick);
    }

    @Nullable
    Parcel takeToRelay(Key key) {
        return take(toRelay, key);
    }

    @Nullable
    Parcel takeRelayed(Key key) {
        return take(relayed, key);
    }

    /** R1: drops the attempts that can no longer continue their streams. */
    public void dropOvertaken(ClusterState state) {
        shuffled.keySet().removeIf(round -> round.epoch <= state.committed());
        toRelay.values().removeIf(staged -> overtaken(staged.origin, state));
    }

    public void clear() {
        shuffled.clear();
        offers.clear();
        direct.clear();
        toRelay.clear();
        relayed.clear();
        relayedEarly.clear();
    }

    static boolean overtaken(ToExecutor.@Nullable Origin origin, ClusterState state) {
        return origin != null && origin.from() < state.stream(origin.stream()).next();
    }

    private static Key key(long reader, ToExecutor.Origin origin) {
        return new OfAttempt(new ToExecutor.AttemptId(reader, origin.attempt()));
    }

    private static <T> @Nullable T take(Map<Key, Staged<T>> from, Key key) {
        Staged<T> staged = from.remove(key);
        return staged == null ? null : staged.content;
    }
}
