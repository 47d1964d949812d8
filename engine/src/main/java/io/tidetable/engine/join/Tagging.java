package io.tidetable.engine.join;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.join.KeptEntry;
import io.tidetable.wire.join.TaggedValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the records of one side of a join into {@link KeptEntry entries}, and back. An entry may be an earlier job's. */
final class Tagging {
    private static final byte[] ZEROS = new byte[Double.BYTES];
    private static final ThreadLocal<Buffer> PACKED = ThreadLocal.withInitial(Buffer::new);

    /** A kept record has been acknowledged, so a later job's rules for events do not apply to it. */
    final Shape shape;

    /** By position: the tag of the field's name, and then those of its former names. */
    private final int[][] tags;

    /** @throws IllegalArgumentException if two fields have one tag */
    Tagging(Shape input) {
        shape = input.withoutRules();
        tags = new int[shape.width()][];
        Map<Integer, String> names = new HashMap<>();
        for (int position = 0; position < tags.length; position++) {
            String name = shape.field(position).name();
            FieldType type = shape.type(position);
            tags[position] = Stream.concat(Stream.of(name), shape.formerNamesOf(name))
                    .mapToInt(each -> TaggedValue.tagOf(each, type))
                    .toArray();
            String other = names.put(tags[position][0], name);
            if (other != null)
                throw new IllegalArgumentException(
                        "a join cannot tell the fields '%s' and '%s' of '%s' apart, since their names have one hash: rename either"
                                .formatted(other, name, shape.name()));
        }
    }

    byte[] entry(Slots record, long time, boolean matched) {
        Buffer buffer = PACKED.get();
        buffer.truncate(0);
        record.encode(buffer);
        byte[] packed = buffer.toArray();
        var entry = ByteBuffer.allocate(KeptEntry.VALUES + packed.length + tags.length * Integer.BYTES)
                .position(KeptEntry.VALUES);
        var in = new PackedReader(packed, 0, packed.length);
        for (int position = 0; position < tags.length && in.hasMore(); position++) {
            int from = in.position();
            int length = in.skipValue(shape.type(position));
            if (!Arrays.equals(packed, from, from + length, ZEROS, 0, defaultBytes(position)))
                entry.putInt(tags[position][0]).put(packed, from, length);
        }
        entry.putLong(0, time)
                .putInt(KeptEntry.LENGTH, entry.position() - KeptEntry.NEXT)
                .put(KeptEntry.MATCHED, (byte) (matched ? 1 : 0));
        return Arrays.copyOf(entry.array(), entry.position());
    }

    /** The record is valid until this thread's next call. */
    Slots read(byte[] entry, Slots into) {
        List<TaggedValue> values = TaggedValue.allIn(entry, KeptEntry.VALUES);
        Buffer packed = PACKED.get();
        packed.truncate(0);
        for (int position = 0; position < tags.length; position++) {
            TaggedValue value = find(tags[position], values);
            if (value == null) packed.add(ZEROS, 0, defaultBytes(position));
            else packed.add(entry, value.from(), value.length());
        }
        into.decodeChecked(packed.start(), packed.end());
        return into;
    }

    private static @Nullable TaggedValue find(int[] tags, List<TaggedValue> values) {
        for (int tag : tags) for (TaggedValue value : values) if (value.tag() == tag) return value;
        return null;
    }

    private int defaultBytes(int position) {
        return shape.type(position) == FieldType.DOUBLE ? Double.BYTES : 1;
    }
}
