package io.tidetable.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A format that has been released never changes. Each has a file, which cli/src/assembly/record-formats wrote at the release. */
class GoldenFormatsTest {
    private static final List<Class<?>> TYPES = RecordShapes.encodedTypes();

    @SuppressWarnings("InlineFormatString") // It would bury the test.
    private static final String ADVICE = """
            Release %1$s has frozen format %2$s, and this build has changed it.

            Released: %3$s
            Now:      %4$s

            If you have added something, mark it @Since a later format. If Format has none, add one.
            If you have changed a layout that is written by hand, keep writing the old one while %2$s is active.
            If you have only renamed something, change the name in %5$s. Never change a type, an order, a tag or bytes there.
            docs/contributing/formats.md has the steps.
            """;

    @TempDir
    Path folder;

    /** All before the current one have been released. The shapes of 0.8.0's include those of the earlier ones. */
    static Stream<Format> released() {
        return EnumSet.range(Format.V7, Format.CURRENT).stream()
                .filter(format -> format != Format.CURRENT || Files.exists(fileOf(format)));
    }

    @ParameterizedTest
    @MethodSource("released")
    void aReleasedFormatIsUnchanged(Format format) throws Exception {
        List<String> now = describe(format, folder);
        List<String> golden = Files.readAllLines(fileOf(format)).stream()
                // Nodes only read the layouts of formats before that, which the data of released versions tests.
                .filter(line -> !line.startsWith(HandWrittenLayouts.MARK) || isWritten(format))
                .toList();
        List<String> lost = without(golden, now);
        List<String> instead = without(now, golden).stream()
                .filter(line -> lost.stream().anyMatch(old -> subject(old).equals(subject(line))))
                .toList();

        assertThat(golden).isNotEmpty();
        assertThat(lost)
                .withFailMessage(
                        () -> ADVICE.formatted(format.release(), format, list(lost), list(instead), fileOf(format)))
                .isEmpty();
    }

    /** So the recording at the release will work, and its file will hold on other machines. */
    @Test
    void theCurrentFormatIsDescribedAlikeEachTime(@TempDir Path other) throws Exception {
        assertThat(describe(Format.CURRENT, folder))
                .isEqualTo(describe(Format.CURRENT, other))
                .anyMatch(line -> line.startsWith("Decision.Restart ("))
                .anyMatch(line -> line.startsWith("ToController.Heartbeat ("))
                .anyMatch(line -> line.startsWith(HandWrittenLayouts.MARK));
    }

    record Grown(long size, @Since(Format.NEXT) long age) {}

    @Test
    void aComponentChangesOnlyTheFormatsThatHaveIt() {
        assertThat(RecordShapes.of(Set.of(Grown.class), Format.CURRENT))
                .containsExactly("GoldenFormatsTest.Grown (long size)");
        assertThat(RecordShapes.of(Set.of(Grown.class), Format.NEXT))
                .containsExactly("GoldenFormatsTest.Grown (long size, long age)");
    }

    @Test
    @EnabledIfSystemProperty(named = "recordFormats", matches = "true")
    void record() throws Exception {
        Files.write(fileOf(Format.CURRENT), describe(Format.CURRENT, folder), StandardOpenOption.CREATE_NEW);
    }

    private static List<String> describe(Format format, Path folder) throws IOException, ReflectiveOperationException {
        List<String> lines = new ArrayList<>(RecordShapes.of(TYPES, format));
        if (isWritten(format)) lines.addAll(HandWrittenLayouts.in(format, folder));
        return lines;
    }

    private static boolean isWritten(Format format) {
        return !Format.OLDEST_PEER.isAfter(format);
    }

    private static Path fileOf(Format format) {
        return Path.of("src/test/resources/formats", format.release() + ".txt");
    }

    private static List<String> without(List<String> lines, List<String> others) {
        return lines.stream().filter(line -> !others.contains(line)).toList();
    }

    private static String subject(String line) {
        return line.substring(0, line.indexOf(' '));
    }

    private static String list(List<String> lines) {
        return lines.isEmpty() ? "nothing of that name" : String.join("\n          ", lines);
    }
}
