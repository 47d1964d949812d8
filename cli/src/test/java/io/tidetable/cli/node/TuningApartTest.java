package io.tidetable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TuningApartTest {
    @ParameterizedTest
    @CsvSource({"node --help, --seeds", "help node, --seeds", "cluster start --help, --base-port"})
    void theHelpHasTheEverydayFlagsBeforeThoseForTuning(String words, String own) {
        var out = new StringWriter();
        Main.commandLine().setOut(new PrintWriter(out)).execute(words.split(" "));

        String[] parts = out.toString().split("Tuning\\.", -1);
        assertThat(parts).hasSize(2);
        assertThat(parts[0]).contains(own, "--job", "--memory-limit").doesNotContain("--bulk-rate", "--workers");
        assertThat(parts[1]).contains("--bulk-rate", "--workers").doesNotContain(own, "--job");
    }
}
