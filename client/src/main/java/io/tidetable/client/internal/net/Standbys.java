package io.tidetable.client.internal.net;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where each partition's standby is. A client that reads asks after each new map. The old answer stays in use meanwhile,
 * since a standby that has taken over answers too. Event loop only.
 */
public final class Standbys {

    private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Dispatcher dispatcher;
    private Reply.Standbys known = new Reply.Standbys(0, -1, List.of(), List.of());
    private int turn = ThreadLocalRandom.current().nextInt();
    private long askedNanos = System.nanoTime() - GAP_NANOS;

    Standbys(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    public @Nullable String of(int partition) {
        int place = partition < known.standbys().size() ? known.standbys().get(partition) : -1;
        return place < 0 ? null : known.addresses().get(place);
    }

    public void keepUpWith(Topology topology, long now) {
        if (known.routingVersion() >= topology.map().generation() || now - askedNanos < GAP_NANOS) return;
        askedNanos = now;
        String node = dispatcher.links().choose(dispatcher.view().members(), turn++, now);
        dispatcher.send(
                node,
                Links.TrafficClass.POINT,
                new SideRequest(Request.GetStandbys::new, this::take, now + GAP_NANOS * 4),
                now);
    }

    private void take(@Nullable Reply reply) {
        if (reply instanceof Reply.Standbys newer && newer.routingVersion() > known.routingVersion()) known = newer;
    }
}
