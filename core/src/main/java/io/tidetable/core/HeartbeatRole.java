package io.tidetable.core;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToController;
import java.util.function.Supplier;

/** Keeps this node in touch with the controller, and with the members that it may suddenly need. */
final class HeartbeatRole implements Role {
    private static final int SMALL_CLUSTER = 10;

    private final Context context;
    private final Supplier<ToController.Heartbeat> heartbeats;
    private long beats;
    private long greetedTakeover;

    HeartbeatRole(Context context, Supplier<ToController.Heartbeat> heartbeats) {
        this.context = context;
        this.heartbeats = heartbeats;
    }

    /** A new controller gives no partition a new owner until it has heard from every member. */
    @Override
    public void reconcile() {
        if (greetedTakeover == context.state().takeovers()) return;
        greetedTakeover = context.state().takeovers();
        context.tellController(heartbeats.get());
    }

    @Override
    public void beat() {
        if (beats++ % beatsPerHeartbeat() == 0) context.tellController(heartbeats.get());
        prepareOneLink();
    }

    /** Any member may become the controller, an heir, a relay or a hot row's owner, and then has no time for everybody's handshakes. */
    private void prepareOneLink() {
        var members = context.state().members();
        members.stream()
                .skip(Math.floorMod(context.self().incarnation() + beats, Math.max(1, members.size())))
                .findFirst()
                .ifPresent(member -> context.ports().links().prepare(member.peer()));
    }

    /** Heartbeats and their leases are most of what a large cluster's controller handles. Every lease rests on the voters'. */
    private int beatsPerHeartbeat() {
        boolean voter =
                context.ports().controlLog().voters().contains(context.self().name());
        return voter || context.state().members().size() <= SMALL_CLUSTER
                ? 1
                : Math.clamp(context.tuning().suspectAfter().dividedBy(Roles.BEAT) / 3, 1, 3);
    }
}
