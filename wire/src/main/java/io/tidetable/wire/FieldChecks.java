package io.tidetable.wire;

import io.tidetable.wire.codec.MalformedException;

/** Holds what a request says of a field to the field's declaration. Each check throws a {@link MalformedException}. */
final class FieldChecks {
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

    static MalformedException invalid(Catalog.Field field, String problem) {
        return new MalformedException("field '" + field.name() + "' " + problem);
    }
}
