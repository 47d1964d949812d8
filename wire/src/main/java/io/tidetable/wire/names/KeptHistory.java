package io.tidetable.wire.names;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a job keeps of a table's past.
 *
 * @param since by kept field: the batch time after which each of its changes has been recorded
 * @param shorterMillis 0, or the shortest time for which earlier jobs kept the changes up to {@code lengthenedAt}
 */
public record KeptHistory(
        long keepMillis, int mostChanges, Map<String, Long> since, long shorterMillis, long lengthenedAt) {
    /** Stands for the time at which the deploy takes effect, until that is known. */
    private static final long UNDATED = Long.MAX_VALUE;

    /** @param sinceMillis for the fields that the earlier job did not keep */
    private KeptHistory then(long otherMillis, int otherChanges, List<String> fields, long sinceMillis) {
        Map<String, Long> dates = new TreeMap<>();
        for (String field : fields) dates.put(field, since.getOrDefault(field, sinceMillis));
        if (otherMillis <= keepMillis)
            return new KeptHistory(otherMillis, otherChanges, dates, shorterMillis, lengthenedAt);
        long shortest = shorterMillis == 0 ? keepMillis : Math.min(shorterMillis, keepMillis);
        return new KeptHistory(otherMillis, otherChanges, dates, shortest, UNDATED);
    }

    /** As a deploy declares it, after that earlier one. */
    public static KeptHistory declared(
            long keepMillis, int mostChanges, List<String> fields, Optional<KeptHistory> before, boolean mayHaveRows) {
        return before.orElse(new KeptHistory(keepMillis, mostChanges, Map.of(), 0, 0))
                .then(keepMillis, mostChanges, fields, mayHaveRows ? UNDATED : 0);
    }

    KeptHistory dated(long timeMillis) {
        Map<String, Long> dates = new TreeMap<>(since);
        dates.replaceAll((field, date) -> date == UNDATED ? timeMillis : date);
        return new KeptHistory(
                keepMillis, mostChanges, dates, shorterMillis, lengthenedAt == UNDATED ? timeMillis : lengthenedAt);
    }

    /** At that batch time, the changes of those fields after this time are kept, unless a row has had too many. */
    public long completeAfter(long nowMillis, Collection<String> fields) {
        long after = Math.max(0, nowMillis - keepMillis);
        // A row's changes have the deadline that they were written with.
        if (shorterMillis > 0) after = Math.max(after, Math.min(lengthenedAt, nowMillis - shorterMillis));
        for (String field : fields) after = Math.max(after, since.getOrDefault(field, UNDATED));
        return after;
    }
}
