package io.tidetable.bench.check;

import io.tidetable.bench.load.Moderation;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** All shares' evidence, sorted into the epochs in which things took effect. */
final class History {
    /** Offsets of a stream that one epoch took. */
    record Range(int stream, String name, long from, long to) {}

    record Saved(long position, Moderation update) {}

    /** An epoch that a client saw committed. */
    static final class Epoch {
        final List<Range> ranges = new ArrayList<>();
        final List<Evidence.Sample> samples = new ArrayList<>();
        /** A share in the high half, and the number of one of its updates in the low half. */
        private long[] updates = new long[16];

        private int updateCount;

        private void addUpdate(int share, int number) {
            if (updateCount == updates.length) updates = Arrays.copyOf(updates, 2 * updateCount);
            updates[updateCount++] = (long) share << 32 | number;
        }
    }

    private final Workload workload;
    private final Map<Integer, Evidence> shares = new HashMap<>();
    private final NavigableMap<Long, Epoch> epochs = new TreeMap<>();
    private final Set<Target> uncertain = new HashSet<>();
    private final Findings gaps;

    /** @param gaps takes whatever the clients never learned, so that it cannot be checked */
    History(Workload workload, List<Evidence> evidence, Findings gaps) {
        this.workload = workload;
        this.gaps = gaps;
        for (Evidence share : evidence) {
            shares.put(share.share(), share);
            share.streams().forEach(this::addStream);
            share.samples().forEach(sample -> epoch(sample.epoch()).samples.add(sample));
        }
        // A stamp need not be a committed epoch, so updates go to the next epoch that anyone saw, or to the end.
        epoch(Long.MAX_VALUE);
        evidence.forEach(this::addUpdates);
        for (Epoch epoch : epochs.values())
            epoch.ranges.sort(Comparator.comparing(Range::name).thenComparingLong(Range::from));
    }

    Collection<Epoch> epochs() {
        return epochs.values();
    }

    /** Whether an update of this row may or may not have taken effect. */
    boolean isUncertain(Target target) {
        return uncertain.contains(target);
    }

    /** The epoch's updates, each key's in the order of its log. */
    List<Saved> updates(Epoch epoch) {
        return Arrays.stream(epoch.updates, 0, epoch.updateCount)
                .mapToObj(id -> {
                    Evidence share = Objects.requireNonNull(shares.get((int) (id >>> 32)));
                    int number = (int) id;
                    return new Saved(share.positions()[number], workload.update(share.share(), number));
                })
                .sorted(Comparator.comparingLong(Saved::position))
                .toList();
    }

    private void addStream(Evidence.StreamLog log) {
        long next = 0;
        for (Reply.Mark mark : log.marks()) {
            if (mark.from() != next) unplaced(log, next, mark.from());
            epoch(mark.epoch()).ranges.add(new Range(log.stream(), log.name(), mark.from(), mark.to()));
            next = mark.to();
        }
        if (next != log.sent()) unplaced(log, next, log.sent());
    }

    private void unplaced(Evidence.StreamLog log, long from, long to) {
        gaps.add(() -> "no single epoch was named for offsets " + from + " to " + to + " of stream " + log.name());
    }

    private void addUpdates(Evidence share) {
        for (int number = 0; number < share.stamps().length; number++) {
            long stamp = share.stamps()[number];
            if (stamp == Evidence.UNKNOWN) {
                Target target = workload.update(share.share(), number).target();
                uncertain.add(target);
                gaps.add(() -> "the outcome of an update of " + target + " stayed unknown");
            } else if (stamp != Evidence.REFUSED) {
                Objects.requireNonNull(epochs.ceilingEntry(stamp)).getValue().addUpdate(share.share(), number);
            }
        }
    }

    private Epoch epoch(long number) {
        return epochs.computeIfAbsent(number, _ -> new Epoch());
    }
}
