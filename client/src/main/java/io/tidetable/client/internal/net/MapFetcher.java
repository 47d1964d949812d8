package io.tidetable.client.internal.net;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Asks for the cluster's map, at a limited rate and of a different node each time. It never waits for an earlier
 * answer, so a paused node holds nothing up. Event loop only.
 */
final class MapFetcher {
    private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Dispatcher dispatcher;
    private int turn = ThreadLocalRandom.current().nextInt();
    private long askedNanos = System.nanoTime() - GAP_NANOS;

    MapFetcher(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    boolean rested(long now) {
        return now - askedNanos > REST_NANOS;
    }

    void want(long now) {
        if (now - askedNanos < GAP_NANOS) return;
        askedNanos = now;
        JobRoute route = dispatcher.view().route();
        if (route != null) route.doubted().run();
        String address = dispatcher.links().choose(dispatcher.view().contacts(), turn++, now);
        dispatcher.send(address, Links.TrafficClass.POINT, new Ask(address, now), now);
    }

    private final class Ask implements Exchange {
        private final String address;
        private final long sentNanos;

        Ask(String address, long sentNanos) {
            this.address = address;
            this.sentNanos = sentNanos;
        }

        @Override
        public Request request(long id) {
            return new Request.GetMap(id);
        }

        @Override
        public void onReply(Reply reply) {
            if (reply instanceof Reply.ClusterMap) dispatcher.onMap(address, reply, sentNanos);
            else dispatcher.links().suspect(address, System.nanoTime());
        }

        @Override
        public void onLost(boolean written, String why) {
            dispatcher.links().suspect(address, System.nanoTime());
        }

        /** A late map is no reason to ask for another: whoever still needs one says so. */
        @Override
        public boolean late(long waitedNanos) {
            return false;
        }

        @Override
        public boolean abandons(long now, boolean late) {
            return now - sentNanos > PATIENCE_NANOS;
        }
    }
}
