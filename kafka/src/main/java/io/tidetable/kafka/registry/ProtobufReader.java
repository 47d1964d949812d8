package io.tidetable.kafka.registry;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Reads the values of one Protobuf schema into the event, and skips what the source does not declare. */
final class ProtobufReader implements RegistryValues.ValueReader {
    private static final List<Integer> FIRST_MESSAGE = List.of(0);
    private static final int MAX_NESTING = 100;

    /**
     * @param set gives the event what the value holds
     * @param setZero does so for a value that proto3 has left out for being zero
     */
    private record Binding<V extends ProtoValue>(V value, Runnable set, Runnable setZero) {}

    private final ProtoTypes types;
    private final Event event;
    private final Map<List<Integer>, Binding<ProtoValue.Message>> messages = new HashMap<>();

    ProtobufReader(ProtoTypes types, Event event) {
        this.types = types;
        this.event = event;
    }

    @Override
    public void read(byte[] bytes, int from, int to) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(bytes, from, to - from);
        var message = messages.computeIfAbsent(messageIndexes(in), indexes -> message(types.message(indexes), ""));
        message.value.clear();
        message.value.readFields(in);
        message.set.run();
    }

    /** A value names its message by a counted list of indexes. A count of zero stands for the file's first message. */
    private static List<Integer> messageIndexes(CodedInputStream in) throws IOException {
        int count = in.readSInt32();
        if (count == 0) return FIRST_MESSAGE;
        if (count < 0 || count > MAX_NESTING) throw new IOException("it names no message");
        List<Integer> indexes = new ArrayList<>();
        while (indexes.size() < count) indexes.add(in.readSInt32());
        return indexes;
    }

    private Binding<ProtoValue.Message> message(ProtoTypes.Type type, String path) {
        var element = (MessageElement) type.element();
        List<FieldElement> fields = new ArrayList<>(element.getFields());
        element.getOneOfs().forEach(oneOf -> fields.addAll(oneOf.getFields()));
        SortedMap<Integer, ProtoValue> needed = new TreeMap<>();
        List<Runnable> steps = new ArrayList<>(List.of(event.onRecord(path)));
        for (FieldElement field : fields) {
            String child = Event.child(path, field.getName());
            if (!event.needs(child)) {
                event.reportUnread(child);
                continue;
            }
            Binding<?> binding = bind(field, type.name(), child);
            boolean omitsZero = type.proto3()
                    && field.getLabel() == null
                    && element.getFields().contains(field);
            Runnable absent = omitsZero && event.field(child).isPresent() ? binding.setZero : whenAbsent(field, child);
            needed.put(field.getTag(), binding.value);
            steps.add(() -> (binding.value.present ? binding.set : absent).run());
        }
        return new Binding<>(
                new ProtoValue.Message(needed), () -> steps.forEach(Runnable::run), ProtobufReader::leaveOut);
    }

    /** A field of proto2 may declare its own default. */
    private Runnable whenAbsent(FieldElement field, String path) {
        String declared = field.getDefaultValue();
        Target target = event.field(path).orElse(null);
        if (declared == null || target == null) return event.onNull(path);
        return target.constant(field.getType().substring(field.getType().lastIndexOf('.') + 1), declared);
    }

    private Binding<?> bind(FieldElement field, String scope, String path) {
        Target target = event.field(path).orElse(null);
        ProtoTypes.Type type = types.resolve(field.getType(), scope).orElse(null);
        boolean repeated = field.getLabel() == Field.Label.REPEATED;
        if (target == null) {
            if (!repeated && type != null && type.element() instanceof MessageElement) return message(type, path);
            return refusal(() -> Event.notARecord(path, (repeated ? "repeated " : "") + field.getType()));
        }
        if (repeated) return vector(field.getType(), target);
        if (type == null) return scalar(field.getType(), target);
        return type.element() instanceof EnumElement constants ? constant(constants, target) : wellKnown(type, target);
    }

    private static Binding<?> scalar(String type, Target target) {
        return switch (type) {
            case "bool" -> number(WIRETYPE_VARINT, bits -> target.setBoolean(bits != 0));
            case "int32" -> number(WIRETYPE_VARINT, bits -> target.setInteger(int32(bits)));
            case "int64" -> number(WIRETYPE_VARINT, target::setInteger);
            case "uint32" -> number(WIRETYPE_VARINT, bits -> target.setInteger(Integer.toUnsignedLong((int) bits)));
            case "uint64" -> number(WIRETYPE_VARINT, target::setUnsigned);
            case "sint32", "sint64" ->
                number(WIRETYPE_VARINT, bits -> target.setInteger(CodedInputStream.decodeZigZag64(bits)));
            case "fixed32" -> number(WIRETYPE_FIXED32, bits -> target.setInteger(Integer.toUnsignedLong((int) bits)));
            case "fixed64" -> number(WIRETYPE_FIXED64, target::setUnsigned);
            case "sfixed32" -> number(WIRETYPE_FIXED32, target::setInteger);
            case "sfixed64" -> number(WIRETYPE_FIXED64, target::setInteger);
            case "float" -> number(WIRETYPE_FIXED32, bits -> target.setReal(Float.intBitsToFloat((int) bits)));
            case "double" -> number(WIRETYPE_FIXED64, bits -> target.setReal(Double.longBitsToDouble(bits)));
            case "string", "bytes" -> bytes(type.equals("string"), target);
            default -> refusal(() -> target.wrongType("a " + type));
        };
    }

    private static void leaveOut() {}

    private static long int32(long bits) {
        return (int) bits;
    }

    private static Binding<?> number(int wireType, LongConsumer taker) {
        var value = new ProtoValue.Bits(wireType);
        Runnable set = () -> taker.accept(value.bits);
        return new Binding<>(value, set, set);
    }

    private static Binding<?> bytes(boolean isText, Target target) {
        var value = new ProtoValue.Bytes();
        Runnable set = isText
                ? () -> target.setText(value.bytes, 0, value.bytes.length)
                : () -> target.setBytes(value.bytes, 0, value.bytes.length);
        FieldType type = target.field().type();
        return new Binding<>(
                value, set, type == FieldType.STRING || type == FieldType.BYTES ? set : ProtobufReader::leaveOut);
    }

    private static Binding<?> constant(EnumElement type, Target target) {
        Map<Integer, Runnable> byNumber = new HashMap<>();
        type.getConstants()
                .forEach(each -> byNumber.putIfAbsent(each.getTag(), target.constant(type.getName(), each.getName())));
        return number(WIRETYPE_VARINT, bits -> {
            Runnable constant = byNumber.get((int) bits);
            if (constant == null || target.field().type() == FieldType.INTEGER) target.setInteger(int32(bits));
            else constant.run();
        });
    }

    private static Binding<?> vector(String element, Target target) {
        if (!element.matches("float|double")) return refusal(() -> target.wrongType("a list of type " + element));
        var vector = target.new Vector();
        return new Binding<>(
                new ProtoValue.Reals(vector, element.equals("double")), vector::set, ProtobufReader::leaveOut);
    }

    /** A wrapper gives its value, and a timestamp or a duration gives milliseconds. */
    private static Binding<?> wellKnown(ProtoTypes.Type type, Target target) {
        if (type.name().matches("google\\.protobuf\\.(Double|Float|U?Int(32|64)|Bool|String|Bytes)Value")) {
            Binding<?> inner = scalar(
                    ((MessageElement) type.element()).getFields().getFirst().getType(), target);
            return new Binding<>(
                    new ProtoValue.Message(new TreeMap<>(Map.of(1, inner.value))), inner.set, ProtobufReader::leaveOut);
        }
        if (!type.name().matches("google\\.protobuf\\.(Timestamp|Duration)"))
            return refusal(() -> target.wrongType("a message"));
        var seconds = new ProtoValue.Bits(WIRETYPE_VARINT);
        var nanos = new ProtoValue.Bits(WIRETYPE_VARINT);
        Runnable set =
                () -> target.setInteger(Math.addExact(Math.multiplyExact(seconds.bits, 1000), nanos.bits / 1_000_000));
        return new Binding<>(
                new ProtoValue.Message(new TreeMap<>(Map.of(1, seconds, 2, nanos))), set, ProtobufReader::leaveOut);
    }

    private static Binding<?> refusal(Supplier<RefusedException> why) {
        return new Binding<>(
                new ProtoValue.Unusable(),
                () -> {
                    throw why.get();
                },
                ProtobufReader::leaveOut);
    }
}
