package io.tidetable.client.internal.erasure;

import io.tidetable.client.Row;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.join.KeptEntry;
import io.tidetable.wire.join.TaggedValue;
import io.tidetable.wire.text.ListText;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds some keys in records. In bytes of an unknown form a key counts wherever it stands, and a number counts if it spells a key. */
final class KeyMentions {
    private static final Pattern PLACE_IN_CODE = Pattern.compile(" at [^ :]+:-?\\d+$");

    private final Set<ByteBuffer> keys;
    private final int[] lengths;

    KeyMentions(List<byte[]> keys) {
        this.keys = keys.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
        lengths = keys.stream().mapToInt(key -> key.length).distinct().toArray();
    }

    /** A key counts inside a longer word too, since such a letter is only named. */
    boolean inDeadLetter(Row letter, Catalog catalog) {
        return inDeadLetter(letter, catalog, this::anywhere);
    }

    /** As in {@link #inRecord}, since the erasure waits for such a letter. */
    boolean inNewLetter(Row letter, Catalog catalog) {
        return inDeadLetter(letter, catalog, this::asWord);
    }

    private boolean inDeadLetter(Row letter, Catalog catalog, Predicate<byte[]> inText) {
        String cause = PLACE_IN_CODE.matcher(letter.getString("cause")).replaceFirst("");
        if (inText.test(cause.getBytes(StandardCharsets.UTF_8))) return true;
        byte[] record = letter.getBytes("record");
        int source = catalog.sourceIndex(letter.getString("source"));
        return source < 0
                ? anywhere(record)
                : inFields(catalog.sources().get(source).fields(), record, inText);
    }

    /** In text a key counts only as a whole word, so the erasure of {@code u1} does not wait for the records of {@code u12}. */
    boolean inRecord(List<Catalog.Field> fields, byte[] record) {
        return inFields(fields, record, this::asWord);
    }

    /** As {@link #inRecord}, for what follows the length in a {@link KeptEntry}. */
    boolean inKeptRecord(byte[] rest) {
        try {
            for (TaggedValue value : TaggedValue.allIn(rest, KeptEntry.VALUES - KeptEntry.NEXT)) {
                if (value.type() == FieldType.CHOICE) continue;
                var field = new Catalog.Field("", value.type(), value.length(), List.of(), Long.MIN_VALUE, false);
                if (inRecord(List.of(field), Arrays.copyOfRange(rest, value.from(), value.from() + value.length())))
                    return true;
            }
            return false;
        } catch (MalformedException e) {
            return anywhere(rest);
        }
    }

    boolean inRow(byte[] key, Row row) {
        return asWord(key) || inRecord(row.schema().fields(), row.packed());
    }

    private boolean inFields(List<Catalog.Field> fields, byte[] record, Predicate<byte[]> inText) {
        PackedReader in = new PackedReader(record, 0, record.length);
        try {
            for (Catalog.Field field : fields) {
                Object value = Values.readExact(field, record, in);
                if (field.type() == FieldType.STRING && inText.test((byte[]) value)) return true;
                if (field.holdsList()
                        && ListText.items((byte[]) value).stream()
                                .anyMatch(item -> inText.test(item.getBytes(StandardCharsets.UTF_8)))) return true;
                if (field.type() == FieldType.BYTES && anywhere((byte[]) value)) return true;
                if (value instanceof Long whole
                        && keys.contains(ByteBuffer.wrap(whole.toString().getBytes(StandardCharsets.UTF_8))))
                    return true;
            }
        } catch (MalformedException e) {
            return anywhere(record);
        }
        // A record that breaks its schema may hold more than its fields show.
        return in.hasMore() && anywhere(record);
    }

    private boolean anywhere(byte[] bytes) {
        for (int at = 0; at < bytes.length; at++) for (int length : lengths) if (isKey(bytes, at, length)) return true;
        return false;
    }

    private boolean asWord(byte[] text) {
        for (int at = 0; at < text.length; at++) {
            if (isPartOfWord(text, at - 1)) continue;
            for (int length : lengths) if (!isPartOfWord(text, at + length) && isKey(text, at, length)) return true;
        }
        return false;
    }

    private boolean isKey(byte[] bytes, int at, int length) {
        return at + length <= bytes.length && keys.contains(ByteBuffer.wrap(bytes, at, length));
    }

    /** Letters, digits, and all that is not ASCII. */
    private static boolean isPartOfWord(byte[] text, int at) {
        return at >= 0 && at < text.length && (text[at] < 0 || Character.isLetterOrDigit(text[at]));
    }
}
