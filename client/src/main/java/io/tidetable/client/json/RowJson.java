package io.tidetable.client.json;

import io.tidetable.client.Row;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;

/** Rows as JSON objects. Bytes are Base64, and numbers that JSON lacks are the strings "NaN" and "Infinity". */
public final class RowJson {
    private static final SerializedString ZERO = new SerializedString("0.0");

    private RowJson() {}

    public static String toText(Row row) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator out = generator(text)) {
            write(out, row);
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    /** A generator that puts nothing between documents. */
    public static JsonGenerator generator(OutputStream out) {
        return Json.FACTORY.createGenerator(ObjectWriteContext.empty(), out);
    }

    public static void write(JsonGenerator out, @Nullable Row row) {
        if (row == null) {
            out.writeNull();
            return;
        }
        out.writeStartObject();
        PackedReader in = new PackedReader(row.packed(), 0, row.packed().length);
        for (Catalog.Field field : row.schema().fields()) {
            out.writeName(field.name());
            writeValue(out, Values.read(field, row.packed(), in));
        }
        out.writeEndObject();
    }

    /** @param value one of {@link Row#values} */
    public static void writeValue(JsonGenerator out, Object value) {
        if (value instanceof Long number) out.writeNumber(number.longValue());
        else if (value instanceof Double number) out.writeNumber(number.doubleValue());
        else if (value instanceof Boolean flag) out.writeBoolean(flag);
        else if (value instanceof String text) out.writeString(text);
        else if (value instanceof byte[] bytes) out.writeBinary(bytes);
        else {
            out.writeStartArray();
            for (float element : (float[]) value) {
                // Vectors are mostly zeros, and formatting a float is slow.
                if (Float.floatToRawIntBits(element) == 0) out.writeRawValue(ZERO);
                else out.writeNumber(element);
            }
            out.writeEndArray();
        }
    }
}
