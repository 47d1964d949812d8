package io.tidetable.client.json;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.UnknownNameException;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.catalog.Deadlines;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * The lines of an export: {@code {"key": …, "epoch": …, "row": {…}}}. A key that is not UTF-8 is given as
 * {@code "key_base64"} instead. In a backup, a row that expires also has {@code "expires_ms"}, and
 * {@code "expired": true} if it is there only so that its expiry is reported. A row that holds packed records may have their
 * {@code "fields"}. A query's row that has only some of its table's fields has {@code "partial": true}.
 */
public final class ExportJson {
    private static final int PART_BYTES = 1 << 20;

    public static final String FIELDS = "fields";

    static final String KEY = "key";
    static final String BINARY_KEY = "key_base64";
    private static final String EPOCH = "epoch";
    private static final String EXPIRES = "expires_ms";
    private static final String EXPIRED = "expired";
    private static final String PARTIAL = "partial";
    private static final String ROW = "row";

    /** Says whether a row with a deadline had expired. Its packed fields lie between those positions. */
    public interface Expiry {
        Expiry NONE = (deadline, bytes, from, to) -> false;

        boolean hasPassed(long deadline, byte[] bytes, int from, int to);
    }

    private final Schema table;
    private final EventJson fields;
    private final LongAdder expired = new LongAdder();
    private final LongAdder skippedDeadlines = new LongAdder();

    /** Reads lines of this table into batches for its import source. Deadlines, and rows that had expired, are read only if the batch has a field for deadlines. */
    public ExportJson(Schema table, EventJson fields) {
        this.table = table;
        this.fields = fields;
    }

    /** How many lines it has left out, since their rows had expired. */
    public long expired() {
        return expired.sum();
    }

    /** Whether some line had a deadline for which its batch had no field. */
    public boolean skippedDeadlines() {
        return skippedDeadlines.sum() > 0;
    }

    /** Writes lines for a page that has only some of its table's fields. */
    public static void writePartial(JsonText out, RowPage page, long epoch) {
        write(out, page, epoch, Expiry.NONE, null, true, () -> {});
    }

    /** Writes a line for each of the page's rows, and returns their number. */
    public static int write(JsonText out, RowPage page, long epoch) {
        return write(out, page, epoch, Expiry.NONE);
    }

    /** The same, and marks the rows that had expired. */
    public static int write(JsonText out, RowPage page, long epoch, Expiry expiry) {
        return write(out, page, epoch, expiry, null);
    }

    /** @param fieldsOf gives a row's "fields" as JSON in ASCII, or null if it has none */
    public static int write(
            JsonText out, RowPage page, long epoch, Expiry expiry, @Nullable Function<Row, @Nullable String> fieldsOf) {
        return write(out, page, epoch, expiry, fieldsOf, false, () -> {});
    }

    /**
     * Hands the same lines over, about a mebibyte at a time. A packed vector leaves out its last zeros, so the text of one
     * page can take gigabytes.
     */
    public static int writeInParts(
            Consumer<byte[]> parts,
            RowPage page,
            long epoch,
            Expiry expiry,
            @Nullable Function<Row, @Nullable String> fieldsOf) {
        JsonText text = new JsonText((int) Math.min(4L * page.bytes().length, 2 * PART_BYTES));
        int rows = write(text, page, epoch, expiry, fieldsOf, false, () -> {
            if (text.size() >= PART_BYTES) parts.accept(text.take());
        });
        if (text.size() > 0) parts.accept(text.take());
        return rows;
    }

    private static int write(
            JsonText out,
            RowPage page,
            long epoch,
            Expiry expiry,
            @Nullable Function<Row, @Nullable String> fieldsOf,
            boolean partial,
            Runnable afterLine) {
        byte[] bytes = page.bytes();
        Schema given = page.table();
        boolean dated = hasDeadline(given);
        Schema own = dated
                ? new Schema(
                        given.name(),
                        given.number(),
                        given.fields().subList(1, given.fields().size()))
                : given;
        int rows = 0;
        for (PackedReader in = new PackedReader(bytes, 0, bytes.length); in.hasMore(); rows++) {
            int keyBytes = in.length();
            int key = in.skip(keyBytes);
            out.raw("{").key(bytes, key, keyBytes);
            int row = in.skip(in.length());
            out.name(EPOCH).number(epoch);
            if (partial) out.name(PARTIAL).raw("true");
            if (dated) {
                PackedReader start = new PackedReader(bytes, row, in.position());
                long deadline = Packed.unzigzag(start.varint());
                if (deadline != Deadlines.NEVER) out.name(EXPIRES).number(deadline);
                row = start.position();
                if (expiry.hasPassed(deadline, bytes, row, in.position()))
                    out.name(EXPIRED).raw("true");
            }
            out.name(ROW).row(own, bytes, row, in.position());
            String fields = fieldsOf == null
                    ? null
                    : fieldsOf.apply(new Row(own, Arrays.copyOfRange(bytes, row, in.position())));
            if (fields != null) out.name(FIELDS).raw(fields);
            out.raw("}\n");
            afterLine.run();
        }
        return rows;
    }

