package io.tidetable.system.kafka;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A random Protobuf schema, as a text and as the descriptor by which {@link DynamicMessage} writes and reads its records. */
final class RandomProtobuf extends RandomSchema {
    private static final ByteString FIRST_MESSAGE = ByteString.copyFrom(new byte[1]);

    private final boolean proto3;
    private final FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder();
    private final StringBuilder otherTypes = new StringBuilder();
    private final String text;
    private final Descriptor root;

    RandomProtobuf(long seed) throws DescriptorValidationException {
        super(seed);
        proto3 = seed % 2 == 0;
        file.setName("random.proto").setPackage("shop").setSyntax(proto3 ? "proto3" : "proto2");
        String body = body(file.addMessageTypeBuilder().setName("Root"), "", 2, true);
        text = "syntax = \"%s\"; package shop; message Root %s %s".formatted(file.getSyntax(), body, otherTypes);
        root = FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).findMessageTypeByName("Root");
    }

    @Override
    String text() {
        return text;
    }

    private String body(DescriptorProto.Builder message, String prefix, int depth, boolean mayHaveOneOf) {
        var body = new StringBuilder("{\n");
        for (int left = random.nextInt(2, 7); left > 0; left--) body.append(field(message, prefix, depth, false));
        if (mayHaveOneOf && random.nextBoolean()) {
            message.addOneofDeclBuilder().setName("either");
            body.append("oneof either {\n");
            for (int left = 3; left > 0; left--) body.append(field(message, prefix, depth, true));
            body.append("}\n");
        }
        return body + "}\n";
    }

    private String field(DescriptorProto.Builder message, String prefix, int depth, boolean inOneOf) {
        FieldDescriptor.Type type = oneOf(List.of(FieldDescriptor.Type.values()));
        if (random.nextInt(4) == 0)
            type = oneOf(List.of(
                    FieldDescriptor.Type.ENUM,
                    FieldDescriptor.Type.MESSAGE,
                    FieldDescriptor.Type.GROUP,
                    FieldDescriptor.Type.STRING,
                    FieldDescriptor.Type.FLOAT));
        if (type == FieldDescriptor.Type.GROUP && proto3) type = FieldDescriptor.Type.MESSAGE;
        if (depth == 0 && (type == FieldDescriptor.Type.MESSAGE || type == FieldDescriptor.Type.GROUP))
            type = FieldDescriptor.Type.ENUM;
        String name = name("f");
        int number = 1 + 40 * message.getFieldCount() + random.nextInt(40);
        FieldDescriptorProto.Builder field = message.addFieldBuilder()
                .setName(name)
                .setNumber(number)
                .setType(type.toProto())
                .setLabel(Label.LABEL_OPTIONAL);
        if (inOneOf) field.setOneofIndex(0);
        String label = inOneOf || proto3 ? "" : "optional";
        String own = name.toUpperCase(Locale.ROOT);
        String path = prefix + name;
        if (type == FieldDescriptor.Type.GROUP) {
            field.setTypeName(own);
            return "%s group %s = %d %s"
                    .formatted(
                            label,
                            own,
                            number,
                            body(message.addNestedTypeBuilder().setName(own), path + ".", 0, false));
        }
        if (type == FieldDescriptor.Type.MESSAGE) {
            field.setTypeName(own);
            String body = body(file.addMessageTypeBuilder().setName(own), path + ".", depth - 1, true);
            otherTypes.append("message ").append(own).append(body);
            return "%s %s%s %s = %d;\n".formatted(label, oneOf(List.of("", "shop.", ".shop.")), own, name, number);
        }
        if (type == FieldDescriptor.Type.ENUM) addEnum(field.setTypeName(own).getTypeName());
        String declaration = "%s %s = %d"
                .formatted(
                        type == FieldDescriptor.Type.ENUM ? own : type.name().toLowerCase(Locale.ROOT), name, number);
        if (!inOneOf && random.nextInt(type == FieldDescriptor.Type.FLOAT ? 2 : 8) == 0) {
            field.setLabel(Label.LABEL_REPEATED);
            if (type == FieldDescriptor.Type.FLOAT) mayDeclare(path, FieldType.FLOATS);
            return "repeated " + declaration + ";\n";
        }
        mayDeclare(path, fieldType(type));
        String option = proto3 || random.nextBoolean() ? "" : " [default = " + declareDefault(field, type) + "]";
        return label + " " + declaration + option + ";\n";
    }

    private void addEnum(String name) {
        int first = proto3 ? 0 : random.nextInt(-3, 9);
        var constants = file.addEnumTypeBuilder().setName(name);
        constants.addValueBuilder().setName(name + "_A").setNumber(first);
        constants.addValueBuilder().setName(name + "_B").setNumber(-7);
        otherTypes.append("enum %s { %1$s_A = %2$d; %1$s_B = -7; }\n".formatted(name, first));
    }

    private static FieldType fieldType(FieldDescriptor.Type type) {
        return switch (type) {
            case BOOL -> FieldType.BOOLEAN;
            case FLOAT, DOUBLE -> FieldType.DOUBLE;
            case STRING, ENUM, UINT64, FIXED64 -> FieldType.STRING;
            case BYTES -> FieldType.BYTES;
            default -> FieldType.INTEGER;
        };
    }

    /** Gives the descriptor a default, and returns one of the ways in which a .proto file can spell that. */
    private String declareDefault(FieldDescriptorProto.Builder field, FieldDescriptor.Type type) {
        Object value = type == FieldDescriptor.Type.ENUM ? field.getTypeName() + "_B" : plain(type, scalar(type));
        String usual = value instanceof byte[] bytes ? TextFormat.escapeBytes(bytes) : value.toString();
        field.setDefaultValue(usual);
        return switch (type) {
            case ENUM, BOOL, FLOAT, DOUBLE -> usual;
            case BYTES -> '"' + usual + '"';
            case STRING ->
                '"'
                        + (random.nextBoolean()
                                ? TextFormat.escapeBytes(ByteString.copyFromUtf8(usual))
                                : TextFormat.escapeDoubleQuotesAndBackslashes(usual)
                                        .replace("\n", "\\n"))
                        + '"';
            default -> {
                var size = new BigInteger(usual).abs();
                yield (usual.startsWith("-") ? "-" : "")
                        + oneOf(List.of(size.toString(), "0" + size.toString(8), "0x" + size.toString(16)));
            }
        };
    }

    private Object scalar(FieldDescriptor.Type type) {
        return switch (type.getJavaType()) {
            case BOOLEAN -> random.nextBoolean();
            case INT -> (int) number();
            case LONG -> number();
            case FLOAT -> (float) random.nextGaussian();
            case DOUBLE -> random.nextGaussian();
            case STRING -> word();
            default -> ByteString.copyFrom(bytes(random.nextInt(5)));
        };
    }

    /** Two messages in a row are one message, into which a reader merges them. */
    @Override
    byte[] nextValue() {
        ByteString value = FIRST_MESSAGE.concat(message(root).toByteString());
        return (random.nextBoolean() ? value : value.concat(message(root).toByteString())).toByteArray();
    }

    private Message message(Descriptor type) {
        DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
        for (FieldDescriptor field : type.getFields()) {
            if (random.nextBoolean()) continue;
            if (field.isRepeated()) for (int i = 0; i < VECTOR; i++) message.addRepeatedField(field, value(field));
            else message.setField(field, value(field));
        }
        return message.build();
    }

    private Object value(FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case ENUM -> oneOf(field.getEnumType().getValues());
            case MESSAGE -> message(field.getMessageType());
            default -> scalar(field.getType());
        };
    }

    @Override
    Map<String, Object> read(byte[] value) throws IOException {
        Map<String, Object> found = new HashMap<>();
        collect("", DynamicMessage.parseFrom(root, ByteString.copyFrom(value).substring(FIRST_MESSAGE.size())), found);
        return found;
    }

    private static boolean hasDefault(FieldDescriptor field) {
        return field.hasDefaultValue()
                || (field.getType() == FieldDescriptor.Type.ENUM && field.getContainingOneof() == null);
    }

    private static void collect(String prefix, Message message, Map<String, Object> found) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            Object value = message.getField(field);
            String path = prefix + field.getName();
            if (value instanceof List<?> list) {
                if (!list.isEmpty()) found.put(path, list);
            } else if (value instanceof Message inner) {
                if (message.hasField(field)) collect(path + ".", inner, found);
            } else if (!field.hasPresence() || message.hasField(field) || hasDefault(field))
                found.put(path, plain(field.getType(), value));
        }
    }

    private static Object plain(FieldDescriptor.Type type, Object value) {
        return switch (type) {
            case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
            case UINT64, FIXED64 -> Long.toUnsignedString((Long) value);
            case FLOAT -> (double) (Float) value;
            case BYTES -> ((ByteString) value).toByteArray();
            case ENUM -> ((EnumValueDescriptor) value).getName();
            default -> value;
        };
    }
}
