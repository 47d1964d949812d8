package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.api.Job;
import io.tidetable.simulator.check.ActiveFormat;
import io.tidetable.simulator.check.Announced;
import io.tidetable.simulator.check.Epochs;
import io.tidetable.simulator.check.Invariant;
import io.tidetable.simulator.check.OnTime;
import io.tidetable.simulator.check.P1Saved;
import io.tidetable.simulator.check.P2Once;
import io.tidetable.simulator.check.P3Whole;
import io.tidetable.simulator.check.P4Session;
import io.tidetable.simulator.check.P5NextBatch;
import io.tidetable.simulator.check.P6Fresh;
import io.tidetable.simulator.check.P7Majority;
import io.tidetable.simulator.check.R14Kept;
import io.tidetable.simulator.check.R16Spread;
import io.tidetable.simulator.check.ScrubPasses;
import io.tidetable.simulator.check.Settled;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.client.Clients;
import io.tidetable.simulator.client.Follower;
import io.tidetable.simulator.client.Operator;
import io.tidetable.simulator.client.Scanner;
import io.tidetable.simulator.job.Announcements;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.job.Model;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.time.Show;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A cluster with its clients and invariants, and the demands that can be made of it. Seeds and scenario tests script it. */
final class Trial implements AutoCloseable {
    /** Longer than the longest time for which the controller keeps a node set aside. */
    private static final long PATIENCE_NANOS = 120 * SECOND;

    final World world;
    final Epochs epochs;
    final Clients clients;
    final Operator operator;
    private final List<Invariant> invariants = new ArrayList<>();
    private final @Nullable Announced announced;
    private long noise;

    Trial(Mode mode, Extra extra, Dice dice, Setup setup, @Nullable Consumer<String> traceLines) {
        this(mode, extra, _ -> {}, dice, setup, traceLines);
    }

    /** @param more declares a part of the job that only a script uses */
    Trial(Mode mode, Extra extra, Job more, Dice dice, Setup setup, @Nullable Consumer<String> traceLines) {
        LedgerJob ledger = new LedgerJob(() -> mode == Mode.NOT_DETERMINISTIC ? noise++ : 0, extra);
        Job job = builder -> {
            ledger.define(builder);
            more.define(builder);
        };
        world = new World(dice, setup, new World.Software(LedgerJob.version(1), job), traceLines);
        world.trace.note(0, () -> mode + " " + Show.of(setup));
        epochs = new Epochs(world);
        Collections.addAll(
                invariants,
                new P1Saved(),
                new P2Once(),
                new P3Whole(epochs),
                new P4Session(),
                new P5NextBatch(epochs),
                new P6Fresh(world, epochs, mode == Mode.CALM),
                new P7Majority(world),
                new ActiveFormat(world, epochs),
                new R14Kept(world, epochs),
                new R16Spread(world));
        if (extra == Extra.TIMERS) invariants.add(new OnTime(epochs, world.trace));
        world.watch(epochs);
        invariants.forEach(world::watch);
        clients = new Clients(world, invariants);
        operator = new Operator(clients);
        announced = extra == Extra.OUTPUTS ? followOutputs() : null;
    }

    /** One follower keeps up, one is too slow for its output, and one starts at an epoch that may be far ahead, or gone. */
    private Announced followOutputs() {
        var check = new Announced(epochs, world.trace);
        invariants.add(check);
        new Follower(clients, Announcements.KEPT, 1, SECOND, check.all());
        new Follower(clients, Announcements.BRIEF, 1, 4 * SECOND, check.another(1));
        long from = world.dice.between(2, 40);
        String output = world.dice.chance(0.5) ? Announcements.KEPT : Announcements.BRIEF;
        world.timeline.after(
                world.dice.spread(SECOND, 10 * SECOND),
                () -> new Follower(clients, output, from, 2 * SECOND, check.another(from)));
        return check;
    }

