package io.tidetable.system.kafka;

import io.tidetable.wire.FieldType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** A random Avro schema, whose records Avro's generic writer writes and its generic reader reads. */
final class RandomAvro extends RandomSchema {
    private final GenericData model = new GenericData();
    private final Schema schema;

    RandomAvro(long seed) {
        super(seed);
        model.addLogicalTypeConversion(new Conversions.DecimalConversion());
        model.addLogicalTypeConversion(new Conversions.BigDecimalConversion());
        model.addLogicalTypeConversion(new Conversions.UUIDConversion());
        model.addLogicalTypeConversion(new TimeConversions.TimestampMillisConversion());
        model.addLogicalTypeConversion(new TimeConversions.TimestampMicrosConversion());
        schema = record("", 2);
    }

    @Override
    String text() {
        return schema.toString();
    }

    private Schema record(String prefix, int depth) {
        List<Schema.Field> members = new ArrayList<>();
        for (int left = random.nextInt(2, 8); left > 0; left--) {
            String name = name("f");
            Schema type =
                    depth > 0 && random.nextInt(5) == 0 ? record(prefix + name + ".", depth - 1) : leaf(prefix + name);
            Schema none = Schema.create(Schema.Type.NULL);
            members.add(new Schema.Field(
                    name, oneOf(List.of(type, type, Schema.createUnion(none, type), Schema.createUnion(type, none)))));
        }
        return Schema.createRecord(name("R"), null, "shop", false, members);
    }

    private Schema leaf(String path) {
        Schema fixed = Schema.createFixed(name("F"), null, "shop", 16);
        if (random.nextInt(8) == 0) return Schema.createMap(Schema.createArray(fixed));
        Map.Entry<FieldType, Schema> chosen = oneOf(List.of(
                Map.entry(FieldType.BOOLEAN, Schema.create(Schema.Type.BOOLEAN)),
                Map.entry(FieldType.INTEGER, Schema.create(Schema.Type.INT)),
                Map.entry(FieldType.INTEGER, Schema.create(Schema.Type.LONG)),
                Map.entry(
                        FieldType.INTEGER, LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG))),
                Map.entry(
                        FieldType.INTEGER, LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG))),
                Map.entry(FieldType.DOUBLE, Schema.create(Schema.Type.FLOAT)),
                Map.entry(FieldType.DOUBLE, Schema.create(Schema.Type.DOUBLE)),
                Map.entry(FieldType.STRING, Schema.create(Schema.Type.STRING)),
                Map.entry(FieldType.STRING, Schema.createEnum(name("E"), null, "shop", List.of("A", "B", "C"))),
                Map.entry(
                        FieldType.STRING,
                        LogicalTypes.uuid().addToSchema(Schema.createFixed(name("U"), null, "shop", 16))),
                Map.entry(FieldType.STRING, LogicalTypes.decimal(20, 2).addToSchema(Schema.create(Schema.Type.BYTES))),
                Map.entry(
                        FieldType.STRING,
                        LogicalTypes.decimal(20, 2).addToSchema(Schema.createFixed(name("D"), null, "shop", 12))),
                Map.entry(FieldType.STRING, LogicalTypes.bigDecimal().addToSchema(Schema.create(Schema.Type.BYTES))),
                Map.entry(FieldType.BYTES, Schema.create(Schema.Type.BYTES)),
                Map.entry(FieldType.BYTES, fixed),
                Map.entry(FieldType.FLOATS, Schema.createArray(Schema.create(Schema.Type.FLOAT)))));
        mayDeclare(path, chosen.getKey());
        return chosen.getValue();
    }

    @Override
    byte[] nextValue() throws IOException {
        var bytes = new ByteArrayOutputStream();
        new GenericDatumWriter<>(schema, model)
                .write(value(schema), EncoderFactory.get().directBinaryEncoder(bytes, null));
        return bytes.toByteArray();
    }

    private Object value(Schema type) {
        String logical =
                type.getLogicalType() == null ? "" : type.getLogicalType().getName();
        if (logical.equals("uuid")) return new UUID(random.nextLong(), random.nextLong());
        if (logical.equals("decimal")) return BigDecimal.valueOf(number(), 2);
        if (logical.equals("big-decimal")) return BigDecimal.valueOf(number(), random.nextInt(-3, 9));
        if (!logical.isEmpty()) return Instant.ofEpochSecond(random.nextInt(), random.nextInt(1_000_000_000));
        return switch (type.getType()) {
            case NULL -> null;
            case BOOLEAN -> random.nextBoolean();
            case INT -> (int) number();
            case LONG -> number();
            case FLOAT -> (float) random.nextGaussian();
            case DOUBLE -> random.nextGaussian();
            case STRING -> word();
            case BYTES -> ByteBuffer.wrap(bytes(random.nextInt(5)));
            case FIXED -> new GenericData.Fixed(type, bytes(type.getFixedSize()));
            case ENUM -> new GenericData.EnumSymbol(type, oneOf(type.getEnumSymbols()));
            case ARRAY ->
                Stream.generate(() -> value(type.getElementType()))
                        .limit(VECTOR)
                        .toList();
            case MAP -> Map.of(word(), value(type.getValueType()));
            case UNION -> value(oneOf(type.getTypes()));
            case RECORD -> {
                var record = new GenericData.Record(type);
                for (Schema.Field field : type.getFields()) record.put(field.pos(), value(field.schema()));
                yield record;
            }
        };
    }

    @Override
    Map<String, Object> read(byte[] value) throws IOException {
        Map<String, Object> found = new HashMap<>();
        collect(
                "",
                new GenericDatumReader<GenericRecord>(schema, schema, model)
                        .read(null, DecoderFactory.get().binaryDecoder(value, null)),
                found);
        return found;
    }

    private static void collect(String prefix, GenericRecord record, Map<String, Object> found) {
        for (Schema.Field field : record.getSchema().getFields()) {
            String path = prefix + field.name();
            switch (record.get(field.pos())) {
                case null -> {}
                case GenericRecord inner -> collect(path + ".", inner, found);
                case Integer number -> found.put(path, (long) number);
                case Float real -> found.put(path, (double) real);
                case Instant time -> found.put(path, time.toEpochMilli());
                case BigDecimal decimal -> found.put(path, decimal.toPlainString());
                case GenericData.Fixed fixed -> found.put(path, fixed.bytes());
                case ByteBuffer buffer -> {
                    byte[] bytes = new byte[buffer.remaining()];
                    buffer.get(bytes);
                    found.put(path, bytes);
                }
                case Object other -> found.put(path, other);
            }
        }
    }
}
