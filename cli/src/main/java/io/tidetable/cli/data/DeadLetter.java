package io.tidetable.cli.data;

import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * A row of the dead-letter table.
 *
 * @param key its partition, its epoch, a count and, unless the first release made it, its time, joined by dashes
 * @param source the source that takes the record again, at the stage where it failed
 */
record DeadLetter(String key, long timeMillis, String stage, String source, String cause, byte[] record) {
    static final Comparator<DeadLetter> OLDEST_FIRST = Comparator.comparingLong(DeadLetter::timeMillis)
            .thenComparingInt(letter -> letter.key().length())
            .thenComparing(DeadLetter::key);

    private static final int SCAN_THREADS = 8;

    /** Visits those of one stage, or all, one at a time. */
    static void scan(Snapshot snapshot, @Nullable String stage, Consumer<DeadLetter> visitor) {
        Object lock = new Object();
        snapshot.scan(
                Catalog.DEAD_LETTERS,
                SCAN_THREADS,
                page -> page.forEach((key, row) -> {
                    DeadLetter letter = new DeadLetter(
                            new String(key, StandardCharsets.UTF_8),
                            row.getLong("time"),
                            row.getString("stage"),
                            row.getString("source"),
                            row.getString("cause"),
                            row.getBytes("record"));
                    synchronized (lock) {
                        if (stage == null || stage.equals(letter.stage)) visitor.accept(letter);
                    }
                }));
    }

    /** The record is given by its fields if it can be decoded, and otherwise as its bytes. */
    ObjectNode toJson(Tidetable client) {
        ObjectNode json = DataCommand.object()
                .put("key", key)
                .put("time", Instant.ofEpochMilli(timeMillis).toString())
                .put("stage", stage)
                .put("cause", cause);
        try {
            return json.putRawValue("record", new RawValue(new Row(client.source(source), record).toString()));
        } catch (MalformedException | UnknownNameException e) {
            return json.put("record_base64", record);
        }
    }
}
