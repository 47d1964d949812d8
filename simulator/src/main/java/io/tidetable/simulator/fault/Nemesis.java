package io.tidetable.simulator.fault;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.simulator.client.Clients;
import io.tidetable.simulator.client.Operator;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which faults strike, whom and when. A seed uses a few kinds only, so that they meet each other often. Most
 * faults lie in wait for one kind of message or decision and hit its sender or receiver, which aims them at every phase of the protocol.
 */
public final class Nemesis implements Watcher {
    private static final Set<String> DECEIVING = Set.of(
            "pause",
            "protocol thread held up",
            "isolate",
            "minority",
            "deaf",
            "no news from the controller",
            "congested lane",
            "slow links of the controller",
            "rejecting firewall",
            "false refusal of connections");

    private final World world;
    private final Dice dice;
    private final Losses losses;
    private final Fault drain;
    private final List<Fault> faults = new ArrayList<>();
    private final List<Class<?>> messageKinds = Stream.concat(leaves(Message.class), leaves(Decision.class))
            .distinct()
            .toList();
    private final Map<Class<?>, Fault> ambushes = new HashMap<>();
    private final Set<Runnable> active = new LinkedHashSet<>();
    private boolean healed;

    public Nemesis(World world, ClusterState state, Clients clients, Operator operator, boolean beyondPromise) {
        this.world = world;
        this.dice = world.dice;
        this.losses = new Losses(world, operator, beyondPromise);
        DiskFaults disks = new DiskFaults(world, losses);
        List<Fault> kinds = new ArrayList<>(new MachineFaults(world, losses).all());
        kinds.addAll(new NetworkFaults(world).all());
        kinds.addAll(new SickFaults(world, losses).all());
        kinds.addAll(disks.evident());
        drain = new Fault(
                "drain",
                (victim, _) -> Fault.toggle(on -> {
                    if (on && dice.chance(0.3)) operator.handOver(victim);
                    else operator.drain(victim, on);
                }));
        if (beyondPromise) {
            faults.addAll(Collections.nCopies(2, disks.beyondPromise()));
        } else {
            // Three old disks look just like a cluster that stopped earlier, so they stay within the promise.
            kinds.addAll(disks.subtle());
            kinds.addAll(new Upgrades(world, state, losses, operator).all());
            kinds.add(new Fault("removal of a drained node", (victim, _) -> {
                // A drain takes longer than a fault lasts, so it goes on until the healing.
                active.add(new Removal(world, state, operator, disks, victim).begin());
                return Fault.NOTHING_TO_UNDO;
            }));
            world.timeline.every(300 * MILLI, () -> {
                if (!healed) disks.backUp();
            });
        }
        faults.addAll(dice.shuffled(kinds).subList(0, dice.between(1, 8)));
        // The faults that leave a node running on old beliefs are the richest, so half of all seeds get one more of
        // them.
        if (dice.chance(0.5))
            faults.add(dice.pick(kinds.stream()
                    .filter(kind -> DECEIVING.contains(kind.name()))
                    .toList()));
        if (world.servers.stream().anyMatch(server -> server.handicaps.spillsAll)) faults.add(disks.ofSpillFile());
        clients.setLossRate(dice.pick(List.of(0.0, 0.02, 0.1)));
        world.network.setHiccupRate(dice.pick(List.of(0.0, 0.0, 0.005, 0.03, 0.1)));
        world.watch(this);
    }

    /** Spreads faults over that much time, in bursts, so that one often strikes during the recovery from another. */
    public void plan(long nanos) {
        // Drains keep partitions moving between nodes that are all alive, while the faults strike.
        for (long next = dice.chance(0.3) ? SECOND : nanos; next < nanos; next += dice.around(SECOND))
            world.timeline.after(next, () -> strike(drain, anyVictim()));
        long at = 0;
        for (int count = dice.chance(0.25) ? dice.between(10, 30) : dice.between(2, 10); count > 0; count--) {
            at = dice.chance(0.5) ? at + dice.spread(MILLI, 2 * SECOND) : dice.between(0, 1000) * (nanos / 1000);
            Fault fault = dice.pick(faults);
            world.timeline.after(at, () -> {
                if (dice.chance(0.4)) strike(fault, anyVictim());
                else ambush(fault);
            });
        }
    }

    @Override
    public void sent(Server from, Server to, Message message) {
        if (ambushes.isEmpty()) return;
        spring(message.getClass(), from, to);
        if (message instanceof ToMember.Decided decided)
            decided.proposal().decisions().forEach(decision -> spring(decision.getClass(), from, to));
    }

    private void spring(Class<?> kind, Server from, Server to) {
        Fault fault = ambushes.get(kind);
        if (fault == null || dice.chance(0.6)) return;
        ambushes.values().removeIf(fault::equals);
        world.trace.count("struck at " + kind.getSimpleName(), 1);
        Server victim = dice.chance(0.2) ? anyVictim() : dice.chance(0.5) ? from : to;
        world.timeline.after(dice.chance(0.5) ? 0 : dice.spread(10_000, 20 * MILLI), () -> strike(fault, victim));
    }

    /** Ends every fault. Machines lost for good stay so. */
    public void heal() {
        healed = true;
        world.network.setHiccupRate(0);
        world.trace.note("healing");
        losses.gone().forEach(Server::cutPower);
        List.copyOf(active).forEach(this::end);
    }

    public Set<Server> gone() {
        return losses.gone();
    }

    /** Whether a running node's files were harmed, which only its scrub is sure to notice. */
    public boolean rotted() {
        return !losses.allNoticed();
    }

    /** Several kinds at once, since some may never be sent again. Rare kinds thus get their turn before common ones. */
    private void ambush(Fault fault) {
        for (int kinds = 0; kinds < 3; kinds++) ambushes.put(dice.pick(messageKinds), fault);
    }

    private Server anyVictim() {
        Server any = dice.pick(world.servers);
        return dice.chance(0.25) ? world.control.leader().orElse(any) : any;
    }

    private void strike(Fault fault, Server victim) {
        if (healed) return;
        long nanos = dice.chance(0.5) ? dice.spread(SECOND, 6 * SECOND) : dice.spread(5 * MILLI, 2 * SECOND);
        String label = fault.name() + " at " + victim;
        world.trace.note("FAULT " + label);
        world.trace.count("fault: " + fault.name(), 1);
        Runnable undo = fault.strike().at(victim, nanos);
        Runnable ending = () -> {
            world.trace.note("END OF " + label);
            undo.run();
        };
        active.add(ending);
        world.timeline.after(nanos, () -> end(ending));
    }

    private void end(Runnable ending) {
        if (active.remove(ending)) ending.run();
    }

    private static Stream<Class<?>> leaves(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Nemesis::leaves)
                : Stream.of(type);
    }
}
