package io.tidetable.engine.read;

import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.plan.Catalogs;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a {@link StoredBatch} in rows of the table of dead letters, which every job has, and whose keys name their partition.
 * As rows it is copied, recovered and purged like any others. They exist only in partial epochs, so no client sees them.
 */
public final class BatchRows {
    private static final int PART_BYTES = 256 << 10;

    private final Plan.Stage importing;
    private final Shuffle shuffle;
    private final ResentLetters letters;
    private final Slots row;

    BatchRows(Plan plan, Shuffle shuffle, ResentLetters letters) {
        this.shuffle = shuffle;
        this.letters = letters;
        importing = plan.importing(0);
        row = new Slots(importing.input());
    }

    void put(byte[] batch) {
        for (int at = 0; at < batch.length; at += PART_BYTES) {
            byte[] key = key(at / PART_BYTES);
            row.clear().setRun(row.shape().slot(0), key, 0, key.length);
            row.setRun(row.shape().slot(1 + Catalogs.RECORD), batch, at, Math.min(PART_BYTES, batch.length - at));
            shuffle.mark();
            shuffle.send(importing, row);
        }
    }

    void remove(int parts) {
        shuffle.mark();
        for (int part = 0; part < parts; part++) letters.remove(key(part));
    }

    /** The batch's bytes as they were {@link #put}, a row at a time. */
    public static List<byte[]> parts(Rows rows, long epoch, long timeMillis) {
        List<byte[]> parts = new ArrayList<>();
        for (byte[] row; (row = rows.read(0, key(parts.size()), epoch, timeMillis)) != null; ) {
            PackedReader in = new PackedReader(row, 0, row.length);
            for (int field = 0; field < Catalogs.RECORD; field++) in.skip(in.length());
            int from = in.skip(in.length());
            parts.add(Arrays.copyOfRange(row, from, in.position()));
        }
        return parts;
    }

    /** Some of the batch's events, as a packed batch. */
    static byte[] events(List<byte[]> parts, int skipped, int count) {
        var joined = new ByteArrayOutputStream();
        parts.forEach(joined::writeBytes);
        byte[] batch = joined.toByteArray();
        int from = Packed.skipRecords(batch, 0, skipped);
        return Arrays.copyOfRange(batch, from, Packed.skipRecords(batch, from, count));
    }

    private static byte[] key(int part) {
        return (StoredBatch.PARTITION + "-stored-batch-" + part).getBytes(StandardCharsets.UTF_8);
    }
}
