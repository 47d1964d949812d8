package io.tidetable.client.internal;

import io.tidetable.client.Row;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.MalformedException;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the dead letters that name any of some keys. A key counts only as a whole word, so erasing {@code u1} spares {@code u12}. */
final class KeyMentions {
    private static final Pattern PLACE_IN_CODE = Pattern.compile(" at [^ :]+:-?\\d+$");

    private final Set<ByteBuffer> keys;
    private final int[] lengths;

    KeyMentions(List<byte[]> keys) {
        this.keys = keys.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
        lengths = keys.stream().mapToInt(key -> key.length).distinct().toArray();
    }

    boolean inDeadLetter(Row letter, Catalog catalog) {
        String cause = PLACE_IN_CODE.matcher(letter.getString("cause")).replaceFirst("");
        if (asWord(cause.getBytes(StandardCharsets.UTF_8))) return true;
        byte[] record = letter.getBytes("record");
        int number = catalog.sourceIndex(letter.getString("source"));
        if (number < 0) return inUnknownForm(record);
        try {
            return inFields(catalog.sources().get(number).fields(), record);
        } catch (MalformedException e) {
            return inUnknownForm(record);
        }
    }

    private boolean inFields(List<Catalog.Field> fields, byte[] record) {
        PackedReader in = new PackedReader(record, 0, record.length);
        for (Catalog.Field field : fields) {
            Object value = Values.readExact(field, record, in);
            if (field.type() == FieldType.STRING && asWord((byte[]) value)) return true;
            if (value instanceof Long whole && asWord(whole.toString().getBytes(StandardCharsets.UTF_8))) return true;
            if (field.type() == FieldType.BYTES && inUnknownForm((byte[]) value)) return true;
        }
        // A record that breaks its schema may hold more than its fields show.
        return in.hasMore() && inUnknownForm(record);
    }

    /** Text, such as JSON that could not be decoded, or a binary form, such as an update that failed. */
    boolean inUnknownForm(byte[] bytes) {
        return asWord(bytes) || behindItsLength(bytes);
    }

    private boolean asWord(byte[] text) {
        for (int at = 0; at < text.length; at++) {
            if (isPartOfWord(text, at - 1)) continue;
            for (int length : lengths) if (!isPartOfWord(text, at + length) && isKey(text, at, length)) return true;
        }
        return false;
    }

    private boolean behindItsLength(byte[] bytes) {
        for (int length : lengths) {
            byte[] prefix = new byte[Packed.varintSize(length)];
            Packed.putVarint(prefix, 0, length);
            for (int at = prefix.length; at < bytes.length; at++) {
                if (Arrays.equals(bytes, at - prefix.length, at, prefix, 0, prefix.length) && isKey(bytes, at, length))
                    return true;
            }
        }
        return false;
    }

    private boolean isKey(byte[] bytes, int at, int length) {
        return at + length <= bytes.length && keys.contains(ByteBuffer.wrap(bytes, at, length));
    }

    /** Letters, digits, dashes and underscores, and all that is not ASCII. */
    private static boolean isPartOfWord(byte[] text, int at) {
        if (at < 0 || at >= text.length) return false;
        byte next = text[at];
        return next < 0 || Character.isLetterOrDigit(next) || next == '-' || next == '_';
    }
}
