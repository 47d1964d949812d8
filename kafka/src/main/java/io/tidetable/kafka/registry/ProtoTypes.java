package io.tidetable.kafka.registry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.internal.parser.EnumConstantElement;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.ExtendElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.GroupElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.tidetable.kafka.time.TimeType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The messages and enums of a .proto file and its imports. The files are parsed and not linked, because a registry does not serve
 * the imports that it has built in, such as those that only declare options.
 *
 * <p>Two imports may refer to two versions of one file, and the producer may have been built with either. So a type has the fields
 * or constants of all its versions. Where versions disagree, the first counts, as in Confluent's registry.
 */
final class ProtoTypes {
    sealed interface Type {}

    /** @param name with its package and its outer messages */
    record Message(String name, List<ProtoField> fields) implements Type {
        private void add(ProtoField field) {
            if (fields.stream()
                    .noneMatch(known ->
                            known.number() == field.number() || known.name().equals(field.name()))) fields.add(field);
        }
    }

    /** @param closed whether it has no values but its constants, as in proto2 */
    record Enumeration(String simpleName, List<EnumConstantElement> constants, boolean closed) implements Type {}

    private record Scope(String name, boolean proto3) {
        Scope inner(String type) {
            return new Scope(Event.child(name, type), proto3);
        }
    }

    private record Extension(ExtendElement element, Scope scope) {}

    /** The files that a registry has built in. Protobuf's jars hold their texts. */
    private static final Pattern BUILT_IN = Pattern.compile("google/(protobuf|type)/\\w+\\.proto");

