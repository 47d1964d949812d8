package io.tidetable.wire.join;

import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One field of a record that a join keeps. Such a record names its fields, since their packed order differs from cluster to cluster.
 * It is a run of these, without the fields that have their defaults:
 *
 * <pre>tag: int | the value, packed</pre>
 *
 * The tag has the CRC-32C of the field's name in its upper 29 bits, and the type below.
 *
 * @param from where the packed value starts among the record's bytes
 */
public record TaggedValue(int tag, int from, int length) {
    /** The stored number of each type is its place here. */
    private static final List<FieldType> TYPES = List.of(
            FieldType.INTEGER,
            FieldType.DOUBLE,
            FieldType.BOOLEAN,
            FieldType.CHOICE,
            FieldType.STRING,
            FieldType.BYTES,
            FieldType.FLOATS);

    private static final int TYPE_MASK = 7;

    public static int tagOf(String field, FieldType type) {
        var crc = new CRC32C();
        crc.update(field.getBytes(StandardCharsets.UTF_8));
        return ((int) crc.getValue() & ~TYPE_MASK) | TYPES.indexOf(type);
    }

    /** @throws MalformedException if the bytes from there on are no such record */
    public static List<TaggedValue> allIn(byte[] record, int from) {
        List<TaggedValue> values = new ArrayList<>();
        var bytes = ByteBuffer.wrap(record);
        for (var in = new PackedReader(record, from, record.length); in.hasMore(); ) {
            int tag = bytes.getInt(in.skip(Integer.BYTES));
            values.add(new TaggedValue(tag, in.position(), in.skipValue(typeOf(tag))));
        }
        return values;
    }

    public FieldType type() {
        return typeOf(tag);
    }

    private static FieldType typeOf(int tag) {
        if ((tag & TYPE_MASK) >= TYPES.size()) throw new MalformedException("a kept record has a field of no type");
        return TYPES.get(tag & TYPE_MASK);
    }
}
