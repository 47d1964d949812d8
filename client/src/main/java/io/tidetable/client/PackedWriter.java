package io.tidetable.client;

import io.tidetable.client.json.ListJson;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.text.ListText;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** A growing buffer of {@link Packed} values, each checked against its field. */
final class PackedWriter {
    private static final int VARINT_BYTES = 10;

    private byte[] bytes = new byte[32];
    private int size;

    /** Unlike {@link String#getBytes}, refuses a lone surrogate instead of changing it. */
    static byte[] utf8(String what, String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i)) && !Character.isSupplementaryCodePoint(text.codePointAt(i++)))
                throw RefusedException.invalid(what + " has a lone surrogate, which UTF-8 cannot hold");
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    byte[] array() {
        return bytes;
    }

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    void varint(long value) {
        reserve(VARINT_BYTES);
        size = Packed.putVarint(bytes, size, value);
    }

    void raw(byte[] source, int from, int length) {
        reserve(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
    }

    void putDefault(Catalog.Field field) {
        if (field.type() == FieldType.DOUBLE) putDouble(field, 0);
        else varint(0);
    }

    void putLong(Catalog.Field field, long value) {
        if (field.type() == FieldType.INTEGER) varint(Packed.zigzag(value));
        else if (field.type() == FieldType.DOUBLE) putDouble(field, (double) value);
        else throw Values.wrongType(field, Long.toString(value));
    }

    void putDouble(Catalog.Field field, double value) {
        if (field.type() != FieldType.DOUBLE) throw Values.wrongType(field, Double.toString(value));
        reserve(Double.BYTES);
        long bits = Double.doubleToRawLongBits(value);
        for (int i = 0; i < Double.BYTES; i++) bytes[size++] = (byte) (bits >>> (Byte.SIZE * i));
    }

    void putBoolean(Catalog.Field field, boolean value) {
        if (field.type() != FieldType.BOOLEAN) throw Values.wrongType(field, Boolean.toString(value));
        varint(value ? 1 : 0);
    }

    void putChoice(Catalog.Field field, int index) {
        if (index < 0 || index >= field.choices().size()) throw Values.wrongType(field, "choice number " + index);
        varint(index);
    }

    void putBytes(Catalog.Field field, byte[] source, int from, int length) {
        if (field.type() != FieldType.STRING && field.type() != FieldType.BYTES) throw Values.wrongType(field, "bytes");
        if (field.holdsList()) {
            putText(field, new String(source, from, length, StandardCharsets.UTF_8));
            return;
        }
        putLength(field, length);
        raw(source, from, length);
    }

    private void putList(Catalog.Field field, List<?> items) {
        if (items.size() > field.mostItems()) throw Values.wrongType(field, "a list of " + items.size());
        for (Object item : items) {
            if (!(item instanceof String text)) throw Values.wrongType(field, "a list of other things");
            int length = utf8("field '" + field.name() + "'", text).length;
            if (length > field.mostItemBytes())
                throw RefusedException.invalid("field '" + field.name() + "' takes items of at most "
                        + field.mostItemBytes() + " bytes, not an item of " + length + " bytes");
        }
        byte[] list = ListText.of(items.stream().map(String.class::cast).toList());
        putLength(field, list.length);
        raw(list, 0, list.length);
    }

    void putFloats(Catalog.Field field, float[] values) {
        if (field.type() != FieldType.FLOATS || values.length != field.size())
            throw Values.wrongType(field, "a list of " + values.length);
        varint(values.length);
        reserve(values.length * Float.BYTES);
        ByteBuffer.wrap(bytes)
                .position(size)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .put(values);
        size += values.length * Float.BYTES;
    }

    /** A string, a list as JSON, a choice's name, or bytes in Base64. */
    void putText(Catalog.Field field, CharSequence text) {
        switch (field.type()) {
            case STRING -> {
                if (field.holdsList())
                    putList(field, ListJson.parse(field, utf8("field '" + field.name() + "'", text.toString())));
                else putString(field, text);
            }
            case CHOICE -> varint(choiceIndex(field, text));
            case BYTES -> put(field, Values.parse(field, text.toString()));
            default -> throw Values.wrongType(field, "the string " + UnknownNameException.quote(text));
        }
    }

    /** Any of the types of {@link Row#values}, their narrower kin, or a list of numbers. */
    void put(Catalog.Field field, Object value) {
        if (value instanceof Long || value instanceof Integer) putLong(field, ((Number) value).longValue());
        else if (value instanceof Double || value instanceof Float) putDouble(field, ((Number) value).doubleValue());
        else if (value instanceof Boolean flag) putBoolean(field, flag);
        else if (field.type() == FieldType.DOUBLE && value instanceof String text && Values.isNonFinite(text))
            putDouble(field, Double.parseDouble(text));
        else if (value instanceof CharSequence text) putText(field, text);
        else if (value instanceof byte[] array) putBytes(field, array, 0, array.length);
        else if (value instanceof float[] floats) putFloats(field, floats);
        else if (value instanceof List<?> items && field.holdsList()) putList(field, items);
        else if (value instanceof List<?> numbers) putFloats(field, floats(field, numbers));
        else if (value instanceof BigInteger big && field.type() == FieldType.DOUBLE)
            put(field, Values.parse(field, big.toString()));
        else throw Values.wrongType(field, UnknownNameException.quote(value.toString()));
    }

    private static float[] floats(Catalog.Field field, List<?> numbers) {
        float[] floats = new float[numbers.size()];
        for (int i = 0; i < floats.length; i++) {
            Object element = numbers.get(i) instanceof String text && Values.isNonFinite(text)
                    ? Double.valueOf(text)
                    : numbers.get(i);
            if (!(element instanceof Number number)) throw Values.wrongType(field, "a list of other things");
            floats[i] = number.floatValue();
            if (Float.isInfinite(floats[i]) && Double.isFinite(number.doubleValue()))
                throw Values.wrongType(field, "a list with " + number);
        }
        return floats;
    }

    private static int choiceIndex(Catalog.Field field, CharSequence text) {
        for (int i = 0; i < field.choices().size(); i++) {
            if (field.choices().get(i).contentEquals(text)) return i;
        }
        throw Values.wrongType(field, UnknownNameException.quote(text));
    }

    /** ASCII, the usual case, is copied without making an object. */
    private void putString(Catalog.Field field, CharSequence text) {
        int start = size;
        int length = text.length();
        putLength(field, length);
        reserve(length);
        int seen = 0;
        for (int i = 0; i < length; i++) {
            char c = text.charAt(i);
            bytes[size + i] = (byte) c;
            seen |= c;
        }
        size += length;
        if (seen < 0x80) return;
        size = start;
        put(field, utf8("field '" + field.name() + "'", text.toString()));
    }

    private void putLength(Catalog.Field field, int length) {
        if (length > field.size())
            throw RefusedException.invalid(
                    "field '" + field.name() + "' holds at most " + field.size() + " bytes, not " + length);
        if (length == 0 && field.required())
            throw RefusedException.invalid("field '" + field.name() + "' cannot be empty");
        varint(length);
    }

    private void reserve(int more) {
        if (bytes.length - size < more) bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
}
