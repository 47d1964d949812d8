package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.tuple.Slots;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The rows of a partition whose deadline has passed while an earlier timer of theirs has yet to fire, as after an outage, in a
 * pause or in a burst. On time, the firing would have renewed their lifetime, so the epoch does that before anything else.
 * It imports each row whole, since a standby may have swept it away by then.
 */
final class Renewals {
    private record Name(int table, ByteBuffer key) {}

    private record Row(byte[] key, byte[] fields) {}

    private final Map<Name, Row> rows = new LinkedHashMap<>();
    private final Buffer packed = new Buffer();

    void add(int table, byte[] key, byte[] fields) {
        rows.put(new Name(table, ByteBuffer.wrap(key)), new Row(key, fields));
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** In the {@link Gatherer}'s form. */
    void writeTo(Buffer records, Plan plan) {
        records.truncate(0);
        Map<Integer, Slots> byTable = new HashMap<>();
        rows.forEach((name, row) -> {
            Plan.Stage stage = plan.importing(name.table);
            packed.truncate(0);
            packed.addVarint(row.key.length);
            packed.add(row.key, 0, row.key.length);
            packed.add(row.fields, 0, row.fields.length);
            // A packed row leaves out the defaults at its end, but a record of the input must have every field.
            Slots record = byTable.computeIfAbsent(name.table, _ -> new Slots(stage.input()));
            record.decode(packed.start(), packed.end());
            records.addSmall(stage.id());
            record.encode(records);
        });
    }
}
