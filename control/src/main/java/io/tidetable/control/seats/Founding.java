package io.tidetable.control.seats;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One attempt to found a group: first every witness promises, then the seats start.
 *
 * <p>A witness spends the very offer under which it reported, so its log has not changed since. Any two attempts share
 * a witness; the later one sees the earlier one's promise, and its founders can start only one of the two.
 */
final class Founding {
    private static final int ROUNDS_PER_STEP = 3;

    private final View group;
    private final View known;
    private final byte[] image;
    private final List<Seat> pending;
    private final List<Seat> starters;
    private boolean starting;
    private int rounds;

    Founding(View group, View known, List<Seat> witnesses, byte[] image) {
        this.group = group;
        this.known = known;
        this.image = image;
        this.pending = new ArrayList<>(witnesses);
        this.starters =
                witnesses.stream().filter(seat -> group.roster().has(seat.id())).toList();
    }

    long generation() {
        return group.generation();
    }

    Map<String, Call.Request> requests() {
        Map<String, Call.Request> requests = new TreeMap<>();
        for (Seat seat : pending) {
            requests.put(
                    seat.address(),
                    starting ? new Call.Start(seat.id(), image) : new Call.Plan(seat.id(), group, known));
        }
        return requests;
    }

    /** Whether the attempt goes on. Seats that miss their start are replaced like any others. */
    boolean advance(Census census) {
        for (Seat seat : List.copyOf(pending)) {
            Report report = census.of(seat).orElse(null);
            if (report == null) continue;
            boolean promised = report.holding(seat.id())
                    .filter(held -> held.under().equals(group))
                    .isPresent();
            if (!starting && !promised) return false;
            pending.remove(seat);
        }
        if (pending.isEmpty() && !starting) {
            starting = true;
            rounds = 0;
            pending.addAll(starters);
            return true;
        }
        return !pending.isEmpty() && ++rounds < ROUNDS_PER_STEP;
    }
}