    /** Liveness: every write gets its answer, there are three copies again, the disks level off, and all nodes are back. */
    void settle(Set<Server> gone) {
        clients.stop();
        await(() -> clients.unfinished() == 0 ? "" : clients.unfinished() + " writes have no answer");
        awaitWhole();
        await(this::scan);
        if (announced != null)
            await(() -> announced.awaited(clients.history.scans.getLast().epoch()));
        await(() -> world.servers.stream()
                .filter(server -> !server.ready() && !gone.contains(server))
                .map(server -> server + " is not back. " + server.haltedFor())
                .collect(Collectors.joining()));
        await(() -> status().filter(status -> Settled.drained(status, epochs.calendarsWereStepped()))
                        .isPresent()
                ? ""
                : "status shows a backlog or a problem");
        awaitLevelDisks();
    }

    /** If they are slow to level off, a scan shows whether a watermark keeps its partition busy. */
    private void awaitLevelDisks() {
        long scanAt = world.now() + PATIENCE_NANOS / 2;
        Map<Integer, Long> ticking = new HashMap<>();
        await(() -> {
            if (world.now() > scanAt && ticking.isEmpty() && scan().isEmpty())
                ticking.putAll(Settled.ticking(clients.history.scans.getLast().timed(), epochs.state()));
            return Settled.disks(world, epochs.state(), ticking);
        });
    }

    /** Safety, over the whole history. */
    void judge() {
        History history = clients.history;
        Model model = new Model(history);
        for (Invariant invariant : invariants) invariant.atEnd(history, model);
        long judged = history.reads.stream()
                .filter(read -> model.certain(read.key(), read.epoch()))
                .count();
        world.trace.count("reads compared with the model", judged);
        world.trace.count("reads that the model could not judge", history.reads.size() - judged);
        world.trace.count(
                "writes acknowledged",
                history.writes.stream().filter(Write::acknowledged).count());
        world.trace.count(
                "writes refused for good",
                history.writes.stream().filter(write -> write.refused).count());
        world.trace.count("scans", history.scans.size());
        world.trace.count("virtual seconds", world.now() / SECOND);
    }

    /** Until every running node has verified all its files as they are now, and has had time to say what it lacks. */
    void awaitScrub() {
        awaitScrub(world.tuning.bulkBytesPerSecond());
    }

    /** A slow pace and large files can need more than the usual patience. The wait then goes on while every pass is on time. */
    void awaitScrub(long bulkBytesPerSecond) {
        var passes = new ScrubPasses(world, bulkBytesPerSecond);
        await(passes::awaited, passes::overdue);
        world.timeline.runFor(SECOND);
    }

    void awaitWhole() {
        await(() -> status().filter(Settled::whole).isPresent() ? "" : "status does not show three copies");
    }

    /** @return why it failed; empty if it is in the history */
    String scan() {
        Scanner scanner = new Scanner(clients);
        world.timeline.runUntil(scanner::finished, PATIENCE_NANOS);
        return scanner.finished() ? scanner.failure() : "a scan never ends";
    }

    List<String> problems() {
        return status().map(Status::problems).orElse(List.of("there is no status"));
    }

    /** @param amiss says what is still wrong, or nothing */
    void await(Supplier<String> amiss) {
        await(amiss, () -> true);
    }

    private void await(Supplier<String> amiss, BooleanSupplier overdue) {
        long deadline = world.now() + PATIENCE_NANOS;
        for (String wrong = amiss.get(); !wrong.isEmpty(); wrong = amiss.get()) {
            if (world.now() > deadline && overdue.getAsBoolean()) {
                // A wrong answer is the better clue, if there is one.
                judge();
                throw new Violation("Liveness", wrong + "; " + problems());
            }
            world.timeline.runFor(250 * MILLI);
        }
    }

    private Optional<Status> status() {
        List<Status> answer = new ArrayList<>();
        operator.status(answer::add);
        world.timeline.runUntil(() -> !answer.isEmpty(), SECOND);
        return answer.stream().findFirst();
    }

    @Override
    public void close() {
        world.end();
    }
}
