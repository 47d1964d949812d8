package io.tidetable.cli.node;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.tools.settings.Settings;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Model.CommandSpec;

/** Holds the manual's reference tables to the code. */
class ManualTest {
    private static final Pattern SETTING_ROW = Pattern.compile("(?m)^\\| `([a-z-]+)` \\| ([^|]+) \\|");

    /** The memory is stated because some defaults shrink on a small machine. */
    private static final Settings LEAST = Settings.NONE
            .with("id", "n1")
            .with("data", "data")
            .with("secrets", "secrets")
            .with("seeds", "a:10,b:10,c:10,d:10,e:10")
            .with("memory-limit", "8GiB");

    @Test
    void listsEverySettingAndNoOther() throws IOException {
        assertThat(CommandSpec.forAnnotatedObject(new NodeSettings()).options())
                .map(option -> option.longestName().substring("--".length()))
                .containsExactlyInAnyOrderElementsOf(documentedDefaults().keySet());
    }

    @Test
    void givingASettingItsDocumentedDefaultChangesNothing() throws IOException {
        NodeSettings unset = LEAST.applyTo(new NodeSettings(), "test");
        var literals = documentedDefaults().entrySet().stream()
                .filter(row -> row.getValue().startsWith("`"))
                .toList();
        assertThat(literals).isNotEmpty();
        for (var row : literals) {
            NodeSettings set =
                    LEAST.with(row.getKey(), row.getValue().replace("`", "")).applyTo(new NodeSettings(), "the manual");
            assertThat(set.config())
                    .as(row.getKey())
                    .usingRecursiveComparison()
                    .ignoringFields("protocol.founding.job")
                    .isEqualTo(unset.config());
            assertThat(set.config().protocol().founding().job().jar())
                    .as(row.getKey())
                    .hasSameSizeAs(unset.config().protocol().founding().job().jar());
            assertThat(set.shared.handoverLimit).isEqualTo(unset.shared.handoverLimit);
        }
    }

    @Test
    void listsEveryProblemCode() throws IOException {
        String page = Files.readString(Path.of("../docs/monitoring.md"));
        for (Problem.Code code : Problem.Code.values()) {
            String asInJson = code.name().toLowerCase(Locale.ROOT);
            assertThat(page).contains("`" + asInJson + "`");
        }
    }

    private static Map<String, String> documentedDefaults() throws IOException {
        return SETTING_ROW
                .matcher(Files.readString(Path.of("../docs/settings.md")))
                .results()
                .collect(toMap(row -> row.group(1), row -> row.group(2)));
    }
}
