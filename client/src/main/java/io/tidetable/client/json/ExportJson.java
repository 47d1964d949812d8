package io.tidetable.client.json;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.UnknownNameException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonToken;

/**
 * The lines of an export: {@code {"key": …, "epoch": …, "row": {…}}}. A key that is not UTF-8 is given as
 * {@code "key_base64"} instead.
 */
public final class ExportJson {
    private static final String KEY = "key";
    private static final String BINARY_KEY = "key_base64";
    private static final String EPOCH = "epoch";
    private static final String ROW = "row";

    private final Schema table;
    private final EventJson fields;

    /** Reads lines of this table into batches for its import source. */
    public ExportJson(Schema table, EventJson fields) {
        this.table = table;
        this.fields = fields;
    }

    public static void write(JsonGenerator out, byte[] key, long epoch, Row row) {
        out.writeStartObject();
        String text = new String(key, StandardCharsets.UTF_8);
        if (Arrays.equals(key, text.getBytes(StandardCharsets.UTF_8))) out.writeStringProperty(KEY, text);
        else out.writeBinaryProperty(BINARY_KEY, key);
        out.writeNumberProperty(EPOCH, epoch).writeName(ROW);
        RowJson.write(out, row);
        out.writeEndObject().writeRaw('\n');
    }

    /** @throws RefusedException naming the cause; the batch is then unchanged */
    public void add(byte[] json, int from, int to, EventBatch batch) {
        Json.addEvent(json, from, to, batch, in -> {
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
                        batch.setBytes(0, row.key(), 0, row.key().length);
                        hasKey = true;
                    }
                    case ROW -> {
                        Json.expectObject(token, "'row'");
                        fields.readFields(in, table, 1, batch);
                        hasRow = true;
                    }
                    case EPOCH -> in.skipChildren();
                    default ->
                        throw new UnknownNameException("part of a line", name, List.of(KEY, BINARY_KEY, EPOCH, ROW));
                }
            }
            if (!hasKey || !hasRow) throw RefusedException.invalid("'" + (hasKey ? ROW : KEY) + "' is missing");
        });
    }
}
