package io.tidetable.kafka.registry;

import com.squareup.wire.Syntax;
import com.squareup.wire.schema.CoreLoader;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The messages and enums of a .proto file and its imports. The files are parsed and not linked, because a registry does not serve
 * the imports that it has built in, such as those that only declare options.
 */
final class ProtoTypes {
    /** @param name with its package and its outer messages */
    record Type(String name, TypeElement element, boolean proto3) {}

    private static final List<String> WELL_KNOWN = List.of("timestamp", "duration", "wrappers");

    private final Map<String, Type> byName = new HashMap<>();
    private final ProtoFileElement main;

    /** @param texts as {@link SchemaRegistry#texts} gives them */
    ProtoTypes(List<String> texts) {
        for (String name : WELL_KNOWN)
            add(CoreLoader.INSTANCE.load("google/protobuf/" + name + ".proto").toElement());
        List<ProtoFileElement> files = texts.stream()
                .map(text -> ProtoParser.Companion.parse(Location.get("schema"), text))
                .toList();
        files.forEach(this::add);
        main = files.getLast();
    }

    private void add(ProtoFileElement file) {
        add(packageOf(file), file.getTypes(), file.getSyntax() == Syntax.PROTO_3);
    }

    private void add(String scope, List<TypeElement> elements, boolean proto3) {
        for (TypeElement element : elements) {
            String name = Event.child(scope, element.getName());
            byName.put(name, new Type(name, element, proto3));
            add(name, element.getNestedTypes(), proto3);
        }
    }

    private static String packageOf(ProtoFileElement file) {
        return Objects.requireNonNullElse(file.getPackageName(), "");
    }

    /** @param indexes the message's place among the file's messages, and then among the nested messages of each */
    Type message(List<Integer> indexes) {
        String name = packageOf(main);
        List<TypeElement> level = main.getTypes();
        for (int index : indexes) {
            List<TypeElement> messages =
                    level.stream().filter(MessageElement.class::isInstance).toList();
            if (index < 0 || index >= messages.size())
                throw new IllegalArgumentException("it has no message at " + indexes);
            name = Event.child(name, messages.get(index).getName());
            level = messages.get(index).getNestedTypes();
        }
        return Objects.requireNonNull(byName.get(name));
    }

    /** Looks from the innermost scope outward, as Protobuf does. */
    Optional<Type> resolve(String name, String scope) {
        if (name.startsWith(".")) return Optional.ofNullable(byName.get(name.substring(1)));
        Type found = byName.get(Event.child(scope, name));
        if (found != null || scope.isEmpty()) return Optional.ofNullable(found);
        return resolve(name, scope.substring(0, Math.max(0, scope.lastIndexOf('.'))));
    }
}
