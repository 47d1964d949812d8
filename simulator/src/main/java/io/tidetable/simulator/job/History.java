package io.tidetable.simulator.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** All that the clients sent and got. */
public final class History {
    /** @param row null if the row was missing */
    public record Read(Ledger.Key key, long epoch, long @Nullable [] row, boolean stale, long sentAt, long arrivedAt) {
        /** One that reached its node at once. */
        public Read(Ledger.Key key, long epoch, long @Nullable [] row, boolean stale, long sentAt) {
            this(key, epoch, row, stale, sentAt, sentAt);
        }

        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT, "%s at epoch %d = %s (sent at %.6f)", key, epoch, Arrays.toString(row), sentAt / 1e9);
        }
    }

    /** Every table at one epoch. Dead letters are only counted. */
    public record Scan(
            long epoch, Map<Ledger.Key, long[]> rows, int deadLetters, Map<String, Long> offsets, TimedRows timed) {}

    /** @param epoch said to hold everything that was acknowledged before {@code sentAt} */
    public record Sync(long sentAt, long epoch) {}

    /** @param epoch said to hold every update of the row that was acknowledged before {@code sentAt} */
    public record OwnRead(Ledger.Key key, long sentAt, long epoch) {}

    public final List<Write> writes = new ArrayList<>();
    public final List<Read> reads = new ArrayList<>();
    public final List<Scan> scans = new ArrayList<>();
    public final List<Sync> syncs = new ArrayList<>();
    public final List<OwnRead> ownReads = new ArrayList<>();
    /** When each job version was known to be deployed. */
    public final Map<Integer, Long> deployedAt = new TreeMap<>(Map.of(1, 0L));
    /** Versions whose deploy had no known outcome, and may take effect at any time. */
    public final Set<Integer> maybeDeployed = new TreeSet<>();

    public long highestEpoch;

    int add(Write write) {
        writes.add(write);
        return writes.size() - 1;
    }

    public void sawEpoch(long committed) {
        highestEpoch = Math.max(highestEpoch, committed);
    }

    public <W extends Write> List<W> all(Class<W> kind) {
        return writes.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
