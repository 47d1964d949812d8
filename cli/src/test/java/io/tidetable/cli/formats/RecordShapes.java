package io.tidetable.cli.formats;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One line for each record, enum and sealed interface that a format holds, with all that decides its bytes. Components have their
 * names, since two numbers that changed places would otherwise look the same. Packages are left out, so classes may move.
 */
final class RecordShapes {
    /** A node and its jobs' processes are always of one build. */
    private static final String WITHIN_ONE_NODE = "io.tidetable.node.jobs";

    private final Format format;
    private final Set<Class<?>> seen = new HashSet<>();
    private final Set<String> lines = new TreeSet<>();

    private RecordShapes(Format format) {
        this.format = format;
    }

    /** Each type for which the product keeps a codec in a field. So a new kind of file or message is found by itself. */
    static List<Class<?>> encodedTypes() {
        return new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("io.tidetable").stream()
                        .filter(type -> !type.getPackageName().equals(WITHIN_ONE_NODE))
                        .flatMap(type -> type.getFields().stream())
                        .filter(field -> field.getRawType().getPackageName().equals(Codec.class.getPackageName()))
                        .<Class<?>>mapMulti((field, found) -> {
                            if (field.reflect().getGenericType() instanceof ParameterizedType codec
                                    && codec.getActualTypeArguments()[0] instanceof Class<?> encoded)
                                found.accept(encoded);
                        })
                        .toList();
    }

    static Set<String> of(Collection<Class<?>> types, Format format) {
        var shapes = new RecordShapes(format);
        types.forEach(shapes::visit);
        return shapes.lines;
    }

    /** Returns the type's name. */
    private String visit(Type type) {
        if (type instanceof ParameterizedType container)
            return visit(container.getRawType())
                    + join(Arrays.stream(container.getActualTypeArguments()).map(this::visit), "<", ">");
        Class<?> raw = (Class<?>) type;
        if (!raw.getName().startsWith("io.tidetable")) return raw.getSimpleName();
        String name = raw.getName().substring(raw.getPackageName().length() + 1).replace('$', '.');
        if (seen.add(raw)) parts(raw).forEach(part -> lines.add(name + " " + part));
        return name;
    }

    private Stream<String> parts(Class<?> type) {
        if (type.isEnum())
            return Stream.of(join(
                    Arrays.stream(type.getFields())
                            .filter(constant -> constant.isEnumConstant() && holds(constant))
                            .map(Field::getName),
                    "{",
                    "}"));
        if (type.isRecord())
            return Stream.of(join(
                    Arrays.stream(type.getRecordComponents())
                            .filter(this::holds)
                            .map(component -> visit(component.getGenericType()) + " " + component.getName()),
                    "(",
                    ")"));
        List<String> kinds = leaves(type)
                .distinct()
                .filter(this::holds)
                .map(leaf -> "%04x is %s".formatted(Codec.tag(leaf), visit(leaf)))
                .toList();
        return Stream.concat(kinds.stream(), Stream.of("has " + kinds.size() + " kinds"));
    }

    private static Stream<Class<?>> leaves(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(RecordShapes::leaves)
                : Stream.of(type);
    }

    private boolean holds(AnnotatedElement part) {
        Since since = part.getAnnotation(Since.class);
        return since == null || since.value().number() <= format.number();
    }

    private static String join(Stream<String> items, String open, String close) {
        return items.collect(Collectors.joining(", ", open, close));
    }
}
