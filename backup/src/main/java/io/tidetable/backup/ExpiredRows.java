package io.tidetable.backup;

import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.json.ExportJson;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.catalog.Deadlines;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the rows of a backup that were gone at a batch time. One that an unfired timer kept past its deadline was not.
 *
 * @param timers the {@link TimerDates} of the table's fields
 */
public record ExpiredRows(Schema table, Map<String, Long> timers, long timeMillis) implements ExportJson.Expiry {
    /** @throws IOException if a backup of that catalog could not tell which rows have expired, and which of those are to be reported */
    public static void requireKnown(Catalog catalog) throws IOException {
        if (!catalog.undatedWatches().isEmpty())
            throw new IOException("an earlier release did not record since when the job takes the changes of "
                    + catalog.undatedWatches()
                    + ". Give that date as 'tidetable status' says, and then run this again");
        if (!TimerDates.areUnnamed(catalog)) return;
        for (int table = 0; table < catalog.tables().size(); table++)
            if (catalog.isWatched(table) && catalog.tables().get(table).expiryMillis() > 0)
                throw new IOException(
                        "an earlier release deployed the job, and did not record which fields are timers. So"
                                + " a backup cannot tell which rows of '"
                                + catalog.tables().get(table).name()
                                + "' have expired. Run 'tidetable job deploy --again' once, and then this again");
    }

    /** Empty if the backup holds no such rows of that table. */
    public static Optional<ExpiredRows> in(Catalog catalog, String name, long batchMillis) {
        if (batchMillis == 0 || !catalog.isWatched(catalog.tableIndex(name))) return Optional.empty();
        return Optional.of(at(catalog, name, batchMillis));
    }

    /** The rows that a restored job has lost by that time. Its timers keep rows only while they are paused, and otherwise fire at once. */
    public static ExpiredRows afterRestore(Catalog catalog, String name, long batchMillis, boolean timersPaused) {
        ExpiredRows rows = at(catalog, name, batchMillis);
        return timersPaused ? rows : new ExpiredRows(rows.table, Map.of(), batchMillis);
    }

    /** The rows that are gone at that time, while timers that have not fired keep theirs. */
    public static ExpiredRows at(Catalog catalog, String name, long batchMillis) {
        int number = catalog.tableIndex(name);
        var table = new Schema(name, number, catalog.tables().get(number).fields());
        Map<String, Long> dates = TimerDates.of(catalog);
        Map<String, Long> timers = new LinkedHashMap<>();
        // Release 0.6.0 did not name its event timers. To keep a row in error does less harm than to lose one.
        long unnamed = IntStream.range(0, catalog.sources().size()).anyMatch(catalog::hasEventTime)
                ? TimerDates.ofEventTimers(catalog)
                : TimerDates.UNDATED;
        for (Catalog.Field field : table.fields()) {
            long since = dates.getOrDefault(name + "." + field.name(), unnamed);
            if (field.type() == FieldType.INTEGER && since != TimerDates.UNDATED) timers.put(field.name(), since);
        }
        return new ExpiredRows(table, timers, batchMillis);
    }

    @Override
    public boolean hasPassed(long deadline, byte[] bytes, int from, int to) {
        return isPast(deadline) && hasPassed(deadline, new Row(table, Arrays.copyOfRange(bytes, from, to)));
    }

    public boolean hasPassed(long deadline, Row row) {
        return isPast(deadline)
                && timers.entrySet().stream()
                        .noneMatch(timer -> TimerDates.keeps(row.getLong(timer.getKey()), timer.getValue(), deadline));
    }

    private boolean isPast(long deadline) {
        return deadline != Deadlines.NEVER && deadline <= timeMillis;
    }
}
