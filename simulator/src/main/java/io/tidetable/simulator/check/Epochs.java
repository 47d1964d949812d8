package io.tidetable.simulator.check;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Allowance;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Proposal;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The truth about epochs, taken from the control log itself and from the first message that opened each. */
public final class Epochs implements Watcher {
    /** For so many epochs after an overflow, timers may be rationed. Later ones must fire all that are due, whatever they declare. */
    private static final int EXCUSED_EPOCHS = 32;

    /** The name under which a run counts them. */
    public static final String PASSED_OVER = "records that pass a node over";

    private final World world;
    private final ClusterState state = new ClusterState();
    private final Map<Long, Long> openedAt = new HashMap<>();
    private final TreeSet<Long> committed = new TreeSet<>(List.of(0L));
    /** These are committed too, but may not be read, and so count for no promise. */
    private final Set<Long> partial = new HashSet<>();

    /** After an overflow: the epochs that may leave timers to later ones. */
    private final Set<Long> rationed = new HashSet<>();

    /** The number of readable epochs from which on the last overflow excuses nothing. */
    private int excusedUntil;

    private final TreeMap<Long, Long> committedByTime = new TreeMap<>();
    private final TreeMap<Long, Long> committedByOpening = new TreeMap<>();

    public Epochs(World world) {
        this.world = world;
    }

    @Override
    public void sent(Server from, Server to, Message message) {
        if (message instanceof ToController.Overflowed) {
            world.trace.count("overflows", 1);
            excusedUntil = committed.size() + EXCUSED_EPOCHS;
        }
        if (!(message instanceof ToRunner.Opening open)) return;
        openedAt.putIfAbsent(open.epoch().epoch(), world.now());
        if (open.allowance().dueRecords() != Allowance.ANY && committed.size() < excusedUntil)
            rationed.add(open.epoch().epoch());
    }

    @Override
    public void committed(byte[] controlRecord) {
        Proposal proposal = Proposal.CODEC.decode(controlRecord);
        if (state.apply(proposal) && proposal.decisions().stream().anyMatch(Decision.PassOver.class::isInstance))
            world.trace.count(PASSED_OVER, 1);
        if (state.arrears().any()) {
            if (excusedUntil == 0)
                throw new Violation("P5NextBatch", "an epoch left updates behind, though none had overflowed");
            if (partial.add(state.committed())) world.trace.count("partial epochs", 1);
            return;
        }
        if (!committed.add(state.committed())) return;
        committedByOpening.put(Objects.requireNonNull(openedAt.get(state.committed())), state.committed());
        committedByTime.put(state.recent(1).getFirst().timeMillis(), state.committed());
        world.trace.count("epochs", 1);
    }

    public ClusterState state() {
        return state;
    }

    boolean isPartial(long epoch) {
        return partial.contains(epoch);
    }

    boolean isCommitted(long epoch) {
        return committed.contains(epoch);
    }

    long firstCommittedFrom(long epoch) {
        return Objects.requireNonNullElse(committed.ceiling(epoch), Long.MAX_VALUE);
    }

    /** The first whose batch time is that or later. */
    long firstCommittedAtTime(long timeMillis) {
        var first = committedByTime.ceilingEntry(timeMillis);
        return first == null ? Long.MAX_VALUE : first.getValue();
    }

    /** The first committed one from there on that had room for all its timers. */
    long firstUnrationedFrom(long epoch) {
        return committed.tailSet(epoch).stream()
                .filter(one -> !rationed.contains(one))
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    long firstCommittedOpenedAfter(long nanos) {
        var first = committedByOpening.higherEntry(nanos);
        return first == null ? Long.MAX_VALUE : first.getValue();
    }
}
