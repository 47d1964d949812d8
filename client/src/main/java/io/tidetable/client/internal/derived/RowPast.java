package io.tidetable.client.internal.derived;

import io.tidetable.client.History;
import io.tidetable.client.Listing;
import io.tidetable.client.ReadResult;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Packed;
import io.tidetable.wire.derived.PastChange;
import io.tidetable.wire.names.KeptHistory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A row and its history at one epoch.
 *
 * @param nowMillis the epoch's batch time
 * @param row with the kept fields at least
 * @param log the row of the history's table
 */
public record RowPast(
        Schema table,
        KeptHistory kept,
        long epoch,
        boolean stale,
        long nowMillis,
        @Nullable Row row,
        @Nullable Row log) {
    /** The newest changes that are kept, oldest first, and the time of the newest one that is not. */
    private record Kept(List<PastChange> changes, long droppedThrough) {}

    public static RefusedException noneOf(String table) {
        return RefusedException.invalid("table '" + table + "' has no history: the job declares one with keepHistory");
    }

    /** It leaves out the making of a row whose kept fields have their defaults. */
    public History history() {
        Kept all = changes();
        long completeAfter = Math.max(
                all.droppedThrough, kept.completeAfter(nowMillis, kept.since().keySet()));
        List<History.Change> shown = new ArrayList<>();
        long bytes = 0;
        for (int i = all.changes.size() - 1; i >= 0; i--) {
            PastChange change = all.changes.get(i);
            if (change.timeMillis() <= nowMillis - kept.keepMillis()) continue;
            List<PastChange.Value> values = valuesOf(change, kept.since().keySet());
            if (change.exists() && values.stream().allMatch(value -> Arrays.equals(value.before(), value.after())))
                continue;
            History.Change next = show(change, values);
            bytes += next.before().sizeBytes() + next.after().sizeBytes();
            if (bytes > Listing.PAGE_BYTES)
                return new History(epoch, stale, Math.max(completeAfter, change.timeMillis()), shown);
            shown.add(next);
        }
        return new History(epoch, stale, completeAfter, shown);
    }

    /** @param chosen none for all the kept fields */
    public ReadResult asOf(long timeMillis, List<String> chosen) {
        List<String> fields = chosen.isEmpty() ? List.copyOf(kept.since().keySet()) : chosen;
        Schema shown = table.select(fields);
        for (String field : fields)
            if (!kept.since().containsKey(field))
                throw RefusedException.invalid("the history of '%s' does not keep '%s'; it keeps %s"
                        .formatted(table.name(), field, kept.since().keySet()));
        if (timeMillis > nowMillis && !stale)
            throw RefusedException.invalid(
                    "the time %d is yet to come: the cluster's batch time is %d".formatted(timeMillis, nowMillis));
        Kept all = changes();
        long earliest = Math.max(all.droppedThrough, kept.completeAfter(nowMillis, fields));
        if (timeMillis < earliest)
            throw RefusedException.invalid(
                    "the time %d is not kept: this row's history goes back to %d (%s), in milliseconds since 1970"
                            .formatted(timeMillis, earliest, Instant.ofEpochMilli(earliest)));
        // From the newest, since an expiry is dated by its deadline, which may lie before a write that was made up
        // late.
        int next = all.changes.size();
        while (next > 0 && all.changes.get(next - 1).timeMillis() > timeMillis) next--;
        if (next < all.changes.size()) {
            PastChange change = all.changes.get(next);
            return result(change.existed() ? rowOf(valuesOf(change, fields), PastChange.Value::before) : null);
        }
        if (row != null) return result(Rows.narrowed(row, shown));
        // Reads miss a row from its deadline on, but after a burst of expiries the log may not have that change yet.
        PastChange last = all.changes.isEmpty() ? null : all.changes.get(all.changes.size() - 1);
        if (last == null || !last.exists() || last.timeMillis() <= kept.completeAfter(nowMillis, fields))
            return result(null);
        return result(rowOf(valuesOf(last, fields), PastChange.Value::after));
    }

    private ReadResult result(@Nullable Row then) {
        return new ReadResult(epoch, stale, false, then);
    }

    /** The log holds some more than the limit, since it is cut only now and then. */
    private Kept changes() {
        if (log == null) return new Kept(List.of(), 0);
        List<PastChange> all = PastChange.decodeAll(log.getBytes(PastChange.CHANGES));
        int surplus = Math.max(0, all.size() - kept.mostChanges());
        return new Kept(
                all.subList(surplus, all.size()),
                surplus == 0
                        ? log.getLong(PastChange.DROPPED_THROUGH)
                        : all.get(surplus - 1).timeMillis());
    }

    private List<PastChange.Value> valuesOf(PastChange change, Collection<String> fields) {
        return change.values().stream()
                .filter(value -> fields.contains(nameOf(value)))
                .toList();
    }

    private History.Change show(PastChange change, List<PastChange.Value> values) {
        return new History.Change(
                change.epoch(),
                change.timeMillis(),
                History.Cause.valueOf(change.cause().name()),
                change.cause() == PastChange.Cause.UPDATE ? change.account() : null,
                change.existed(),
                change.exists(),
                rowOf(values, PastChange.Value::before),
                rowOf(values, PastChange.Value::after));
    }

    private Row rowOf(List<PastChange.Value> values, Function<PastChange.Value, byte[]> side) {
        return new Row(
                table.select(values.stream().map(this::nameOf).toList()),
                Packed.concat(values.stream().map(side).toArray(byte[][]::new)));
    }

    private String nameOf(PastChange.Value value) {
        return table.fields().get(value.field()).name();
    }
}
