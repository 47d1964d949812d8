package io.tidetable.kafka.registry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import com.squareup.wire.schema.Field.Label;
import com.squareup.wire.schema.internal.parser.EnumConstantElement;
import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.time.TimeType;
import io.tidetable.kafka.time.TimeType.Kind;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;

/** Reads the values of one Protobuf schema into the event, and skips what the source does not declare. */
final class ProtobufReader implements RegistryValues.ValueReader {
    private static final List<Integer> FIRST_MESSAGE = List.of(0);
    private static final int MAX_NESTING = 100;

    /**
     * @param set gives the event what the value holds
     * @param whenAbsent does so for a value that the message lacks
     */
    private record Binding<V extends ProtoValue>(V value, Runnable set, Runnable whenAbsent) {}

    /** One of the file's messages. Each has names of its own. */
    private record Fitted(Binding<ProtoValue.Message> message, RecordShape shape) {}

    private final ProtoTypes types;
    private final Event event;
    private final Map<List<Integer>, Fitted> messages = new HashMap<>();

    ProtobufReader(ProtoTypes types, Event event) {
        this.types = types;
        this.event = event;
    }

    @Override
    public void read(byte[] bytes, int from, int to) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(bytes, from, to - from);
        Fitted fitted = messages.computeIfAbsent(messageIndexes(in), indexes -> {
            event.shape = event.shape.blank();
            return new Fitted(message(types.message(indexes), "", false), event.shape);
        });
        event.shape = fitted.shape;
        var message = fitted.message;
        message.value.clear();
        message.value.readFields(in, 0);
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

    private Binding<ProtoValue.Message> message(ProtoTypes.Message type, String path, boolean isGroup) {
        Map<ProtoField, ProtoValue> needed = new HashMap<>();
        List<Runnable> steps = new ArrayList<>(List.of(event.onRecord(path)));
        for (ProtoField field : type.fields()) {
            String child = Event.child(path, field.name());
            if (!event.needs(child)) {
                event.reportUnread(child);
                reportInside(field, child);
                skip(field, child, needed, steps);
                continue;
            }
            Binding<?> binding = bind(field, child);
            Runnable absent = field.label() == Label.REQUIRED
                    ? fail(() -> RefusedException.invalid("the value lacks '" + child + "', which its schema requires"))
                    : event.onAbsent(child, binding.whenAbsent);
            needed.put(field, binding.value);
            steps.add(() -> (binding.value.present ? binding.set : absent).run());
        }
        return new Binding<>(
                new ProtoValue.Message(needed, isGroup), () -> steps.forEach(Runnable::run), event.onNull(path));
    }

    /** An unread field is looked for only if it may clear another member of its oneof, or may have a replaced name's value. */
    private void skip(ProtoField field, String path, Map<ProtoField, ProtoValue> needed, List<Runnable> steps) {
        if (!event.leadsToReplaced(path)) {
            if (!field.oneOf().isEmpty()) needed.put(field, new ProtoValue.Unusable());
            return;
        }
        List<Runnable> found = new ArrayList<>(List.of(event.onUnreadValue(path)));
        ProtoValue value;
        if (!field.isRepeated()
                && types.resolve(field.type(), field.scope()).orElse(null) instanceof ProtoTypes.Message inner) {
            Map<ProtoField, ProtoValue> members = new HashMap<>();
            for (ProtoField member : inner.fields()) skip(member, Event.child(path, member.name()), members, found);
            value = new ProtoValue.Message(members, field.isGroup());
        } else value = new ProtoValue.Unusable();
        needed.put(field, value);
        steps.add(() -> {
            if (value.present) found.forEach(Runnable::run);
        });
    }

    private void reportInside(ProtoField unread, String path) {
        if (!event.heldDroppedField(path) || unread.isRepeated()) return;
        if (!(types.resolve(unread.type(), unread.scope()).orElse(null) instanceof ProtoTypes.Message inner)) return;
        for (ProtoField field : inner.fields()) {
            String child = Event.child(path, field.name());
            event.shape.addUnread(child);
            reportInside(field, child);
        }
    }

    private Binding<?> bind(ProtoField field, String path) {
        ProtoTypes.Type type = types.resolve(field.type(), field.scope()).orElse(null);
        Target target = type instanceof ProtoTypes.Message && event.holdsFields(path)
                ? null
                : event.field(path).orElse(null);
        if (target == null) {
            if (!field.isRepeated() && type instanceof ProtoTypes.Message inner)
                return message(inner, path, field.isGroup());
            Runnable refuse =
                    fail(() -> Event.notARecord(path, (field.isRepeated() ? "repeated " : "") + field.type()));
            return new Binding<>(new ProtoValue.Unusable(), refuse, event.onNull(path));
        }
        if (field.isRepeated()) return vector(field.type(), target);
        return switch (type) {
            case null -> scalar(field, field.time(), target);
            case ProtoTypes.Enumeration constants -> constant(field, constants, target);
            case ProtoTypes.Message message -> wellKnown(field, message, target);
        };
    }

