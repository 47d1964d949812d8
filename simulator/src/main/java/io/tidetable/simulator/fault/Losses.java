package io.tidetable.simulator.fault;

import io.tidetable.simulator.check.Settled;
import io.tidetable.simulator.client.Operator;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Status;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps count of the disks that are lost, old or damaged. Within the promise there are two at most, and one counts until
 * the controller has noticed, and status then shows no partition recovering or short of copies.
 */
final class Losses {
    private static final int PROMISED = 2;

    private final Operator operator;
    private final boolean beyondPromise;
    private final Set<Server> harmed = new LinkedHashSet<>();
    private final Set<Server> gone = new LinkedHashSet<>();
    private final Set<Server> unnoticed = new HashSet<>();
    private long harms;
    private boolean founded;

    Losses(World world, Operator operator, boolean beyondPromise) {

        this.operator = operator;
        this.beyondPromise = beyondPromise;
        world.timeline.every(400 * Timeline.MILLI, this::review);
    }

    /** @return whether the victim's disk may be harmed now */
    boolean claim(Server victim) {
        if (!founded || gone.contains(victim) || harmed.contains(victim)) return false;
        if (harmed.size() >= PROMISED && !beyondPromise) return false;
        harmed.add(victim);
        harms++;
        return true;
    }

    /** A scrub takes about as long as a run's faults last, so damage to a running node's files counts until they end. */
    boolean claimForGood(Server victim) {
        return claim(victim) && unnoticed.add(victim);
    }

    /** The operator will retire it. */
    void giveUp(Server victim) {
        gone.add(victim);
    }

    boolean allNoticed() {
        return unnoticed.isEmpty();
    }

    Set<Server> gone() {
        return gone;
    }

    void revive(Server server) {
        if (!gone.contains(server)) server.start();
    }

    private void review() {
        if (founded && unnoticed.containsAll(harmed)) return;
        long harmsWhenAsked = harms;
        List<Server> back = harmed.stream()
                .filter(server -> server.ready() && !unnoticed.contains(server) && !gone.contains(server))
                .toList();
        operator.status(status -> {
            if (harms != harmsWhenAsked || !Settled.whole(status)) return;
            founded = true;
            harmed.removeIf(server -> back.contains(server) || (gone.contains(server) && holdsNothing(status, server)));
        });
    }

    private static boolean holdsNothing(Status status, Server server) {
        return !server.running()
                && status.nodes().stream()
                        .noneMatch(node -> node.id().equals(server.name) && node.owned() + node.inherited() > 0);
    }
}
