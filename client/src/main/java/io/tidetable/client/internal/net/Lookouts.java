package io.tidetable.client.internal.net;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a question open at two nodes, which answer with the map as soon as the cluster goes on without a member. A call that waits at a
 * silent node then moves at once. It takes two, since one of them may be the silent node. Event loop only.
 */
final class Lookouts {
    private static final int COUNT = 2;
    private static final int WAIT_MILLIS = 2000;

    /** So that nodes which are down or refuse are not asked in every sweep. */
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Dispatcher dispatcher;
    private final Set<String> posted = new HashSet<>();
    private int turn = ThreadLocalRandom.current().nextInt();
    private long failedNanos = System.nanoTime() - REST_NANOS;
    private boolean wanted;

    Lookouts(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    void want() {
        wanted = true;
    }

    /** Call after each look at the calls under way. */
    void post(long now) {
        if (!wanted) return;
        wanted = false;
        if (dispatcher.closed() || now - failedNanos < REST_NANOS) return;
        Topology topology = dispatcher.view().topology();
        List<String> members = topology.addresses();
        posted.removeIf(node -> !topology.hasMember(node));
        for (int tried = 0; posted.size() < COUNT && members.size() > 1 && tried < members.size(); tried++) {
            String node = dispatcher.links().choose(members, turn + tried, now);
            if (posted.add(node)) ask(node, topology, now);
        }
    }

    private void ask(String node, Topology topology, long now) {
        var question = new SideRequest(
                id -> new Request.AwaitMembers(
                        id,
                        topology.map().generation(),
                        Request.AwaitMembers.digest(topology.addresses()),
                        WAIT_MILLIS),
                reply -> take(node, reply, now),
                now + TimeUnit.MILLISECONDS.toNanos(WAIT_MILLIS) + Call.GRACE_NANOS);
        dispatcher.send(node, Links.TrafficClass.POINT, question, now);
    }

    private void take(String node, @Nullable Reply reply, long askedNanos) {
        posted.remove(node);
        if (reply instanceof Reply.ClusterMap) dispatcher.onMap(node, reply, askedNanos);
        else if (!(reply instanceof Reply.Done)) {
            turn++;
            failedNanos = System.nanoTime();
        }
    }
}
