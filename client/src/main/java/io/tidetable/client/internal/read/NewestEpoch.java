package io.tidetable.client.internal.read;

import io.tidetable.client.RefusedException;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Finds an epoch no older than any that has been read, without waiting for one and without a clock. Whoever served that
 * read is a member, so the highest answer of all members will do, provided that each confirms who the members are.
 */
public final class NewestEpoch {
    /** In a larger cluster, a packet to every node costs more than the wait that it saves. */
    private static final int MAX_NODES = 16;

    private static final Duration PATIENCE = Duration.ofNanos(Call.GRACE_NANOS);

    private NewestEpoch() {}

    /** Fails unless every member answers at once. */
    public static CompletableFuture<Long> poll(Dispatcher dispatcher) {
        return poll(dispatcher, MAX_NODES, PATIENCE, List.of());
    }

    /** The same, which also fails if that epoch may lack an acknowledged update of the table. */
    public static CompletableFuture<Long> pollIfSettled(Dispatcher dispatcher, int table) {
        return poll(dispatcher, Integer.MAX_VALUE, PATIENCE, List.of(table));
    }

    /** For a caller that needs every node anyway. */
    public static CompletableFuture<Long> pollPatiently(Dispatcher dispatcher) {
        return poll(dispatcher, Integer.MAX_VALUE, dispatcher.options().timeout(), List.of());
    }

    private static CompletableFuture<Long> poll(
            Dispatcher dispatcher, int mostNodes, Duration patience, List<Integer> settledTables) {
        Topology topology = dispatcher.view().topology();
        List<String> nodes = topology.addresses();
        if (nodes.isEmpty() || nodes.size() > mostNodes)
            return CompletableFuture.failedFuture(
                    new RefusedException(Refusal.UNAVAILABLE, "cannot poll " + nodes.size() + " nodes"));
        LongFunction<Request> request =
                id -> new Request.GetEpoch(id, topology.map().generation(), nodes.size(), settledTables);
        CompletableFuture<Long> newest = CompletableFuture.completedFuture(0L);
        for (String node : nodes) {
            var call = new NodeCall<>(dispatcher, Reply.AtEpoch.class, request).onceTo(node);
            newest = newest.thenCombine(
                    dispatcher.submit(call, patience, false), (epoch, reply) -> Math.max(epoch, reply.epoch()));
        }
        return newest.whenComplete((epoch, failure) -> {
            if (failure != null) dispatcher.loop().execute(() -> dispatcher.doubtMap(System.nanoTime()));
        });
    }
}
