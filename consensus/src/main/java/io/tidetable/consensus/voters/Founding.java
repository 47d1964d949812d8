package io.tidetable.consensus.voters;

import io.tidetable.core.spi.engine.SnapshotPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to found a group: first every witness promises, then the voters get the state part by part, and start.
 *
 * <p>A witness spends the very offer under which it reported, so its log has not changed since. Any two attempts share
 * a witness; the later one sees the earlier one's promise, and its founders can start only one of the two.
 */
final class Founding {
    private static final int ROUNDS_PER_STEP = 3;
    static final int PART_BYTES = 8 << 20;

    private final View group;
    private final View known;
    private final Deque<SnapshotPart> unsent;
    private final List<Voter> pending;
    private final List<Voter> starters;

    /** What the pending voters are being sent; none while they are asked for their promises. */
    private @Nullable SnapshotPart part;

    private int rounds;

    Founding(View group, View known, List<Voter> witnesses, byte[] image) {
        this.group = group;
        this.known = known;
        this.unsent = new ArrayDeque<>(SnapshotPart.cut(image, PART_BYTES));
        this.pending = new ArrayList<>(witnesses);
        this.starters = new ArrayList<>(witnesses);
        starters.removeIf(voter -> !group.voterSet().has(voter.id()));
    }

    long quorumId() {
        return group.quorumId();
    }

    Map<String, Call.Request> requests() {
        Map<String, Call.Request> requests = new TreeMap<>();
        for (Voter voter : pending) {
            requests.put(
                    voter.address(),
                    part != null ? new Call.Start(voter.id(), part) : new Call.Plan(voter.id(), group, known));
        }
        return requests;
    }

    /** Whether the attempt goes on. Voters that miss their start are replaced like any others. */
    boolean advance(Census census) {
        for (Voter voter : List.copyOf(pending)) {
            Report report = census.of(voter).orElse(null);
            if (report == null) continue;
            boolean promised = report.holding(voter.id())
                    .filter(held -> held.under().equals(group))
                    .isPresent();
            if (part == null && !promised) return false;
            pending.remove(voter);
        }
        if (!pending.isEmpty()) {
            if (++rounds < ROUNDS_PER_STEP) return true;
            if (part == null) return false;
            starters.removeAll(pending);
            pending.clear();
        }
        part = unsent.poll();
        rounds = 0;
        pending.addAll(starters);
        return part != null;
    }
}
