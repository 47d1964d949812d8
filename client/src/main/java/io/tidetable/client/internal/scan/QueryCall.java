package io.tidetable.client.internal.scan;

import io.tidetable.client.RefusedException;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** A query to one node. A busy node's refusal goes straight to the caller, except that the page of an export is tried again. */
final class QueryCall<T extends Reply> extends NodeCall<T> {
    private final boolean waitsForRoom;

    private QueryCall(Dispatcher dispatcher, Class<T> answer, LongFunction<Request> query, int limit) {
        super(dispatcher, answer, query);
        waitsForRoom = limit == Request.Query.UNLIMITED;
    }

    static <T extends Reply> CompletableFuture<T> ask(
            Dispatcher dispatcher, String node, Class<T> answer, int limit, LongFunction<Request> query) {
        return dispatcher.submit(new QueryCall<>(dispatcher, answer, query, limit)
                .onlyTo(node)
                .taking(dispatcher.options().timeout()));
    }

    /** A node that has left the cluster will never answer. */
    @Override
    public String route(long now) {
        String node = super.route(now);
        if (!dispatcher.view().topology().addresses().contains(node))
            throw new RefusedException(
                    Refusal.EPOCH_GONE, node + " has left the cluster, with the epochs that it kept");
        return node;
    }

    @Override
    public boolean retries(Refusal reason) {
        return (waitsForRoom || reason != Refusal.BUSY) && super.retries(reason);
    }
}
