package io.tidetable.simulator.check;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * P6: a batch that arrives behind a gap counts only from the next tick after the gap has closed. It is behind a gap for as long as
 * an earlier offset of its stream is neither committed nor in a batch that the same node has yet to answer.
 */
final class Gaps {
    private record Arrival(String stream, long nanos) {}

    private static final class Batch {
        final Incarnation taker;
        final Request.Produce request;
        final long arrivedAt;
        long countsFrom = Write.NEVER;

        Batch(Incarnation taker, Request.Produce request, long arrivedAt) {
            this.taker = taker;
            this.request = request;
            this.arrivedAt = arrivedAt;
        }
    }

    private final World world;
    private final Epochs epochs;
    private final Map<StreamId, List<Batch>> unanswered = new HashMap<>();
    private final Map<Arrival, List<Batch>> accepted = new HashMap<>();

    Gaps(World world, Epochs epochs) {
        this.world = world;
        this.epochs = epochs;
    }

    void arrived(Server server, Request.Produce request) {
        List<Batch> held = unanswered.computeIfAbsent(streamOf(request), _ -> new ArrayList<>());
        held.removeIf(batch -> !batch.taker.alive());
        held.add(new Batch(Objects.requireNonNull(server.incarnation()), request, world.now()));
        held.sort(Comparator.comparingLong(batch -> batch.request.from()));
        close(streamOf(request), held);
    }

    @SuppressWarnings("ReferenceEquality")
    void answered(Request.Produce request, Reply reply) {
        List<Batch> held = unanswered.getOrDefault(streamOf(request), new ArrayList<>());
        close(streamOf(request), held);
        if (reply instanceof Reply.Committed || reply instanceof Reply.Uncompared)
            for (Batch batch : held)
                if (batch.request == request)
                    accepted.computeIfAbsent(new Arrival(request.stream(), batch.arrivedAt), _ -> new ArrayList<>())
                            .add(batch);
        held.removeIf(batch -> batch.request == request);
    }

    /** For an acknowledged event. It never counts later than from its acknowledgement. */
    long countsFrom(Write.Event event) {
        long from = accepted.getOrDefault(new Arrival(event.place.stream(), event.arrivedAt), List.of()).stream()
                .filter(batch -> batch.request.to() > event.place.offset())
                .mapToLong(batch -> batch.countsFrom)
                .min()
                .orElse(event.arrivedAt);
        return Math.min(from, event.acknowledgedAt);
    }

    /** @param held in the order of their first offsets */
    private void close(StreamId stream, List<Batch> held) {
        long committed = epochs.state().stream(stream).next();
        long nextTickBy = world.now() + world.setup.intervalNanos();
        Map<Incarnation, Long> unbrokenTo = new HashMap<>();
        for (Batch batch : held) {
            long end = unbrokenTo.getOrDefault(batch.taker, committed);
            if (batch.request.from() > end) continue;
            unbrokenTo.put(batch.taker, Math.max(end, batch.request.to()));
            batch.countsFrom = Math.min(batch.countsFrom, batch.arrivedAt == world.now() ? world.now() : nextTickBy);
        }
    }

    private static StreamId streamOf(Request.Produce request) {
        return new StreamId(request.source(), request.stream());
    }
}
