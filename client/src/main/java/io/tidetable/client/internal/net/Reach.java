package io.tidetable.client.internal.net;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owners that this client cannot reach, so that their updates can go through other nodes. An owner that fails an
 * update or is late with it is asked for its epoch, which needs no disk and no other node. Event loop only.
 */
final class Reach {
    /** An owner that no node can reach has lost its partitions by then. */
    private static final long UNANSWERED_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A doubt that no update has needed for so long says nothing of the present. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final class Doubt {
        final long sinceNanos;
        long askedNanos;
        boolean asking;
        boolean answered;

        Doubt(long now) {
            sinceNanos = now;
        }
    }

    private final Dispatcher dispatcher;
    private final Map<String, Doubt> doubts = new HashMap<>();

    Reach(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** A node's own client shares that node's network, whose faults the controller deals with. */
    void doubt(String owner, long now) {
        if (dispatcher.options().home() != null || doubts.containsKey(owner)) return;
        Doubt doubt = new Doubt(now);
        doubts.put(owner, doubt);
        ask(owner, doubt, now);
    }

    /** Whether the owner has been doubted, and has answered nothing for long since. */
    boolean lacks(String owner, long now) {
        Doubt doubt = doubts.isEmpty() ? null : doubts.get(owner);
        if (doubt == null) return false;
        // An answered doubt is kept for a moment, so that an owner that is only slow is not asked again at once.
        if (now - doubt.askedNanos > (doubt.answered ? Call.GRACE_NANOS : MEMORY_NANOS)) {
            doubts.remove(owner);
            return false;
        }
        if (doubt.answered) return false;
        if (!doubt.asking && now - doubt.askedNanos >= Call.GRACE_NANOS) ask(owner, doubt, now);
        return now - doubt.sinceNanos > UNANSWERED_NANOS;
    }

    private void ask(String owner, Doubt doubt, long now) {
        doubt.asking = true;
        doubt.askedNanos = now;
        var question = new SideRequest(Reach::question, reply -> heard(doubt, reply), now + UNANSWERED_NANOS);
        // Not at once, since a link may be going through its requests.
        dispatcher.loop().execute(() -> {
            if (!dispatcher.closed()) dispatcher.send(owner, Links.TrafficClass.POINT, question, now);
        });
    }

    /** A refusal is as good as an answer. */
    private static Request question(long id) {
        return new Request.GetEpoch(id, 0, 0, List.of());
    }

    private static void heard(Doubt doubt, @Nullable Reply reply) {
        doubt.asking = false;
        doubt.answered = reply != null;
    }

    /** The owner itself, or another node if the owner is out of reach. Each turn gives another. */
    String wayTo(String owner, int turn, long now) {
        if (!lacks(owner, now)) return owner;
        List<String> others = dispatcher.view().topology().addresses().stream()
                .filter(address -> !address.equals(owner))
                .toList();
        return others.isEmpty() ? owner : dispatcher.links().choose(others, turn, now);
    }
}
