package io.tidetable.client.internal.net;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One try that nothing depends on, so its lateness is held against no node.
 *
 * @param then gets the reply, or null if there will be none
 */
public record SideRequest(LongFunction<Request> asks, Consumer<@Nullable Reply> then, long deadlineNanos)
        implements Exchange {

    @Override
    public Request request(long id) {
        return asks.apply(id);
    }

    @Override
    public void onReply(Reply reply) {
        then.accept(reply);
    }

    @Override
    public void onLost(boolean written, String why) {
        then.accept(null);
    }

    @Override
    public boolean late(long waitedNanos) {
        return false;
    }

    @Override
    public boolean abandons(long now, boolean late) {
        return now - deadlineNanos >= 0;
    }
}
