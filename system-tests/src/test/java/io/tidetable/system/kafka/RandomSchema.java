package io.tidetable.system.kafka;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A schema that is drawn from a seed, with a source that reads most of its fields. */
abstract class RandomSchema {
    static final int VECTOR = 2;

    final Random random;

    /** The first is in no schema. */
    final List<Catalog.Field> sourceFields = new ArrayList<>(List.of(field("absent", FieldType.INTEGER)));

    private int names;

    RandomSchema(long seed) {
        random = new Random(seed);
    }

    abstract String text();

    /** A random record, as it follows the schema's id. */
    abstract byte[] nextValue() throws IOException;

    /** What the format's own library finds in it, by path. A field that has no value is left out. */
    abstract Map<String, Object> read(byte[] value) throws IOException;

    final void mayDeclare(String path, FieldType type) {
        if (random.nextInt(4) > 0) sourceFields.add(field(path, type));
    }

    private static Catalog.Field field(String path, FieldType type) {
        return new Catalog.Field(path, type, type == FieldType.FLOATS ? VECTOR : 64, List.of(), Long.MIN_VALUE, false);
    }

    final String name(String prefix) {
        return prefix + ++names;
    }

    final <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Of any size, with the ends of the range among them. */
    final long number() {
        return random.nextInt(5) == 0
                ? oneOf(List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE))
                : random.nextLong() >> random.nextInt(64);
    }

    final String word() {
        return oneOf(List.of("", "tea", "Köln", "5 €", "a\"b\\u0041\n", "🐟"));
    }

    final byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