    private static Binding<?> scalar(ProtoField field, Optional<TimeType> timeType, Target target) {
        TimeType.Conversion time =
                timeType.map(named -> named.into(target.field())).orElse(null);
        if (time != null && time.parsesText() && field.type().equals("string")) {
            var text = new ProtoValue.Bytes(new byte[0]);
            return binding(text, () -> target.setInteger(time.ofText(new String(text.bytes, ISO_8859_1))), false);
        }
        if (field.type().matches("string|bytes")) return bytes(field, target);
        if (field.type().startsWith("map<")) return refusal(target, "a map");
        ProtoNumber type = ProtoNumber.named(field.type()).orElse(null);
        if (type == null) {
            // It may be an enum, which has a value even when it is absent.
            Runnable refuse = fail(() -> target.wrongType("a " + field.type() + ", which the schema does not define"));
            return new Binding<>(new ProtoValue.Unusable(), refuse, refuse);
        }
        String declared = field.declaredDefault();
        var value = new ProtoValue.Bits(type, declared == null ? 0 : type.parse(declared));
        Runnable set = time == null
                ? () -> type.set(target, value.bits)
                : () -> target.setInteger(
                        type.isReal() ? time.ofReal(Double.longBitsToDouble(value.bits)) : time.ofCount(value.bits));
        return binding(value, set, declared != null || field.omitsZero());
    }

    /** @param hasDefault whether the schema gives the field a value when the message lacks it */
    private static Binding<?> binding(ProtoValue value, Runnable set, boolean hasDefault) {
        return new Binding<>(value, set, hasDefault ? set : () -> {});
    }

    private static Binding<?> bytes(ProtoField field, Target target) {
        String declared = Objects.requireNonNullElse(field.declaredDefault(), "");
        var value = new ProtoValue.Bytes(declared.getBytes(ISO_8859_1));
        Runnable set = field.type().equals("string")
                ? () -> target.setText(value.bytes, 0, value.bytes.length)
                : () -> target.setBytes(value.bytes, 0, value.bytes.length);
        boolean takesEmpty =
                target.field().type() == FieldType.STRING || target.field().type() == FieldType.BYTES;
        boolean hasDefault = field.declaredDefault() != null || field.omitsZero();
        return binding(value, set, hasDefault && (takesEmpty || !declared.isEmpty()));
    }

    /** Without a declared default, an enum's default is its first constant. */
    private static Binding<?> constant(ProtoField field, ProtoTypes.Enumeration type, Target target) {
        Map<Integer, Runnable> byNumber = new HashMap<>();
        for (EnumConstantElement each : type.constants())
            byNumber.putIfAbsent(each.getTag(), target.constant(type.simpleName(), each.getName()));
        String declared = field.declaredDefault();
        EnumConstantElement usual = type.constants().stream()
                .filter(each -> declared == null || each.getName().equals(declared))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("the default of '" + field.name() + "' is no constant"));
        var value = new ProtoValue.Bits(ProtoNumber.INT32, usual.getTag());
        Runnable set = () -> {
            Runnable constant = byNumber.get((int) value.bits);
            if (constant == null && type.closed())
                throw target.wrongType(value.bits + ", which is no " + type.simpleName());
            if (constant == null || target.field().type() == FieldType.INTEGER) target.setInteger(value.bits);
            else constant.run();
        };
        return binding(
                value,
                set,
                declared != null
                        || field.omitsZero()
                        || (!field.proto3() && field.oneOf().isEmpty()));
    }

    private static Binding<?> vector(String element, Target target) {
        if (!element.matches("float|double")) return refusal(target, "a list of type " + element);
        var vector = target.new Vector();
        return binding(new ProtoValue.Reals(vector, element.equals("double")), vector::set, false);
    }

    /** A wrapper gives its value, and a time gives a count in the field's unit. */
    private static Binding<?> wellKnown(ProtoField field, ProtoTypes.Message type, Target target) {
        if (type.name().matches("google\\.protobuf\\.(Double|Float|U?Int(32|64)|Bool|String|Bytes)Value")) {
            ProtoField wrapped = type.fields().getFirst();
            Binding<?> inner = scalar(wrapped, field.time(), target);
            return binding(new ProtoValue.Message(Map.of(wrapped, inner.value), false), inner.set, false);
        }
        return switch (type.name()) {
            case "google.protobuf.Timestamp" ->
                time(type, Kind.TIMESTAMP, target, (time, parts) -> time.ofSeconds(parts[0], parts[1]));
            case "google.protobuf.Duration" ->
                time(type, Kind.DURATION, target, (time, parts) -> time.ofSeconds(parts[0], parts[1]));
            case "google.type.TimeOfDay" ->
                time(
                        type,
                        Kind.TIME_OF_DAY,
                        target,
                        (time, parts) -> time.ofSeconds(3600 * parts[0] + 60 * parts[1] + parts[2], parts[3]));
            case "google.type.Date" ->
                time(
                        type,
                        Kind.DATE,
                        target,
                        (time, parts) -> time.ofText(
                                String.format(Locale.ROOT, "%04d-%02d-%02d", parts[0], parts[1], parts[2])));
            default -> refusal(target, "a message");
        };
    }

    /** @param count is given the message's fields, which are all integers, in their order */
    private static Binding<?> time(
            ProtoTypes.Message type, Kind kind, Target target, ToLongBiFunction<TimeType.Conversion, long[]> count) {
        Map<ProtoField, ProtoValue.Bits> parts = new LinkedHashMap<>();
        for (ProtoField part : type.fields())
            parts.put(part, new ProtoValue.Bits(ProtoNumber.named(part.type()).orElseThrow(), 0));
        TimeType.Conversion time = new TimeType(kind, TimeUnit.SECONDS).into(target.field());
        Runnable set = () -> target.setInteger(count.applyAsLong(
                time, parts.values().stream().mapToLong(part -> part.bits).toArray()));
        return binding(new ProtoValue.Message(Map.copyOf(parts), false), set, false);
    }

    private static Binding<?> refusal(Target target, String found) {
        return binding(new ProtoValue.Unusable(), fail(() -> target.wrongType(found)), false);
    }

    private static Runnable fail(Supplier<RefusedException> why) {
        return () -> {
            throw why.get();
        };
    }
}
