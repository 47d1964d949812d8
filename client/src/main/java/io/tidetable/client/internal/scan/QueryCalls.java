package io.tidetable.client.internal.scan;

import io.tidetable.client.RefusedException;
import io.tidetable.client.internal.net.Deadline;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Makes the calls of one query or one snapshot.
 *
 * @param deadline of the next call. A query's calls share one, and each call of a snapshot has its own.
 * @param needsLease as in {@link Request.Query}
 */
public record QueryCalls(Dispatcher dispatcher, Supplier<Deadline> deadline, boolean needsLease) {
    static QueryCalls ofSnapshot(Dispatcher dispatcher) {
        return new QueryCalls(
                dispatcher, () -> Deadline.after(dispatcher.options().timeout()), false);
    }

    Topology topology() {
        return dispatcher.view().topology();
    }

    Duration timeLeft() {
        return deadline.get().left();
    }

    /** Blocks for a step that changes no rows, until the deadline at most. */
    <T> T await(Supplier<CompletableFuture<T>> step) {
        return dispatcher.await(
                () -> deadline.get()
                        .limit(
                                step.get(),
                                dispatcher,
                                "a node has not answered in time, or the next epoch is late; see the status, or allow more time"));
    }

    /** Blocks for {@link MapCall#current}. */
    void fetchMap(long epoch) {
        dispatcher.await(() -> dispatcher.submit(MapCall.current(dispatcher, epoch), timeLeft(), false));
    }

    /** A busy node's refusal goes straight to the caller, except that the page of an export is tried again. */
    <T extends Reply> CompletableFuture<T> ask(
            String node, Class<T> answer, int limit, LongFunction<Request.Query> query) {
        var call = new NodeCall<>(dispatcher, answer, id -> query.apply(id).needingLease(needsLease)) {
            // A node that has left the cluster will never answer.
            @Override
            public String route(long now) {
                if (!topology().addresses().contains(node))
                    throw new RefusedException(
                            Refusal.EPOCH_GONE, node + " has left the cluster, with the epochs that it kept");
                return node;
            }

            @Override
            public boolean retries(Refusal reason) {
                return (limit == Request.Query.UNLIMITED || reason != Refusal.BUSY) && super.retries(reason);
            }
        };
        return dispatcher.submit(call.onlyTo(node).taking(dispatcher.options().timeout()), timeLeft(), false);
    }
}
