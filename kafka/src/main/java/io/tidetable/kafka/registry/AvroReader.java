package io.tidetable.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.time.TimeType;
import io.tidetable.wire.FieldType;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Reads the values of one Avro schema straight into the event, and skips what the source does not declare. */
final class AvroReader implements RegistryValues.ValueReader {
    /** Printing a longer decimal, or one of a larger scale, could hold up the reader. */
    private static final int MAX_DECIMAL_SIZE = 256;

    private interface Step {
        void read() throws IOException;
    }

    private interface Slice {
        void accept(byte[] bytes, int from, int length) throws IOException;
    }

    private final Event event;
    private final Step whole;

    private byte[] bytes = new byte[0];
    private int end;
    private BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, null);

    /** @param texts as {@link SchemaRegistry#texts} gives them */
    AvroReader(List<SchemaText> texts, Event event) {
        this.event = event;
        var parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        // A name has one definition. Of several versions, Confluent's serializers take the first.
        Map<String, String> byName = new LinkedHashMap<>();
        for (SchemaText text : texts) byName.putIfAbsent(text.name(), text.text());
        whole = step(byName.values().stream().map(parser::parse).toList().getLast(), "");
    }

    @Override
    public void read(byte[] value, int from, int to) throws IOException {
        bytes = value;
        end = to;
        in = DecoderFactory.get().binaryDecoder(value, from, to - from, in);
        whole.read();
        if (!in.isEnd()) throw new IOException("bytes are left over");
    }

    private Step step(Schema schema, String path) {
        if (!event.needs(path)) {
            event.reportUnread(path);
            reportInside(schema, path);
            return skip(schema, path);
        }
        if (schema.isUnion()) return union(schema, path);
        if (schema.getType() == Schema.Type.NULL) return event.onNull(path)::run;
        if (schema.getType() == Schema.Type.RECORD && event.holdsFields(path)) return record(schema, path);
        return event.field(path)
                .map(target -> time(schema, target).orElseGet(() -> value(schema, target)))
                .orElseGet(() -> record(schema, path));
    }

    /** Among several kinds of value, each has only its own names. A null has all of them, since it lacks nothing. */
    private Step union(Schema schema, String path) {
        RecordShape outer = event.shape;
        boolean hasKinds = schema.getTypes().size() > (schema.isNullable() ? 2 : 1);
        RecordShape ofNull = outer.blank();
        List<Step> branches = new ArrayList<>();
        for (Schema branch : schema.getTypes()) {
            if (hasKinds) event.shape = branch.isNullable() ? ofNull : outer.blank();
            Step step = step(branch, path);
            ofNull.lacking().and(event.shape.lacking());
            branches.add(hasKinds ? after(event.onBranch(event.shape), step) : step);
        }
        event.shape = outer;
        return () -> branches.get(in.readIndex()).read();
    }

    private static Step after(Runnable first, Step step) {
        return () -> {
            first.run();
            step.read();
        };
    }

    private Step member(Schema schema, String path) {
        Step step = step(schema, path);
        if (schema.isNullable() || event.holdsFields(path)) return step;
        return event.onAlwaysWritten(path).map(note -> after(note, step)).orElse(step);
    }

    private Step skip(Schema schema, String path) {
        if (!event.leadsToReplaced(path) || schema.getType() == Schema.Type.NULL)
            return () -> GenericDatumReader.skip(schema, in);
        if (schema.isUnion()) {
            List<Step> branches =
                    schema.getTypes().stream().map(branch -> skip(branch, path)).toList();
            return () -> branches.get(in.readIndex()).read();
        }
        Runnable found = event.onUnreadValue(path);
        List<Step> parts = schema.getType() == Schema.Type.RECORD
                ? schema.getFields().stream()
                        .map(field -> skip(field.schema(), Event.child(path, field.name())))
                        .toList()
                : List.of(() -> GenericDatumReader.skip(schema, in));
        return () -> {
            found.run();
            for (Step part : parts) part.read();
        };
    }

    private void reportInside(Schema unread, String path) {
        if (!event.heldDroppedField(path)) return;
        if (unread.isUnion()) unread.getTypes().forEach(branch -> reportInside(branch, path));
        if (unread.getType() != Schema.Type.RECORD) return;
        for (Schema.Field field : unread.getFields()) {
            String child = Event.child(path, field.name());
            event.shape.addUnread(child);
            reportInside(field.schema(), child);
        }
    }

    private Step record(Schema schema, String path) {
        if (schema.getType() != Schema.Type.RECORD) {
            return () -> {
                throw Event.notARecord(path, schema.getType().getName());
            };
        }
        Runnable found = event.onRecord(path);
        Step[] fields = schema.getFields().stream()
                .map(field -> member(field.schema(), pathOf(field, schema, path)))
                .toArray(Step[]::new);
        return () -> {
            found.run();
            for (Step field : fields) field.read();
        };
    }

    /** A field that producers have renamed is still found by its alias. */
    private String pathOf(Schema.Field field, Schema record, String parent) {
        return Stream.concat(
                        Stream.of(field.name()),
                        field.aliases().stream().filter(alias -> record.getField(alias) == null))
                .map(name -> Event.child(parent, name))
                .filter(event::needs)
                .findFirst()
                .orElse(Event.child(parent, field.name()));
    }

    private Step value(Schema schema, Target target) {
        return switch (schema.getType()) {
            case BOOLEAN -> () -> target.setBoolean(in.readBoolean());
            case INT -> () -> target.setInteger(in.readInt());
            case LONG -> () -> target.setInteger(in.readLong());
            case FLOAT -> () -> target.setReal(in.readFloat());
            case DOUBLE -> () -> target.setReal(in.readDouble());
            case STRING -> slice(schema, target::setText);
            case BYTES, FIXED -> slice(schema, meaningOfBytes(schema, target));
            case ENUM -> {
                List<Runnable> constants = schema.getEnumSymbols().stream()
                        .map(symbol -> target.constant(schema.getName(), symbol))
                        .toList();
                yield () -> constants.get(in.readEnum()).run();
            }
            case ARRAY -> vector(schema.getElementType().getType(), target);
            default -> refusal(target, "a " + schema.getType().getName());
        };
    }

    /** Debezium's own time types have no logical type, but only their name in Kafka Connect. */
    private Optional<Step> time(Schema schema, Target target) {
        TimeType.Conversion time = Optional.ofNullable(schema.getLogicalType())
                .flatMap(type -> TimeType.ofAvro(type.getName()))
                .or(() -> TimeType.ofConnect(schema.getProp("connect.name")))
                .map(type -> type.into(target.field()))
                .orElse(null);
        if (time == null) return Optional.empty();
        return switch (schema.getType()) {
            case INT -> Optional.of(() -> target.setInteger(time.ofCount(in.readInt())));
            case LONG -> Optional.of(() -> target.setInteger(time.ofCount(in.readLong())));
            case DOUBLE -> Optional.of(() -> target.setInteger(time.ofReal(in.readDouble())));
            case STRING ->
                Optional.of(slice(
                                schema,
                                (text, from, length) ->
                                        target.setInteger(time.ofText(new String(text, from, length, UTF_8)))))
                        .filter(_ -> time.parsesText());
            default -> Optional.empty();
        };
    }

    private static Slice meaningOfBytes(Schema schema, Target target) {
        return switch (schema.getLogicalType()) {
            case LogicalTypes.Decimal type ->
                (digits, from, length) ->
                        setDecimal(new BigDecimal(new BigInteger(digits, from, length), type.getScale()), target);
            case LogicalTypes.BigDecimal _ ->
                (bytes, from, length) -> setDecimal(bigDecimal(bytes, from, length), target);
            case LogicalTypes.Uuid _
            when target.field().type() == FieldType.STRING ->
                (bytes, from, length) -> {
                    ByteBuffer bits = ByteBuffer.wrap(bytes, from, length);
                    target.parse(new UUID(bits.getLong(), bits.getLong()).toString());
                };
            case LogicalTypes.Duration _
            when target.field().type() != FieldType.BYTES ->
                (_, _, _) -> {
                    throw target.wrongType("a duration in months and days");
                };
            case null, default -> target::setBytes;
        };
    }

    /** It holds its digits as bytes, and then its scale. Avro's own conversion would allocate whatever length the digits claim. */
    private static BigDecimal bigDecimal(byte[] bytes, int from, int length) throws IOException {
        BinaryDecoder parts = DecoderFactory.get().binaryDecoder(bytes, from, length, null);
        int size = parts.readInt();
        int start = from + length - parts.inputStream().available();
        parts.skipFixed(size);
        return new BigDecimal(new BigInteger(bytes, start, size), parts.readInt());
    }

    private static void setDecimal(BigDecimal value, Target target) {
        if (Math.max(value.unscaledValue().bitLength() / Byte.SIZE, Math.abs((long) value.scale())) > MAX_DECIMAL_SIZE)
            throw target.wrongType("so long a decimal");
        target.setDecimal(value);
    }

    private Step slice(Schema schema, Slice taker) {
        int fixedSize = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : -1;
        return () -> {
            long length = fixedSize >= 0 ? fixedSize : in.readLong();
            int left = in.inputStream().available();
            if (length < 0 || length > left)
                throw new EOFException("a length of " + length + " passes the value's end");
            taker.accept(bytes, end - left, (int) length);
            in.skipFixed((int) length);
        };
    }

    private Step vector(Schema.Type element, Target target) {
        if (element != Schema.Type.FLOAT && element != Schema.Type.DOUBLE)
            return refusal(target, "a list of type " + element.getName());
        var vector = target.new Vector();
        return () -> {
            vector.clear();
            for (long block = in.readArrayStart(); block > 0; block = in.arrayNext())
                for (long i = 0; i < block; i++)
                    vector.add(element == Schema.Type.FLOAT ? in.readFloat() : in.readDouble());
            vector.set();
        };
    }

    /** Only a value that takes this branch of its schema is refused. */
    private static Step refusal(Target target, String found) {
        return () -> {
            throw target.wrongType(found);
        };
    }
}
