package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.Node;
import io.tidetable.core.spi.cluster.ControlLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A model of the control log: one true sequence of records, applied to the real {@link ControlLog.Machine}. It commits
 * only through a leader with a connected majority, and takes every liberty that the port's contract leaves it. It never
 * loses a committed record, whatever happens to disks.
 */
public final class ControlGroup {
    private static final long TICK_NANOS = 100 * MILLI;

    final Voters voters;
    /** For scripts that need a record which only an earlier release made. */
    public UnaryOperator<byte[]> rewriting = UnaryOperator.identity();

    private final World world;
    private final Deque<byte[]> proposals = new ArrayDeque<>();
    private ControlLog.Machine machine = Node.newMachine();
    private @Nullable ControlMember leader;
    private List<String> passedOver = List.of();
    private boolean handOversMiss;
    private long electionAt;
    private boolean commitDue;
    private long stalledUntil;
    private long newsDelayNanos;

    ControlGroup(World world) {
        this.world = world;
        this.voters = new Voters(world);
        world.timeline.every(TICK_NANOS, this::tick);
    }

    public Optional<Server> leader() {
        return Optional.ofNullable(leader).map(member -> member.server);
    }

    public List<Server> voters() {
        return voters.voters();
    }

    /** Taking one also moves the log to a machine restored from it, so that whatever a snapshot leaves out is missed. */
    public byte[] snapshot() {
        byte[] snapshot = machine.snapshot();
        machine = Node.newMachine();
        machine.restore(snapshot);
        return snapshot;
    }

    /** Taking one also checks it against the machine's snapshot. */
    ControlLog.Machine copy() {
        ControlLog.Machine copy = machine.copy();
        if (!Arrays.equals(copy.snapshot(), snapshot())) throw new IllegalStateException("the machine's copy differs");
        return copy;
    }

    public void stall(long nanos) {
        stalledUntil = world.now() + nanos;
    }

    /** The leader gives up on its open proposals and leads on. Each may still commit, after newer ones too. */
    public void confuse() {
        if (leader == null || !voters.hasQuorum(leader)) return;
        strand();
        leader.lead(copy());
    }

    /** From now on a deposed leader believes for that much longer that it leads. */
    public void delayNewsOfDeposition(long nanos) {
        newsDelayNanos = nanos;
    }

    /** The old leader hears of it later, maybe after the next one has started. */
    public void depose() {
        ControlMember deposed = leader;
        if (deposed == null) return;
        world.trace.note(deposed.server + " no longer leads");
        leader = null;
        deposed.deadline.follow();
        for (int kept = world.dice.between(0, proposals.size()); kept > 0; kept--) apply(proposals.remove());
        strand();
        electionAt = world.now() + world.dice.spread(MILLI, 300 * MILLI);
        world.timeline.after(newsDelayNanos + world.dice.spread(MILLI, 2000 * MILLI), () -> {
            if (!leads(deposed)) deposed.follow();
        });
    }

    /** From now on no chosen successor wins while another voter can. */
    public void letHandOversMiss() {
        handOversMiss = true;
    }

    /** Any voter may win, as when the chosen one does not answer. */
    void handOver(List<String> preferred) {
        if (handOversMiss) passedOver = preferred;
        depose();
    }

    boolean leads(ControlMember member) {
        return member.equals(leader);
    }

    void propose(ControlMember proposer, byte[] record) {
        if (!leads(proposer)) return;
        for (Watcher watcher : world.watchers) watcher.proposed(record);
        proposals.add(record);
        scheduleCommit();
    }

    private void tick() {
        if (leader != null && voters.hasQuorum(leader)) {
            electionAt = world.now() + world.dice.between(300, 600) * MILLI + leader.extraLoyaltyNanos;
            leader.confirm();
            voters.tend(leader.server);
            scheduleCommit();
            if (leader.deadline.hasLapsedAfter(TICK_NANOS)) replaceLapsed(leader);
        } else if (world.now() >= electionAt) {
            if (leader != null) depose();
            else elect();
        }
    }

    private void replaceLapsed(ControlMember lapsed) {
        world.trace.count("lapsed leads", 1);
        passedOver = List.of(lapsed.server.name);
        depose();
    }

    private void elect() {
        voters.reformIfLost();
        List<ControlMember> electable = voters.electable();
        if (electable.isEmpty()) return;
        List<ControlMember> others = electable.stream()
                .filter(voter -> !passedOver.contains(voter.server.name))
                .toList();
        passedOver = List.of();
        leader = world.dice.pick(others.isEmpty() ? electable : others);
        world.trace.note(leader.server + " leads");
        world.trace.count("elections", 1);
        leader.lead(copy());
    }

    private void scheduleCommit() {
        if (commitDue || proposals.isEmpty()) return;
        commitDue = true;
        long nanos = world.dice.around(world.setup.delays().controlNanos());
        if (leader != null) nanos += voters.sicknessNanos(leader.server);
        world.timeline.after(nanos, () -> {
            commitDue = false;
            if (leader == null || !voters.hasQuorum(leader) || world.now() < stalledUntil) return;
            while (!proposals.isEmpty()) {
                byte[] record = proposals.remove();
                apply(record);
                leader.committed(record);
            }
        });
    }

    private void strand() {
        for (byte[] record : proposals) {
            if (world.dice.chance(0.5)) continue;
            world.timeline.after(world.dice.spread(MILLI, 1500 * MILLI), () -> {
                if (leader == null) return;
                world.trace.count("late proposals", 1);
                propose(leader, record);
            });
        }
        proposals.clear();
    }

    private void apply(byte[] record) {
        machine.apply(record);
        for (Watcher watcher : world.watchers) watcher.committed(record);
    }
}
