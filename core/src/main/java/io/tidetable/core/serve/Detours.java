package io.tidetable.core.serve;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToDetour;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.read.View;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.frame.RemoteClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Passes updates to their owners for clients that cannot reach those. The owner judges such an update as any other, by its
 * request id and account, so a client may try both ways. A try's time limit is on this node's clock, and is put on the owner's.
 */
final class Detours {
    private static final int MAX_UNDER_WAY = 20_000;

    /** A client has long tried again by then. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private record UnderWay(long id, Caller caller, Peer owner, long sinceNanos) {}

    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final BiConsumer<Request, Caller> router;
    private final Map<Long, UnderWay> underWay = new LinkedHashMap<>();
    private final Map<Peer, RemoteClock> clocks = new HashMap<>();
    private long tickets;
    private boolean sweepSet;

    /** @param router takes the updates that other nodes pass to this one */
    Detours(Context context, Lease lease, BiConsumer<Request, Caller> router) {
        this.context = context;
        this.lease = lease;
        this.router = router;
        state = context.state();
    }

    /** The owner checks the rest. Any thread. */
    static String tableOf(Request.Update update, View view) {
        RequestChecks.require(
                update.body().length <= Limits.UPDATE_BYTES,
                "an update takes at most " + Limits.UPDATE_BYTES + " bytes");
        int table = new RowUpdateReader().open(update.body()).table();
        RequestChecks.table(table, view);
        return view.catalog().tables().get(table).name();
    }

    void pass(Request.Detour detour, boolean mayRead, Caller caller) {
        ReplicaSet replicaSet = state.placement(detour.partition()).assigned();
        if (!lease.held()) {
            refuse(detour, caller, Refusal.UNAVAILABLE, "this node is cut off from the control majority");
        } else if (replicaSet.term() == 0 || !reaches(replicaSet.owner())) {
            refuse(detour, caller, Refusal.UNAVAILABLE, "this node cannot reach the row's owner either");
        } else if (underWay.size() >= MAX_UNDER_WAY) {
            refuse(detour, caller, Refusal.BUSY, "this node is passing on too many updates");
        } else {
            Peer owner = replicaSet.owner();
            underWay.put(++tickets, new UnderWay(detour.id(), caller, owner, context.now()));
            var passed = new ToDetour.Passed(tickets, caller.account(), mayRead, onClockOf(owner, detour.update()));
            context.send(owner, TrafficClass.PROMPT, passed);
            sweepSoon();
        }
    }

    /** This also bounds what waits in the link. */
    private boolean reaches(Peer owner) {
        return state.isMember(owner)
                && !context.ports().links().gone(owner)
                && context.ports().links().stalledNanos(owner)
                        < context.tuning().roundNanos();
    }

    private static void refuse(Request.Detour detour, Caller caller, Refusal reason, String why) {
        caller.reply(new Reply.Refused(detour.id(), reason, why));
    }

    /** While the owner's clock is unknown, the try is too late for sure. The owner then answers with a reading. */
    private Request.Update onClockOf(Peer owner, Request.Update update) {
        if (!update.timed()) return update;
        RemoteClock clock = clocks.get(owner);
        return update.before(clock == null ? Long.MIN_VALUE : clock.surelyAt(update.beforeNanos()));
    }

    void receive(Peer from, ToDetour message) {
        switch (message) {
            case ToDetour.Passed passed -> router.accept(passed.update(), new Afar(context, from, passed));
            case ToDetour.Answered(long ticket, Reply reply) -> {
                if (reply instanceof Reply.Clock reading)
                    clocks.computeIfAbsent(from, _ -> new RemoteClock()).heard(reading.nanos(), context.now());
                UnderWay update = underWay.remove(ticket);
                if (update == null) return;
                update.caller.reply(reply instanceof Reply.Clock ? new Reply.Clock(update.id, context.now()) : reply);
            }
        }
    }

    private void sweepSoon() {
        if (sweepSet) return;
        sweepSet = true;
        context.host().after(context.tuning().roundNanos(), this::sweep);
    }

    private void sweep() {
        sweepSet = false;
        clocks.keySet().removeIf(peer -> !state.isMember(peer));
        underWay.values().removeIf(update -> {
            boolean lost = !state.isMember(update.owner) || context.now() - update.sinceNanos > PATIENCE.toNanos();
            if (lost) update.caller.reply(new Reply.Unknown(update.id, update.owner.name() + " did not answer"));
            return lost;
        });
        if (!underWay.isEmpty()) sweepSoon();
    }

    /** A client at another node, which has checked its rights. */
    private record Afar(Context context, Peer node, ToDetour.Passed passed) implements Caller {
        @Override
        public void reply(Reply reply) {
            context.host()
                    .execute(() ->
                            context.send(node, TrafficClass.PROMPT, new ToDetour.Answered(passed.ticket(), reply)));
        }

        @Override
        public String account() {
            return passed.account();
        }

        @Override
        public boolean mayRead(String table) {
            return passed.mayRead();
        }

        @Override
        public boolean isAdmin() {
            return false;
        }
    }
}
