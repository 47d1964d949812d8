package io.tidetable.core;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Spread;
import io.tidetable.core.message.ToController;
import java.util.function.Supplier;

/** Keeps this node in touch with the controller, and with the members that it may suddenly need. */
final class HeartbeatRole implements Role {

    private final Context context;
    private final Spread spread;
    private final Supplier<ToController.Heartbeat> heartbeats;
    private long beats;
    private long sentNanos;
    private long greetedTakeover;

    HeartbeatRole(Context context, Spread spread, Supplier<ToController.Heartbeat> heartbeats) {
        this.context = context;
        this.spread = spread;
        this.heartbeats = heartbeats;
        sentNanos = context.now() - longestGapNanos();
        context.host().after(Roles.BEAT.toNanos(), this::fillGap);
    }

    /** This role comes last, so readers are served by the new state before the controller is told so. */
    @Override
    public void reconcile() {
        spread.confirm();
        // A new controller gives no partition a new owner until it has heard from every member.
        if (greetedTakeover == context.state().takeovers()) return;
        greetedTakeover = context.state().takeovers();
        context.tellController(next());
    }

    @Override
    public void beat() {
        beats++;
        if (!sparing()) context.tellController(next());
        prepareOneLink();
    }

    /** Call beside a message to the controller, so that a heartbeat can share its packet. */
    void accompany() {
        if (sparing()) context.tellController(new ToController.Alongside(next()));
    }

    private long longestGapNanos() {
        return context.tuning().heartbeatGapNanos(context.state().members().size());
    }

    private void fillGap() {
        long longestGapNanos = longestGapNanos();
        if (sparing() && context.now() - sentNanos >= longestGapNanos) context.tellController(next());
        long leftNanos = sentNanos + longestGapNanos - context.now();
        context.host().after(leftNanos > 0 ? leftNanos : longestGapNanos, this::fillGap);
    }

    private ToController.Heartbeat next() {
        sentNanos = context.now();
        return heartbeats.get();
    }

    /** Any member may become the controller, a follower, a relay or a hot row's owner, and then has no time for everybody's handshakes. */
    private void prepareOneLink() {
        var members = context.state().members();
        members.stream()
                .skip(Math.floorMod(context.self().incarnation() + beats, Math.max(1, members.size())))
                .findFirst()
                .ifPresent(member -> context.ports().links().prepare(member.peer()));
    }

    /**
     * Heartbeats and their leases would be most of a large cluster's controller's packets, so there they go with an epoch's
     * messages, and alone only to fill a gap. Not the voters', on which every lease rests.
     */
    private boolean sparing() {
        return longestGapNanos() > Roles.BEAT.toNanos()
                && !context.ports()
                        .controlLog()
                        .voters()
                        .contains(context.self().name());
    }
}
