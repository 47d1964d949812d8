package io.tidetable.engine;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.Varint;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (Object value : values) {
            switch (value) {
                case Long number -> addVarint(out, Packed.zigzag(number));
                case Integer choice -> addVarint(out, choice);
                case Double number ->
                    out.writeBytes(ByteBuffer.allocate(Double.BYTES)
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .putLong(Double.doubleToLongBits(number))
                            .array());
                case Boolean flag -> addVarint(out, flag ? 1 : 0);
                case String text -> addSized(out, text.getBytes(StandardCharsets.ISO_8859_1));
                case List<?> floats -> {
                    addVarint(out, floats.size());
                    ByteBuffer elements =
                            ByteBuffer.allocate(floats.size() * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
                    for (Object element : floats) elements.putInt(Float.floatToIntBits((Float) element));
                    out.writeBytes(elements.array());
                }
                default -> throw new IllegalArgumentException(value.toString());
            }
        }
        return out.toByteArray();
    }

    static byte[] batch(List<byte[]> records) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (byte[] record : records) addSized(out, record);
        return out.toByteArray();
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
                        case DOUBLE ->
                            ByteBuffer.wrap(bytes)
                                    .order(ByteOrder.LITTLE_ENDIAN)
                                    .getDouble(in.skip(Long.BYTES));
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

    private static void addVarint(ByteArrayOutputStream out, long value) {
        byte[] bytes = new byte[Varint.varintSize(value)];
        Packed.putVarint(bytes, 0, value);
        out.writeBytes(bytes);
    }

    private static void addSized(ByteArrayOutputStream out, byte[] bytes) {
        addVarint(out, bytes.length);
        out.writeBytes(bytes);
    }

    static byte[] sized(byte[] bytes, PackedReader in) {
        int length = in.length();
        return Arrays.copyOfRange(bytes, in.skip(length), in.position());
    }
}
