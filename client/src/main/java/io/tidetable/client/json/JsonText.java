package io.tidetable.client.json;

import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.RowSet;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.jobs.Lapse;
import io.tidetable.wire.text.ListText;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/**
 * A growing buffer of JSON, into which rows go straight from their packed form. Bytes are Base64, and numbers that JSON
 * lacks are the strings "NaN" and "Infinity". A string field whose bytes are not UTF-8 is {@code {"base64": …}}.
 */
public final class JsonText {
    private static final int NUMBER_BYTES = NumberOutput.MAX_DOUBLE_BYTES;

    private byte[] bytes;
    private int size;

    public JsonText(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    /** Adds ASCII as it is. */
    @SuppressWarnings("deprecation") // It takes each character's low byte, which is right for ASCII.
    public JsonText raw(String ascii) {
        reserve(ascii.length());
        ascii.getBytes(0, ascii.length(), bytes, size);
        size += ascii.length();
        return this;
    }

    /** Starts a member of the open object. The name must need no escapes, which is so for a field's. */
    public JsonText name(String name) {
        if (bytes[size - 1] != '{') put(',');
        put('"');
        raw(name).put('"');
        put(':');
        return this;
    }

    public JsonText number(long value) {
        reserve(NUMBER_BYTES);
        size = NumberOutput.outputLong(value, bytes, size);
        return this;
    }

    public JsonText row(@Nullable Row row) {
        return row == null ? raw("null") : row(row.schema(), row.packed(), 0, row.packed().length);
    }

    /** Leaves out the fields that a deploy had dropped when the record was made, and those that took their place only later. */
    public JsonText record(OutputRecord record) {
        Schema output = record.fields().schema();
        if (output.dropped().lapses().isEmpty()) return row(record.fields());
        byte[] packed = record.fields().packed();
        PackedReader in = new PackedReader(packed, 0, packed.length);
        put('{');
        for (Catalog.Field field : output.fields()) {
            if (!in.hasMore()) break;
            int start = size;
            name(field.name()).value(field, packed, in);
            for (Lapse lapse : output.dropped().lapses())
                if (lapse.covers(record.epoch(), record.timeMillis())
                        && lapse.fields().contains(field.name())) size = start;
        }
        put('}');
        return this;
    }

    public JsonText row(RowSet rows, int place) {
        return rows.found(place)
                ? row(rows.schema(place), rows.bytes(), rows.start(place), rows.end(place))
                : raw("null");
    }

    /** Adds a row's key to the open object, as "key", or as "key_base64" if it is not UTF-8. */
    public JsonText key(byte[] key, int from, int length) {
        return Json.isUtf8(key, from, length)
                ? name(ExportJson.KEY).string(key, from, length)
                : name(ExportJson.BINARY_KEY).base64(Arrays.copyOfRange(key, from, from + length));
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    int size() {
        return size;
    }

    /** Returns the text so far, and starts again. */
    byte[] take() {
        byte[] text = toBytes();
        size = 0;
        return text;
    }

    @Override
    public String toString() {
        return new String(bytes, 0, size, StandardCharsets.UTF_8);
    }

    JsonText row(Schema table, byte[] packed, int from, int to) {
        PackedReader in = new PackedReader(packed, from, to);
        List<Catalog.Field> fields = table.fields();
        put('{');
        for (int i = 0; i < fields.size(); i++) {
            int start = size;
            name(fields.get(i).name()).value(fields.get(i), packed, in);
            if (!table.isGiven(i)) size = start;
        }
        put('}');
        return this;
    }

    JsonText string(byte[] utf8, int from, int length) {
        if (isPlain(utf8, from, length)) return quoted(utf8, from, length);
        byte[] escaped =
                JsonStringEncoder.getInstance().quoteAsUTF8(new String(utf8, from, length, StandardCharsets.UTF_8));
        return quoted(escaped, 0, escaped.length);
    }

    JsonText base64(byte[] value) {
        byte[] encoded = Base64.getEncoder().encode(value);
        return quoted(encoded, 0, encoded.length);
    }

    private void value(Catalog.Field field, byte[] packed, PackedReader in) {
        switch (field.type()) {
            case INTEGER -> number(in.hasMore() ? Packed.unzigzag(in.varint()) : 0);
            case STRING -> {
                int length = in.hasMore() ? in.length() : 0;
                int from = in.skip(length);
                if (field.holdsList()
                        && ListText.isOne(packed, from, from + length)
                        && Json.isUtf8(packed, from, length)) list(packed, from, length);
                else if (isPlain(packed, from, length)) quoted(packed, from, length);
                else if (Json.isUtf8(packed, from, length)) string(packed, from, length);
                else
                    raw("{").name(Json.BASE64)
                            .base64(Arrays.copyOfRange(packed, from, from + length))
                            .put('}');
            }
            case BOOLEAN -> raw(in.hasMore() && packed[in.skip(1)] != 0 ? "true" : "false");
            case CHOICE -> string((String) Values.read(field, packed, in));
            case BYTES -> base64((byte[]) Values.read(field, packed, in));
            case DOUBLE -> real((Double) Values.read(field, packed, in));
            case FLOATS -> {
                int count = in.hasMore() ? in.length() : 0;
                floats(packed, in.skip(count * Float.BYTES), count, Math.max(count, field.size()));
            }
        }
    }

    /** Writes a float's shortest text, and returns where that ends. */
    public static int putFloat(float value, byte[] bytes, int at) {
        // Vectors are mostly zeros, and formatting a float is slow.
        if (Float.floatToRawIntBits(value) != 0) return NumberOutput.outputFloat(value, bytes, at);
        bytes[at] = '0';
        bytes[at + 1] = '.';
        bytes[at + 2] = '0';
        return at + 3;
    }

    private void list(byte[] text, int from, int length) {
        if (length == 0) raw(ListText.EMPTY);
        reserve(length);
        System.arraycopy(text, from, bytes, size, length);
        size += length;
    }

    private void real(double value) {
        reserve(NUMBER_BYTES);
        if (Double.isFinite(value)) size = NumberOutput.outputDouble(value, bytes, size);
        else string(Double.toString(value));
    }

    /** Past the {@code count} floats that are packed, the vector has zeros. */
    private void floats(byte[] packed, int from, int count, int length) {
        put('[');
        for (int i = 0; i < length; i++) {
            float value = i < count ? Values.floatAt(packed, from + i * Float.BYTES) : 0;
            reserve(1 + NUMBER_BYTES);
            if (i > 0) bytes[size++] = ',';
            if (Float.isFinite(value)) size = putFloat(value, bytes, size);
            else string(Float.toString(value));
        }
        put(']');
    }

    /** Half a surrogate pair, which a message may quote, becomes a question mark. */
    public JsonText string(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        return string(utf8, 0, utf8.length);
    }

    private JsonText quoted(byte[] source, int from, int length) {
        reserve(length + 2);
        bytes[size++] = '"';
        System.arraycopy(source, from, bytes, size, length);
        size += length;
        bytes[size++] = '"';
        return this;
    }

    /** Whether it is ASCII that needs no escapes. */
    private static boolean isPlain(byte[] text, int from, int length) {
        for (int i = from; i < from + length; i++) if (text[i] < ' ' || text[i] == '"' || text[i] == '\\') return false;
        return true;
    }

    private void put(char ascii) {
        reserve(1);
        bytes[size++] = (byte) ascii;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
}
