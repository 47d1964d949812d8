package io.tidetable.client.internal.update;

import io.tidetable.client.ReadSet;
import io.tidetable.client.RowKey;
import io.tidetable.client.Saved;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** What a session's reads must respect (P4): exact for its own updates, and by filter for those that tokens told of. */
final class SessionState {
    /** Beyond this many, the oldest own updates are remembered only as a token would. */
    private static final int MAX_OWN = 100_000;

    /** An epoch can show thousands of own updates. Forgetting all at once would hold up the client's thread for milliseconds. */
    private static final int FORGOTTEN_PER_CALL = 8;

    /** An acknowledged update that the session may not have seen in an epoch yet. */
    record Own(RowKey row, RowUpdate body, Saved saved) {}

    /** @param overlay own updates to lay over the row */
    record Need(long epoch, List<Own> overlay) {}

    private final ArrayDeque<Own> own = new ArrayDeque<>(1);
    private final Map<RowKey, Long> ownStamps = new HashMap<>();
    private Token known = Token.EMPTY;
    private final OwedSync owedSync = new OwedSync();

    OwedSync owedSync() {
        return owedSync;
    }

    synchronized Need need(RowKey row, boolean overlay) {
        long least = known.leastEpoch(row);
        Long stamp = ownStamps.isEmpty() ? null : ownStamps.get(row);
        if (stamp == null || stamp <= known.read()) return new Need(least, List.of());
        if (!overlay) return new Need(Math.max(least, stamp), List.of());
        return new Need(
                least, own.stream().filter(update -> update.row.equals(row)).toList());
    }

    /** The least epoch at which all these rows may be read. */
    synchronized long leastEpoch(ReadSet reads) {
        long least = known.read();
        if (ownStamps.isEmpty() && known.stamp() <= least) return least;
        for (int place = 0; place < reads.size(); place++)
            least = Math.max(least, need(reads.row(place), false).epoch());
        return least;
    }

    /** The least epoch for a read of any rows of those tables. A token does not say which tables its updates are of. */
    synchronized long leastEpoch(Predicate<String> tables) {
        long least = Math.max(known.read(), known.stamp());
        for (Own update : own) if (tables.test(update.row.table())) least = Math.max(least, update.saved.stamp());
        return least;
    }

    synchronized void onRead(long epoch) {
        known = known.afterReading(epoch);
        for (int left = FORGOTTEN_PER_CALL; left > 0 && oldestWasSeen(); left--) forgetOldest();
    }

    private boolean oldestWasSeen() {
        return !own.isEmpty() && own.getFirst().saved.stamp() <= known.read();
    }

    /**
     * @param settledEpoch an epoch that every working node has long reached. Requiring it of all reads makes none wait,
     *     and lets a session that seldom reads forget its old updates.
     */
    synchronized void onSaved(Own update, long settledEpoch) {
        own.add(update);
        ownStamps.merge(update.row, update.saved.stamp(), Math::max);
        onRead(settledEpoch);
        if (own.size() > MAX_OWN) {
            Own oldest = forgetOldest();
            known = known.merge(Token.ofUpdate(oldest.row, oldest.saved.stamp()));
        }
    }

    synchronized void merge(Token token) {
        known = known.merge(token.withoutMarks());
        if (token.owesSync()) owedSync.incur();
    }

    synchronized Token token() {
        Token token = known;
        for (var update : ownStamps.entrySet())
            if (update.getValue() > known.read())
                token = token.merge(Token.ofUpdate(update.getKey(), update.getValue()));
        return owedSync.isOwed() ? token.owingSync() : token;
    }

    private Own forgetOldest() {
        Own oldest = own.removeFirst();
        ownStamps.remove(oldest.row, oldest.saved.stamp());
        return oldest;
    }
}
