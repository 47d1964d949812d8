package io.tidetable.engine.upgrade;

import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.engine.definition.Catalogs;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.upgrade.ReleasedBatch;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link StoredBatch}, as 0.6.0 and earlier releases kept it in rows of the table of dead letters.
 *
 * @param keys those of the rows, which must be removed in the epoch that applies the rest
 * @param rest the events that the release had yet to apply, in today's form
 */
public record StoredBatchRows(List<byte[]> keys, List<ReleasedBatch.Run> rest) {
    /** May throw {@code Rows.GoneException}. */
    public static StoredBatchRows read(Program.Stored stored, String source) {
        List<byte[]> keys = new ArrayList<>();
        var joined = new ByteArrayOutputStream();
        for (byte[] row;
                (row = stored.rows().read(0, key(keys.size()), stored.epoch(), stored.timeMillis())) != null; ) {
            PackedReader in = new PackedReader(row, 0, row.length);
            for (int field = 0; field < Catalogs.RECORD; field++) in.skip(in.length());
            int from = in.skip(in.length());
            joined.write(row, from, in.position() - from);
            keys.add(key(keys.size()));
        }
        byte[] batch = joined.toByteArray();
        byte[] rest = Arrays.copyOfRange(batch, Packed.skipRecords(batch, 0, stored.applied()), batch.length);
        return new StoredBatchRows(keys, ReleasedBatch.runs(source, stored.stream(), rest));
    }

    private static byte[] key(int part) {
        return (StoredBatch.PARTITION + "-stored-batch-" + part).getBytes(StandardCharsets.UTF_8);
    }
}
