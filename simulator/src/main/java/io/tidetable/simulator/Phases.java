package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.message.Mail;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Notes when each node ends each phase of an epoch, counting from the moment at which the controller decided to tick. */
final class Phases implements Watcher {
    private enum Phase {
        TICK("the tick has arrived"),
        REPORT("the report has reached the controller"),
        OPENING("the opening has arrived"),
        FIRST_ROUND("the first round's output has left"),
        SHUFFLE("the last round's blocks have arrived"),
        LINEAGE("the followers have stored the lineage"),
        PREPARED("'prepared' has reached the controller"),
        COMMIT("the commit has arrived"),
        CONFIRMED("the confirmation has reached the controller");

        final String label;

        Phase(String label) {
            this.label = label;
        }
    }

    private static final class Epoch {
        final long tickNanos;
        /** By node, or by arrival where the controller is the receiver. */
        final Map<Phase, Map<Object, Long>> ends = new EnumMap<>(Phase.class);

        final Set<Server> deputies = new HashSet<>();

        Epoch(long tickNanos) {
            this.tickNanos = tickNanos;
        }
    }

    private final World world;
    private final Map<Long, Epoch> byTick = new HashMap<>();
    private final Map<Long, Epoch> byVersion = new HashMap<>();
    private final List<Epoch> committed = new ArrayList<>();
    private final List<Long> epochMillis = new ArrayList<>();
    private @Nullable Epoch ticked;
    private @Nullable Epoch open;

    Phases(World world) {
        this.world = world;
    }

    @Override
    public void sent(Server from, Server to, Message message) {
        if (message instanceof ToExecutor.Tick tick && !byTick.containsKey(tick.tick())) {
            ticked = new Epoch(tick.sentNanos() - world.control.leader().orElse(from).clockOffsetNanos);
            byTick.put(tick.tick(), ticked);
        }
        if (message instanceof Mail.ToRow && ticked != null) ticked.deputies.add(to);
        if (message instanceof ToExecutor.Opening opening) open = byTick.get(opening.tick());
        if (message instanceof ToExecutor.Shuffles) note(open, Phase.FIRST_ROUND, from);
    }

    @Override
    public void received(Server to, Message message) {
        switch (message) {
            case ToExecutor.Tick tick -> note(byTick.get(tick.tick()), Phase.TICK, to);
            case ToController.Report report -> note(byTick.get(report.tick()), Phase.REPORT, new Object());
            case ToExecutor.Opening _ -> note(open, Phase.OPENING, to);
            case ToExecutor.Relayed _ -> note(open, Phase.SHUFFLE, to);
            case ToReplicator.Stored _ -> note(open, Phase.LINEAGE, to);
            case ToController.Prepared _ -> note(open, Phase.PREPARED, new Object());
            case ToMember.Decided decided ->
                note(byVersion.get(decided.proposal().baseVersion() + 1), Phase.COMMIT, to);
            case ToController.Follows follows -> note(byVersion.get(follows.version()), Phase.CONFIRMED, new Object());
            default -> {}
        }
    }

    private void note(@Nullable Epoch epoch, Phase phase, Object node) {
        if (epoch != null)
            epoch.ends.computeIfAbsent(phase, _ -> new HashMap<>()).put(node, world.now() - epoch.tickNanos);
    }

    @Override
    public void committed(byte[] controlRecord) {
        Proposal proposal = Proposal.CODEC.decode(controlRecord);
        if (open == null || proposal.decisions().stream().noneMatch(Decision.Commit.class::isInstance)) return;
        byVersion.put(proposal.baseVersion() + 1, open);
        committed.add(open);
        epochMillis.add((world.now() - open.tickNanos) / MILLI);
        open = null;
    }

    boolean isOpen() {
        return open != null;
    }

    /** Whether it has been one since the last tick. */
    boolean isDeputy(Server server) {
        return ticked != null && ticked.deputies.contains(server);
    }

    /** The time from tick to commit, for each epoch since the last call. */
    List<Long> takeEpochMillis() {
        List<Long> taken = List.copyOf(epochMillis);
        epochMillis.clear();
        return taken;
    }

    /** Prints the last epoch but one, since the last has yet to reach the nodes. */
    void print(PrintStream out) {
        out.printf(Locale.ROOT, "%n%-46s %8s %8s %8s%n", "ms after the tick, by when", "half", "90%", "last");
        committed.get(committed.size() - 2).ends.forEach((phase, ends) -> {
            List<Long> sorted = ends.values().stream().sorted().toList();
            out.printf(
                    Locale.ROOT,
                    "  %-44s %8.1f %8.1f %8.1f%n",
                    phase.label,
                    (double) sorted.get(sorted.size() / 2) / MILLI,
                    (double) sorted.get(sorted.size() * 9 / 10) / MILLI,
                    (double) sorted.getLast() / MILLI);
        });
    }
}