    /** @throws RefusedException naming the cause; the batch is then unchanged */
    public void add(byte[] json, int from, int to, EventBatch batch) {
        if (!PlainJson.addEvent(json, from, to, batch, in -> readAsWritten(in, batch))) parse(json, from, to, batch);
    }

    private void readAsWritten(PlainJson in, EventBatch batch) {
        PlainJson.require(in.firstMember() && in.nameIs(KEY));
        setKey(RowKey.of(table.name(), in.readString()), batch);
        PlainJson.require(in.nextMember());
        if (in.nameIs(EPOCH)) {
            in.skipValue();
            PlainJson.require(in.nextMember());
        }
        boolean dated = hasDeadline(batch.source());
        if (in.nameIs(EXPIRES)) {
            if (dated) in.readValue(1);
            else {
                in.skipValue();
                skippedDeadlines.increment();
            }
            PlainJson.require(in.nextMember());
        }
        PlainJson.require(in.nameIs(ROW));
        fields.readFields(in, table, dated ? 2 : 1);
        PlainJson.require(!in.nextMember());
    }

    private static boolean hasDeadline(Schema schema) {
        return schema.find(Deadlines.FIELD.name()) >= 0;
    }

    private static boolean isTrue(String name, JsonToken token) {
        if (!token.isBoolean()) throw RefusedException.invalid("'" + name + "' takes true or false");
        return token == JsonToken.VALUE_TRUE;
    }

    private static void setKey(RowKey row, EventBatch batch) {
        batch.setBytes(0, row.key(), 0, row.key().length);
    }

    /** As {@link #add}, by Jackson alone. */
    void parse(byte[] json, int from, int to, EventBatch batch) {
        Json.addEventIf(json, from, to, batch, in -> {
            boolean gone = false;
            boolean hasKey = false;
            boolean hasRow = false;
            for (String name; (name = in.nextName()) != null; ) {
                JsonToken token = in.nextToken();
                switch (name) {
                    case KEY, BINARY_KEY -> {
                        if (token != JsonToken.VALUE_STRING)
                            throw RefusedException.invalid("'" + name + "' takes a string");
                        RowKey row = name.equals(KEY)
                                ? RowKey.of(table.name(), in.getString())
                                : new RowKey(table.name(), in.getBinaryValue());
                        setKey(row, batch);
                        hasKey = true;
                    }
                    case ROW -> {
                        if (hasRow) throw RefusedException.invalid("'row' is named twice");
                        Json.expectObject(token, "'row'");
                        fields.readFields(in, table, hasDeadline(batch.source()) ? 2 : 1, batch);
                        hasRow = true;
                    }
                    case EPOCH, FIELDS -> in.skipChildren();
                    case EXPIRED -> gone = isTrue(name, token) && !hasDeadline(batch.source());
                    case PARTIAL -> {
                        if (isTrue(name, token))
                            throw RefusedException.invalid(
                                    "'query --fields' wrote this line, and importing it would reset the row's other fields."
                                            + " Import whole rows, or take 'partial' out of the line if that is meant");
                    }
                    case EXPIRES -> {
                        if (hasDeadline(batch.source())) JsonValues.read(in, 1, batch);
                        else {
                            in.skipChildren();
                            skippedDeadlines.increment();
                        }
                    }
                    default ->
                        throw new UnknownNameException("part of a line", name, List.of(KEY, BINARY_KEY, EPOCH, ROW));
                }
            }
            if (!hasKey || !hasRow) throw RefusedException.invalid("'" + (hasKey ? ROW : KEY) + "' is missing");
            if (gone) expired.increment();
            return !gone;
        });
    }
}