    /** A Unicode escape, or else an escaped backslash, which starts none. */
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?:\\\\|(u\\p{XDigit}{4}|U00(?:0\\p{XDigit}|10)\\p{XDigit}{4}))");

    private static final Pattern CONNECT_NAME = Pattern.compile(
            "key: \"connect\\.name\",\\s*value: \"([\\w.]+)\"|value: \"([\\w.]+)\",\\s*key: \"connect\\.name\"");

    private final Map<String, Message> messages = new HashMap<>();
    private final Map<String, Enumeration> enums = new HashMap<>();
    private final List<Extension> extensions = new ArrayList<>();
    private final Set<String> fileNames = new HashSet<>();
    private final ProtoFileElement main;

    /** @param texts as {@link SchemaRegistry#texts} gives them */
    ProtoTypes(List<SchemaText> texts) {
        texts.forEach(text -> fileNames.add(text.name()));
        main = addFile(texts.getLast().text());
        for (SchemaText text : texts.subList(0, texts.size() - 1)) addFile(text.text());
        for (Extension extension : extensions)
            if (resolve(extension.element.getName(), extension.scope.name).orElse(null) instanceof Message extended)
                addFields(extended, extension.scope, "", extension.element.getFields(), List.of());
    }

    private ProtoFileElement addFile(String text) {
        ProtoFileElement file = ProtoParser.Companion.parse(Location.get("schema"), asBytes(text));
        var scope = new Scope(packageOf(file), file.getSyntax() == Syntax.PROTO_3);
        addTypes(scope, file.getTypes(), file.getExtendDeclarations());
        file.getImports().forEach(this::addIfBuiltIn);
        file.getPublicImports().forEach(this::addIfBuiltIn);
        return file;
    }

    /**
     * An octal or hexadecimal escape stands for a byte, but the parser makes a character of it, and knows no Unicode escapes. So the
     * parser is given a text in which every character stands for a byte.
     */
    private static String asBytes(String text) {
        String plain = ESCAPE.matcher(text).replaceAll(escape -> {
            if (escape.group(1) == null) return "$0";
            var octal = new StringBuilder();
            for (byte each : Character.toString(Integer.parseInt(escape.group(1).substring(1), 16))
                    .getBytes(UTF_8)) octal.append("\\%03o".formatted(each));
            return Matcher.quoteReplacement(octal.toString());
        });
        return new String(plain.getBytes(UTF_8), ISO_8859_1);
    }

    private void addIfBuiltIn(String path) {
        if (!BUILT_IN.matcher(path).matches() || !fileNames.add(path)) return;
        try (InputStream text = ProtoTypes.class.getResourceAsStream("/" + path)) {
            if (text != null) addFile(new String(text.readAllBytes(), UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addTypes(Scope scope, List<TypeElement> elements, List<ExtendElement> extending) {
        extending.forEach(element -> extensions.add(new Extension(element, scope)));
        for (TypeElement element : elements) {
            Scope inner = scope.inner(element.getName());
            if (element instanceof EnumElement constants) {
                enums.computeIfAbsent(
                                inner.name, _ -> new Enumeration(element.getName(), new ArrayList<>(), !scope.proto3))
                        .constants
                        .addAll(constants.getConstants());
            } else if (element instanceof MessageElement declared) {
                Message message = messageOf(inner);
                addFields(message, inner, "", declared.getFields(), declared.getGroups());
                for (OneOfElement oneOf : declared.getOneOfs())
                    addFields(message, inner, oneOf.getName(), oneOf.getFields(), oneOf.getGroups());
                addTypes(inner, declared.getNestedTypes(), declared.getExtendDeclarations());
            }
        }
    }

    private Message messageOf(Scope own) {
        return messages.computeIfAbsent(own.name, name -> new Message(name, new ArrayList<>()));
    }

    /** A group declares a message, and a field whose name is that message's in lower case. */
    private void addFields(
            Message to, Scope scope, String oneOf, List<FieldElement> fields, List<GroupElement> groups) {
        for (FieldElement field : fields)
            to.add(new ProtoField(
                    field.getName(),
                    field.getTag(),
                    field.getType(),
                    scope.name,
                    field.getLabel(),
                    scope.proto3,
                    false,
                    oneOf,
                    field.getDefaultValue(),
                    timeOf(field)));
        for (GroupElement group : groups) {
            String name = group.getName().toLowerCase(Locale.ROOT);
            to.add(new ProtoField(
                    name,
                    group.getTag(),
                    group.getName(),
                    scope.name,
                    group.getLabel(),
                    false,
                    true,
                    oneOf,
                    null,
                    Optional.empty()));
            Scope inner = scope.inner(group.getName());
            addFields(messageOf(inner), inner, "", group.getFields(), List.of());
        }
    }

    /** Kafka Connect's converters keep what Protobuf cannot say of a field among its options, as keys and values. */
    private static Optional<TimeType> timeOf(FieldElement field) {
        return field.getOptions().stream()
                .flatMap(option -> CONNECT_NAME.matcher(option.toSchema()).results())
                .findFirst()
                .flatMap(name -> TimeType.ofConnect(Objects.requireNonNullElse(name.group(1), name.group(2))));
    }

    private static String packageOf(ProtoFileElement file) {
        return Objects.requireNonNullElse(file.getPackageName(), "");
    }

    /** @param indexes the message's place among the file's messages, and then among the nested messages of each */
    Message message(List<Integer> indexes) {
        String name = packageOf(main);
        List<TypeElement> level = main.getTypes();
        for (int index : indexes) {
            List<TypeElement> declared =
                    level.stream().filter(MessageElement.class::isInstance).toList();
            if (index < 0 || index >= declared.size())
                throw new IllegalArgumentException("it has no message at " + indexes);
            name = Event.child(name, declared.get(index).getName());
            level = declared.get(index).getNestedTypes();
        }
        return Objects.requireNonNull(messages.get(name));
    }

    /** Looks from the innermost scope outward, as Protobuf does. */
    Optional<Type> resolve(String name, String scope) {
        if (name.startsWith(".")) return resolve(name.substring(1), "");
        String whole = Event.child(scope, name);
        Type found = messages.containsKey(whole) ? messages.get(whole) : enums.get(whole);
        if (found != null || scope.isEmpty()) return Optional.ofNullable(found);
        return resolve(name, scope.substring(0, Math.max(0, scope.lastIndexOf('.'))));
    }
}
