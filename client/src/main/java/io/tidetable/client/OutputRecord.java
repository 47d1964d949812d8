package io.tidetable.client;

import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.Outputs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One committed record of an output.
 *
 * @param timeMillis the batch time of its epoch
 * @param fields the first is the key
 */
public record OutputRecord(long epoch, long timeMillis, Row fields) {
    public String key() {
        return new String(keyBytes(), StandardCharsets.UTF_8);
    }

    public byte[] keyBytes() {
        var in = new PackedReader(fields.packed(), 0, fields.packed().length);
        int from = in.skip(in.length());
        return Arrays.copyOfRange(fields.packed(), from, in.position());
    }

    /** Which of a {@link OutputCursor#offset cursor's offsets} counts this record. */
    public int shard() {
        byte[] key = keyBytes();
        return Outputs.shardOf(Partitioning.hash(key, 0, key.length));
    }

    /** The records of a batch. */
    public static List<OutputRecord> of(Schema output, Reply.OutputBatch batch) {
        List<OutputRecord> records = new ArrayList<>();
        Schema then = output.asOf(batch.epoch(), batch.timeMillis());
        var in = new PackedReader(batch.records(), 0, batch.records().length);
        while (in.hasMore()) {
            int from = in.skip(in.length());
            var fields = new Row(then, Arrays.copyOfRange(batch.records(), from, in.position()));
            records.add(new OutputRecord(batch.epoch(), batch.timeMillis(), fields));
        }
        return records;
    }
}
