package io.tidetable.client.internal;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;

/**
 * Finds an epoch that holds everything acknowledged so far, also in a cluster that lags.
 *
 * <p>A sync does it even when no epoch runs. But it waits for all input that has arrived, acknowledged or not, and so
 * times out behind a backlog. Two more epochs are enough then. Acknowledged events are committed
 * already. An acknowledged update may have missed the epoch that is open now, but the next one applies it (R6).
 */
final class AcknowledgedEpoch {
    private AcknowledgedEpoch() {}

    /** Blocks. */
    static long find(Tidetable client, Dispatcher dispatcher) {
        try {
            return client.session().sync();
        } catch (RefusedException e) {
            if (e.reason() != Refusal.UNAVAILABLE) throw e;
        }
        try {
            dispatcher.await(client::refresh);
            long newest = dispatcher.await(() -> NewestEpoch.pollPatiently(dispatcher));
            // Commits are counted one by one, since aborted epochs use up numbers too.
            return committedAfter(dispatcher, committedAfter(dispatcher, newest));
        } catch (RefusedException e) {
            if (!Call.passes(e.reason())) throw e;
        }
        // The backlog may have ended meanwhile, and an idle cluster commits nothing.
        return client.session().sync();
    }

    private static long committedAfter(Dispatcher dispatcher, long epoch) {
        Duration wait = Duration.ofNanos(4 * dispatcher.view().topology().intervalNanos());
        var call = new NodeCall<>(
                dispatcher, Reply.AtEpoch.class, id -> new Request.AwaitEpoch(id, epoch + 1, (int) wait.toMillis()));
        return dispatcher.await(() -> dispatcher.submit(call.taking(wait))).epoch();
    }
}
