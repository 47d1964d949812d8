package io.tidetable.tools.input;

import io.tidetable.client.Schema;
import io.tidetable.client.Where;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;

/** Gives some fields of imported rows the value of the row's key, which is each record's first field. */
final class KeyCopies {
    private KeyCopies() {}

    static byte[] in(byte[] batch, Schema source, BitSet fields) {
        var out = new ByteArrayOutputStream();
        for (var in = new PackedReader(batch, 0, batch.length); in.hasMore(); )
            out.writeBytes(Packed.sized(
                    filled(Arrays.copyOfRange(batch, in.skip(in.length()), in.position()), source, fields)));
        return out.toByteArray();
    }

    private static byte[] filled(byte[] record, Schema source, BitSet fields) {
        var in = new PackedReader(record, 0, record.length);
        int length = in.length();
        String key = new String(record, in.skip(length), length, StandardCharsets.UTF_8);
        var out = new ByteArrayOutputStream();
        out.write(record, 0, in.position());
        for (int number = 1; in.hasMore() || number < fields.length(); number++) {
            Catalog.Field field = source.fields().get(number);
            int start = in.position();
            int size = in.hasMore() ? in.skipValue(field.type()) : 0;
            if (fields.get(number))
                out.writeBytes(new Where(field.name(), Condition.Comparison.EQUAL, key)
                        .resolve(source)
                        .value());
            else if (size > 0) out.write(record, start, size);
            else out.writeBytes(new byte[field.type() == FieldType.DOUBLE ? Double.BYTES : 1]);
        }
        return out.toByteArray();
    }
}
