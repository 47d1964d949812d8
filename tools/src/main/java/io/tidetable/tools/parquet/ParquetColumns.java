package io.tidetable.tools.parquet;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.text.ListText;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** The columns of an export: the key, and then the chosen fields. No value is null. */
public final class ParquetColumns {
    private static final String KEY = "key";
    private static final String LIST = "list";
    private static final String ELEMENT = "element";

    private final Schema table;
    private final int[] chosen;
    private final Set<String> asBytes;
    private final MessageType type;

    /**
     * @param fields empty for all
     * @param asBytes the key and the strings that are to be binary columns
     */
    public ParquetColumns(Schema table, List<String> fields, Collection<String> asBytes) {
        this.table = table;
        this.asBytes = Set.copyOf(asBytes);
        chosen = fields.isEmpty()
                ? IntStream.range(0, table.fields().size()).toArray()
                : fields.stream().mapToInt(table::field).distinct().toArray();
        for (String name : asBytes)
            if (!name.equals(KEY) && table.fields().get(table.field(name)).type() != FieldType.STRING)
                throw new IllegalArgumentException(
                        "--as-bytes takes the key and strings, and '" + name + "' is neither");
        List<Type> columns = new ArrayList<>(List.of(text(KEY, KEY)));
        for (int field : chosen) columns.add(columnOf(table.fields().get(field)));
        if (columns.stream().filter(column -> column.getName().equals(KEY)).count() > 1)
            throw new IllegalArgumentException(
                    "the field 'key' has the name of the keys' column: leave it out with --fields");
        type = new MessageType(table.name(), columns);
    }

    MessageType type() {
        return type;
    }

    private Type columnOf(Catalog.Field field) {
        String name = field.name();
        return switch (field.type()) {
            case INTEGER -> Types.required(INT64).named(name);
            case DOUBLE -> Types.required(DOUBLE).named(name);
            case BOOLEAN -> Types.required(BOOLEAN).named(name);
            case BYTES -> Types.required(BINARY).named(name);
            case FLOATS -> Types.requiredList().requiredElement(FLOAT).named(name);
            case STRING, CHOICE ->
                isList(field)
                        ? Types.requiredList().element(text(name, ELEMENT)).named(name)
                        : text(name, name);
        };
    }

    private boolean isList(Catalog.Field field) {
        return field.holdsList() && !asBytes.contains(field.name());
    }

    private Type text(String field, String name) {
        var bytes = Types.required(BINARY);
        return (asBytes.contains(field) ? bytes : bytes.as(LogicalTypeAnnotation.stringType())).named(name);
    }

    void write(byte[] key, Row row, RecordConsumer out) {
        List<Object> values = row.exactValues();
        out.startMessage();
        out.startField(KEY, 0);
        out.addBinary(checked(KEY, key));
        out.endField(KEY, 0);
        for (int column = 1; column <= chosen.length; column++) {
            Catalog.Field field = table.fields().get(chosen[column - 1]);
            out.startField(field.name(), column);
            write(field, values.get(chosen[column - 1]), out);
            out.endField(field.name(), column);
        }
        out.endMessage();
    }

    private void write(Catalog.Field field, Object value, RecordConsumer out) {
        switch (field.type()) {
            case INTEGER -> out.addLong((Long) value);
            case DOUBLE -> out.addDouble((Double) value);
            case BOOLEAN -> out.addBoolean((Boolean) value);
            case BYTES -> out.addBinary(Binary.fromConstantByteArray((byte[]) value));
            case CHOICE -> out.addBinary(Binary.fromString((String) value));
            case FLOATS -> {
                float[] vector = (float[]) value;
                writeList(vector.length, at -> out.addFloat(vector[at]), out);
            }
            case STRING -> {
                if (isList(field)) {
                    List<String> items = ListText.items((byte[]) value);
                    writeList(items.size(), at -> out.addBinary(Binary.fromString(items.get(at))), out);
                } else out.addBinary(checked(field.name(), (byte[]) value));
            }
        }
    }

    private static void writeList(int size, IntConsumer element, RecordConsumer out) {
        out.startGroup();
        if (size > 0) out.startField(LIST, 0);
        for (int at = 0; at < size; at++) {
            out.startGroup();
            out.startField(ELEMENT, 0);
            element.accept(at);
            out.endField(ELEMENT, 0);
            out.endGroup();
        }
        if (size > 0) out.endField(LIST, 0);
        out.endGroup();
    }

    /** Readers refuse a whole file whose text column has other bytes. */
    private Binary checked(String column, byte[] bytes) {
        try {
            if (!asBytes.contains(column)) StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
            return Binary.fromConstantByteArray(bytes);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(
                    "some row's '%s' is not UTF-8, as text in Parquet must be: add --as-bytes %<s".formatted(column),
                    e);
        }
    }
}
