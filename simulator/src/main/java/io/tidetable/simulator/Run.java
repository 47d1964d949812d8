package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.simulator.check.Epochs;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.client.Eraser;
import io.tidetable.simulator.client.Scanner;
import io.tidetable.simulator.fault.Nemesis;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.TaskOrder;
import io.tidetable.simulator.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster is founded, works under faults, is healed, must settle, and is then judged on its whole history. */
public final class Run {
    private final Mode mode;
    private final Trial trial;
    private final World world;
    private final Dice dice;

    private Run(Mode mode, Trial trial) {
        this.mode = mode;
        this.trial = trial;
        this.world = trial.world;
        this.dice = world.dice;
    }

    /** @param traceLines null to run without a readable trace, which is many times faster */
    public static Outcome of(long seed, @Nullable Consumer<String> traceLines) {
        Mode mode = Mode.of(seed);
        Dice dice = new Dice(seed);
        try (Trial trial = new Trial(mode, Extra.of(seed), dice, Setup.draw(dice, mode == Mode.CALM), traceLines)) {
            Throwable failure = null;
            try {
                for (Server server : trial.world.servers) {
                    server.handicaps.spillsAll = spills(seed, server);
                    server.handicaps.verifyNanos = Math.floorMod(seed / 2 + server.index, 4) * SECOND;
                    server.handicaps.taskOrder =
                            TaskOrder.values()[Math.floorMod(seed + server.index, TaskOrder.values().length)];
                }
                new Run(mode, trial).play(seed % 2 == 0);
            } catch (RuntimeException | AssertionError e) {
                failure = e;
            }
            return new Outcome(seed, trial.world.trace.hash(), trial.world.trace.tally(), failure);
        }
    }

    /** Of seven seeds, one has cold rows on all its nodes, and one on every other node. */
    private static boolean spills(long seed, Server server) {
        int kind = Math.floorMod(seed, 7);
        return kind == 0 || (kind == 1 && server.index % 2 == 0);
    }

    private void play(boolean withPool) {
        for (Server server : world.servers) {
            long latest = server.index < world.setup.seeds() ? 300 * MILLI : SECOND;
            world.timeline.after(dice.spread(MILLI, latest), server::start);
        }
        if (mode == Mode.CALM) playCalm();
        else playFaults(withPool);
        trial.judge();
    }

    private void playCalm() {
        trial.awaitWhole();
        world.timeline.runFor(3 * world.setup.intervalNanos());
        trial.clients.start(false);
        trial.clients.startPool();
        world.timeline.runFor(8 * SECOND);
        trial.settle(Set.of());
        if (world.servers.stream().anyMatch(server -> server.damage.count() > 0))
            throw new Violation("Calm", "a node reported damage");
        if (world.trace.tally().containsKey(Server.RESTARTS)) throw new Violation("Calm", "a node restarted");
        if (world.trace.tally().containsKey(Epochs.FENCED)) throw new Violation("Calm", "a node was fenced");
    }

    private void playFaults(boolean withPool) {
        Nemesis nemesis =
                new Nemesis(world, trial.epochs.state(), trial.clients, trial.operator, mode == Mode.BEYOND_PROMISE);
        long nanos = dice.between(5, 14) * SECOND;
        if (dice.chance(0.4)) {
            for (Server server : world.servers)
                server.handicaps.standbyDelayNanos = dice.spread(20 * MILLI, 2 * world.setup.intervalNanos());
        }
        trial.clients.start(true);
        if (withPool) trial.clients.startPool();
        if (dice.chance(0.9)) world.timeline.runFor(1500 * MILLI);
        nemesis.plan(nanos);
        for (int scans = dice.between(0, 2); scans > 0; scans--) sometime(nanos, () -> new Scanner(trial.clients));
        // The model learns of job versions from the last scan, which a cluster that has lost data refuses.
        if (mode != Mode.BEYOND_PROMISE && dice.chance(0.3)) {
            for (int deploys = dice.between(1, 3); deploys > 0; deploys--) sometime(nanos, trial.operator::deploy);
        }
        Eraser eraser = mode != Mode.BEYOND_PROMISE && dice.chance(0.3)
                ? new Eraser(trial.clients, trial.epochs.state())
                : null;
        if (eraser != null) sometime(nanos, eraser::start);
        world.timeline.every(2 * SECOND, () -> operate(nemesis));
        world.timeline.runFor(nanos + SECOND);
        nemesis.heal();
        trial.clients.setLossRate(0);
        world.timeline.runFor(SECOND);
        if (mode == Mode.BEYOND_PROMISE) {
            lookAtRuins();
            return;
        }
        if (nemesis.rotted()) trial.awaitScrub();
        trial.clients.stop();
        if (eraser != null) trial.await(eraser::awaited);
        trial.settle(nemesis.gone());
        if (eraser != null) eraser.searchAgain();
        world.trace.count("damage found while running", damageFound());
        if (!nemesis.rotted() && damageFound() > 0)
            throw new Violation("R13", "a node found its copy damaged, though its disk had been left alone");
        if (dice.chance(0.25) || nemesis.rotted()) loseTwoDisks(nemesis.gone());
    }

    private long damageFound() {
        return world.servers.stream()
                .mapToLong(server -> server.damage.countWhileRunning())
                .sum();
    }

    /** The things for which the cluster may wait for an operator. */
    private void operate(Nemesis nemesis) {
        nemesis.gone().forEach(trial.operator::retire);
        trial.operator.acceptClockIfAsked();
        if (mode == Mode.NOT_DETERMINISTIC) trial.operator.acceptReplay();
        var state = trial.epochs.state();
        if (state.cluster() != 0 && LedgerJob.hangs(state.job().spec())) trial.operator.deploy();
    }

    /** P1 at its limit, on whatever the run has left on the disks. */
    private void loseTwoDisks(Set<Server> gone) {
        world.trace.note("FAULT power cut of all, and two empty disks");
        List<Server> left = dice.shuffled(world.servers).stream()
                .filter(server -> !gone.contains(server))
                .toList();
        left.forEach(Server::cutPower);
        left.subList(0, 2).forEach(server -> server.swapDrive(server.drive().blank()));
        left.forEach(Server::start);
        trial.await(trial::scan);
    }

    /** Either all is still there, or status must say what is missing. */
    private void lookAtRuins() {
        world.timeline.runFor(4 * SECOND);
        trial.clients.stop();
        trial.await(() -> {
            if (trial.problems().stream().anyMatch(problem -> problem.contains(" cannot be "))) {
                world.trace.count("runs that lost data and said so", 1);
                return "";
            }
            return trial.clients.unfinished() == 0
                    ? trial.scan()
                    : "writes have no answer, and status does not say why";
        });
    }

    private void sometime(long withinNanos, Runnable action) {
        world.timeline.after(dice.between(0, 1000) * (withinNanos / 1000), action);
    }
}
