package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stored data and released clients keep working only while each record keeps its bytes. Each line of a golden file has a
 * type, bytes that a release wrote, and what the bytes mean. A rename changes the names in such a line, and never its bytes.
 */
class ReleasedFormatsTest {
    static Stream<Arguments> goldenLines() throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/format-5.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .map(line -> line.split(" ", 3))
                .map(parts -> Arguments.of(Format.V5, parts[0], parts[1], parts[2]));
    }

    @ParameterizedTest(name = "{0} {1} {index}")
    @MethodSource("goldenLines")
    void aReleasedRecordHasTheSameBytesAndMeaning(Format format, String type, String hex, String meaning)
            throws ReflectiveOperationException {
        check(Codec.of(Class.forName(type), format), format, HexFormat.of().parseHex(hex), meaning);
    }

    private static <T> void check(Codec<T> codec, Format format, byte[] bytes, String meaning)
            throws ReflectiveOperationException {
        T value = codec.decode(bytes);
        assertThat(describe(value, format)).isEqualTo(meaning);
        assertThat(codec.encode(value)).isEqualTo(bytes);
    }

    private static String describe(Object value, Format format) throws ReflectiveOperationException {
        if (value instanceof byte[] bytes) return HexFormat.of().formatHex(bytes);
        if (value instanceof List<?> items) {
            var text = new StringJoiner(", ", "[", "]");
            for (Object item : items) text.add(describe(item, format));
            return text.toString();
        }
        if (!(value instanceof Record)) return value.toString();
        var text = new StringJoiner(", ", value.getClass().getSimpleName() + "(", ")");
        for (RecordComponent component : value.getClass().getRecordComponents()) {
            Since since = component.getAnnotation(Since.class);
            if (since != null && since.value().compareTo(format) > 0) continue;
            var accessor = component.getAccessor();
            accessor.setAccessible(true);
            text.add(component.getName() + "=" + describe(accessor.invoke(value), format));
        }
        return text.toString();
    }
}
