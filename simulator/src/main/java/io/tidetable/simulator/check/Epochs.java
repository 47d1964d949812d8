package io.tidetable.simulator.check;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** The truth about epochs, taken from the control log itself and from the first message that opened each. */
public final class Epochs implements Watcher {
    /** The name under which a run counts them. */
    public static final String FENCED = "records that fence a node";

    /** Set by a script that leaves a partial epoch, as earlier releases did. */
    public boolean hasReleasedArrears;

    private final World world;
    private final ClusterState state = new ClusterState();
    private final Map<Long, Long> openedAt = new HashMap<>();
    private final TreeSet<Long> committed = new TreeSet<>(List.of(0L));

    private final TreeSet<Long> ledByNewcomerAt = new TreeSet<>();
    private boolean calendarsWereStepped;
    private final Calendars calendars = new Calendars();
    private final Map<Long, Long> timersMillisOf = new HashMap<>();

    private final TreeMap<Long, Long> committedByTime = new TreeMap<>();
    private final TreeMap<Long, Long> committedByOpening = new TreeMap<>();

    public Epochs(World world) {
        this.world = world;
    }

    @Override
    public void sent(Server from, Server to, Message message) {
        calendarsWereStepped |= from.handicaps.wallStepMillis != 0;
        if (message instanceof ToExecutor.Tick tick) calendars.ticked(from, tick.tick());
        if (message instanceof ToController.Overflowed) world.trace.count("overflows", 1);
        if (message instanceof ToExecutor.FetchBlock) world.trace.count("fetched blocks", 1);
        if (!(message instanceof ToExecutor.Opening open)) return;
        if (open.shuffleBudget().work().readsBatch()) world.trace.count("large batches", 1);
        // Later copies of an opening may come from relays.
        if (openedAt.putIfAbsent(open.epoch().epoch(), world.now()) == null) requireTimersNotBehind(from, open);
        long timersMillis = open.time().timersMillis();
        if (timersMillis > open.epoch().timeMillis()) throw new Violation("OnTime", "timers run ahead of batch time");
        if (timersMillis != open.epoch().timeMillis()
                && !calendarsWereStepped
                && !state.arrears().any())
            throw new Violation("OnTime", "timers do not go by batch time, though every calendar has been right");
        timersMillisOf.put(open.epoch().epoch(), timersMillis);
    }

    @Override
    public void received(Server to, Message message) {
        if (message instanceof ToController.Report report) calendars.reported(to, report);
    }

    private void requireTimersNotBehind(Server controller, ToExecutor.Opening open) {
        if (open.version() != state.version()) return;
        calendars.reachedMillis(controller, state.participants().size()).ifPresent(wallMillis -> {
            if (open.time().timersMillis() < Math.min(wallMillis, open.epoch().timeMillis()))
                throw new Violation("OnTime", "timers lag behind both batch time and most calendars");
        });
    }

    @Override
    public void committed(byte[] controlRecord) {
        Proposal proposal = Proposal.CODEC.decode(controlRecord);
        if (!state.apply(proposal)) return;
        if (!state.isMember(state.controller())) ledByNewcomerAt.add(world.now());
        if (proposal.decisions().stream().anyMatch(Decision.FenceKeepingHistory.class::isInstance))
            world.trace.count(FENCED, 1);
        if (state.arrears().any() && hasReleasedArrears) return;
        if (state.arrears().any()) throw new Violation("P3Whole", "an epoch has committed with a part of its work");
        if (!committed.add(state.committed())) return;
        committedByOpening.put(Objects.requireNonNull(openedAt.get(state.committed())), state.committed());
        long timersMillis = Objects.requireNonNull(timersMillisOf.get(state.committed()));
        if (committedByTime.ceilingKey(timersMillis) == null) committedByTime.put(timersMillis, state.committed());
        world.trace.count("epochs", 1);
    }

    public ClusterState state() {
        return state;
    }

    /** Whether a node that had just started took the lead between those times, as one does after a restart of all. */
    boolean restartedBetween(long from, long to) {
        return !ledByNewcomerAt.subSet(from, to).isEmpty();
    }

    boolean isCommitted(long epoch) {
        return committed.contains(epoch);
    }

    long firstCommittedFrom(long epoch) {
        return Objects.requireNonNullElse(committed.ceiling(epoch), Long.MAX_VALUE);
    }

    /** Whether any node's calendar has been wrong in this run. */
    public boolean calendarsWereStepped() {
        return calendarsWereStepped;
    }

    /** The first whose batch time, and whose calendars if those are behind it, had reached that time. */
    long firstCommittedAtTime(long timeMillis) {
        var first = committedByTime.ceilingEntry(timeMillis);
        return first == null ? Long.MAX_VALUE : first.getValue();
    }

    long firstCommittedOpenedAfter(long nanos) {
        var first = committedByOpening.higherEntry(nanos);
        return first == null ? Long.MAX_VALUE : first.getValue();
    }
}
