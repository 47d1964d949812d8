package io.tidetable.engine;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Packed records as lists of Long, Double, Boolean, String (for bytes too), Integer (a choice) and lists of Float. */
final class Packing {
    private Packing() {}

    static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    static byte[] pack(Object... values) {
        Bytes out = new Bytes();
        for (Object value : values) {
            switch (value) {
                case Long number -> out.addVarint(Packed.zigzag(number));
                case Integer choice -> out.addVarint(choice);
                case Double number -> out.addLong(Double.doubleToLongBits(number));
                case Boolean flag -> out.addVarint(flag ? 1 : 0);
                case String text -> out.addSized(text.getBytes(StandardCharsets.ISO_8859_1), 0, text.length());
                case List<?> floats -> {
                    out.addVarint(floats.size());
                    for (Object element : floats) {
                        int at = out.extend(Float.BYTES);
                        Bytes.putInt(out.array(), at, Float.floatToIntBits((Float) element));
                    }
                }
                default -> throw new IllegalArgumentException(value.toString());
            }
        }
        return out.toArray();
    }

    static byte[] batch(List<byte[]> records) {
        Bytes out = new Bytes();
        for (byte[] record : records) out.addSized(record, 0, record.length);
        return out.toArray();
    }

    static List<Object> unpack(List<Catalog.Field> fields, byte[] packed) {
        byte[] bytes = Arrays.copyOf(packed, packed.length + Long.BYTES * fields.size());
        PackedReader in = new PackedReader(bytes, 0, bytes.length);
        List<Object> values = new ArrayList<>();
        for (Catalog.Field field : fields) {
            values.add(
                    switch (field.type()) {
                        case INTEGER -> (Object) Packed.unzigzag(in.varint());
                        case CHOICE -> (int) in.varint();
                        case DOUBLE -> Double.longBitsToDouble(Bytes.getLong(bytes, in.skip(Long.BYTES)));
                        case BOOLEAN -> in.varint() != 0;
                        case STRING, BYTES -> new String(sized(bytes, in), StandardCharsets.ISO_8859_1);
                        case FLOATS -> {
                            boolean zeros = in.varint() == 0;
                            yield IntStream.range(0, field.size())
                                    .mapToObj(i -> zeros
                                            ? 0f
                                            : Float.intBitsToFloat(Bytes.getInt(bytes, in.skip(Float.BYTES))))
                                    .toList();
                        }
                    });
        }
        return values;
    }

    static byte[] sized(byte[] bytes, PackedReader in) {
        int length = in.length();
        return Arrays.copyOfRange(bytes, in.skip(length), in.position());
    }
}
