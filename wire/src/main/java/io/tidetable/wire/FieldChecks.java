package io.tidetable.wire;

import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.text.ListText;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Holds what a request says of a field to the field's declaration. Each check throws a {@link MalformedException}. */
public final class FieldChecks {
    private FieldChecks() {}

    static void ordered(Catalog.Field field) {
        if (field.type() == FieldType.FLOATS) throw invalid(field, "is a vector, and vectors have no order");
    }

    static void value(Catalog.Field field, byte[] bytes, int from, int to) {
        PackedReader in = new PackedReader(bytes, from, to);
        switch (field.type()) {
            case INTEGER -> in.varint();
            case DOUBLE -> in.skip(Double.BYTES);
            case BOOLEAN -> {
                if ((bytes[in.skip(1)] & ~1) != 0) throw invalid(field, "is true or false");
            }
            case CHOICE -> {
                if (Long.compareUnsigned(in.varint(), field.choices().size()) >= 0)
                    throw invalid(field, "is one of " + field.choices());
            }
            case STRING, BYTES -> {
                int length = in.length();
                if (length > field.size())
                    throw invalid(field, "holds at most " + field.size() + " bytes, not " + length);
                in.skip(length);
            }
            case FLOATS -> {
                int count = in.length();
                if (count != 0 && count != field.size())
                    throw invalid(field, "holds " + field.size() + " floats, not " + count);
                in.skip(count * Float.BYTES);
            }
        }
        if (in.hasMore()) throw invalid(field, "has bytes after its value");
    }

    /** Checks the lists in a {@link Packed} batch of records with those fields. */
    public static void lists(List<Catalog.Field> fields, byte[] batch) {
        if (fields.stream().noneMatch(Catalog.Field::holdsList)) return;
        for (var records = new PackedReader(batch, 0, batch.length); records.hasMore(); ) {
            var in = new PackedReader(batch, records.skip(records.length()), records.position());
            for (Catalog.Field field : fields) {
                if (!in.hasMore()) break;
                int from = in.position();
                in.skipValue(field.type());
                if (field.holdsList()) list(field, batch, from, in.position());
            }
        }
    }

    /** For a value that is to be stored. A test may name any string, since rows from earlier releases may hold any. */
    static void list(Catalog.Field field, byte[] bytes, int from, int to) {
        byte[] list = Arrays.copyOfRange(bytes, to - new PackedReader(bytes, from, to).length(), to);
        if (!ListText.isOne(list, 0, list.length))
            throw invalid(field, "is a list of strings, as JSON without spaces or needless escapes");
        List<String> items = ListText.items(list);
        if (items.size() > field.mostItems())
            throw invalid(field, "holds at most " + field.mostItems() + " items, not " + items.size());
        if (items.stream().anyMatch(item -> item.getBytes(StandardCharsets.UTF_8).length > field.mostItemBytes()))
            throw invalid(field, "takes items of at most " + field.mostItemBytes() + " bytes");
    }

    static MalformedException invalid(Catalog.Field field, String problem) {
        return new MalformedException("field '" + field.name() + "' " + problem);
    }
}
