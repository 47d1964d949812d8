package io.tidetable.client.internal.erasure;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Limits;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.erasure.KeyField;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.kind.SourceKind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the dead letters that belong to some rows: those whose record has a row's key in a field that holds the keys of its
 * table. The same text elsewhere, such as a video's number or a word of a comment, is no sign of whose event it is.
 */
final class LetterOwners {
    private static final String UPDATE_STAGE = "(update)";
    private static final Pattern CHANGES_STAGE = Pattern.compile("\\(changes of ([^.]+).*\\)");

    /** The update itself has only its table's number, which a restore may have given to another. */
    private static final Pattern UPDATED_TABLE = Pattern.compile("did not change table '([^']+)'");

    /** A name, with its value if that is a plain string or an integer. A parser would give up, since the JSON of a letter is often malformed. */
    private static final Pattern JSON_MEMBER =
            Pattern.compile("\"(\\w+)\"\\s*+:\\s*+(?:\"([^\"\\\\]*+)\"|(-?\\d++)(?=\\s*+[,}]))?");

    private final Set<RowKey> rows;
    private final List<KeyField> keyFields;
    private final Catalog catalog;

    LetterOwners(Set<RowKey> rows, List<KeyField> keyFields, Catalog catalog) {
        this.rows = rows;
        this.keyFields = keyFields;
        this.catalog = catalog;
    }

    boolean own(Row letter) {
        String stage = letter.getString("stage");
        String source = letter.getString("source");
        byte[] record = letter.getBytes("record");
        Matcher changes = CHANGES_STAGE.matcher(stage);
        try {
            if (stage.equals(UPDATE_STAGE)) return ownUpdate(letter.getString("cause"), RowUpdate.CODEC.decode(record));
            if (changes.matches()) return isRow(changes.group(1), firstString(record));
            SourceKind kind = SourceKind.of(source);
            if (kind instanceof SourceKind.Import imports) return isRow(imports.table(), firstString(record));
            if (kind instanceof SourceKind.Undecoded undecoded)
                return ownJson(fieldsOf(stage, undecoded.source()), record);
            int number = catalog.sourceIndex(source);
            if (number < 0) return false;
            return stage.equals(Resent.READING_BUNDLE)
                    ? ownBundle(fieldsOf(stage, source), catalog.sources().get(number), record)
                    : ownPacked(fieldsOf(stage, source), catalog.sources().get(number), record);
        } catch (MalformedException e) {
            return false; // The record breaks off before any field that would tell.
        }
    }

    /** By its stage too, since a deploy may have given that another source. */
    private List<KeyField> fieldsOf(String stage, String source) {
        return keyFields.stream()
                .filter(key -> key.source().equals(source)
                        || (!stage.isEmpty() && key.stage().equals(stage)))
                .toList();
    }

    private boolean ownUpdate(String cause, RowUpdate update) {
        Matcher table = UPDATED_TABLE.matcher(cause);
        return table.find() && isRow(table.group(1), update.key());
    }

    private boolean ownPacked(List<KeyField> keys, Catalog.Source source, byte[] record) {
        PackedReader in = new PackedReader(record, 0, record.length);
        for (Catalog.Field field : source.fields()) {
            // A choice that is out of range must not hide the fields behind it.
            if (field.type() == FieldType.CHOICE) {
                if (in.hasMore()) in.varint();
            } else if (Values.readExact(field, record, in) instanceof byte[] value) {
                for (KeyField key : keys)
                    if (key.field().equals(field.name()) && isRow(key.table(), value)) return true;
            }
        }
        return false;
    }

    /** The letter is a row's only if all of its events are. */
    private boolean ownBundle(List<KeyField> keys, Catalog.Source source, byte[] events) {
        for (var in = new PackedReader(events, 0, events.length); in.hasMore(); )
            if (!ownPacked(keys, source, Arrays.copyOfRange(events, in.skip(in.length()), in.position()))) return false;
        return events.length > 0;
    }

    /** A name may come at several depths, or in each event of an array. The letter is a row's only if all of them agree. */
    private boolean ownJson(List<KeyField> keys, byte[] record) {
        Map<String, List<String>> valuesByName = JSON_MEMBER
                .matcher(new String(record, StandardCharsets.ISO_8859_1))
                .results()
                .collect(groupingBy(member -> member.group(1), mapping(LetterOwners::valueOf, toList())));
        for (KeyField key : keys) {
            List<String> values = valuesByName.get(key.field());
            if (values != null
                    && values.stream()
                            .allMatch(value -> isRow(key.table(), value.getBytes(StandardCharsets.ISO_8859_1))))
                return true;
        }
        return false;
    }

    /** Empty, which is no row's key, for any other kind of value. */
    private static String valueOf(MatchResult member) {
        return Objects.requireNonNullElse(member.group(member.group(2) == null ? 3 : 2), "");
    }

    private boolean isRow(String table, byte[] key) {
        return key.length > 0 && key.length <= Limits.KEY_BYTES && rows.contains(new RowKey(table, key));
    }

    private static byte[] firstString(byte[] record) {
        PackedReader in = new PackedReader(record, 0, record.length);
        return Arrays.copyOfRange(record, in.skip(in.length()), in.position());
    }
}
