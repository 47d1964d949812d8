package io.tidetable.core.controller.input;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.kind.StreamKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Finds the members that take far more than their share of the input. Producers choose their nodes by chance, each epoch waits for
 * the member with most to route, and {@code epoch-size} keeps that member from catching up. Such a member sends some of its producers
 * away, and they choose again. See journal/work-by-speed.md.
 */
public final class StreamSpread {
    /** It judges once in so many busy epochs in a row. */
    private static final int EPOCHS = 8;

    /** A member is relieved if it has this many times its share. */
    private static final double CROWDED = 1.5;

    /** It keeps so many times its share, so a stream that it loses is very likely to find a member with less. */
    private static final double KEPT = 1.15;

    private final Map<Peer, Map<StreamId, Long>> bytes = new LinkedHashMap<>();
    private int epochs;

    /** Call for an epoch that was too short for the spread to matter. */
    public void clear() {
        bytes.clear();
        epochs = 0;
    }

    /**
     * Call for each other committed epoch.
     *
     * @param offered the bytes of each stream that each member offered to it
     * @param capacity how much a member can take, in any unit
     * @return the streams that each member should give up now
     */
    public Map<Peer, List<StreamId>> committed(
            Map<Peer, Map<StreamId, Long>> offered, ToDoubleFunction<Peer> capacity) {
        bytes.keySet().retainAll(offered.keySet());
        offered.forEach((member, streams) -> {
            Map<StreamId, Long> own = bytes.computeIfAbsent(member, _ -> new LinkedHashMap<>());
            streams.forEach((stream, size) -> own.merge(stream, size, Long::sum));
        });
        if (++epochs < EPOCHS) return Map.of();
        double perCapacity =
                bytes.values().stream().mapToDouble(StreamSpread::sum).sum()
                        / bytes.keySet().stream().mapToDouble(capacity).sum();
        Map<Peer, List<StreamId>> surplus = new LinkedHashMap<>();
        bytes.forEach((member, own) -> surplus.put(member, surplus(own, perCapacity * capacity.applyAsDouble(member))));
        surplus.values().removeIf(List::isEmpty);
        clear();
        return surplus;
    }

    private static List<StreamId> surplus(Map<StreamId, Long> own, double share) {
        long left = sum(own);
        List<StreamId> streams = new ArrayList<>();
        if (left <= CROWDED * share) return streams;
        for (Map.Entry<StreamId, Long> stream : own.entrySet()) {
            // The nodes' own readers of Kafka and of feeds stay where they were dealt.
            if (stream.getKey().kind() != StreamKind.ORDINARY || left - stream.getValue() < KEPT * share) continue;
            // One that is most of this member's input would only crowd the next member.
            if (stream.getValue() > left / 2 || stream.getValue() == 0) continue;
            left -= stream.getValue();
            streams.add(stream.getKey());
        }
        return streams;
    }

    private static long sum(Map<StreamId, Long> streams) {
        return streams.values().stream().mapToLong(Long::longValue).sum();
    }
}
