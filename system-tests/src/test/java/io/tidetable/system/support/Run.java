package io.tidetable.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.cli.Main;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One run of a command with {@code --json}, in this process. */
public record Run(int exitCode, String out, String err) {
    public static Run on(LocalCluster target, Object... arguments) {
        return in(target.dir(), arguments);
    }

    public static Run in(Path dir, Object... arguments) {
        var out = new StringWriter();
        var err = new StringWriter();
        String[] all = Stream.concat(Arrays.stream(arguments), Stream.of("--dir", dir, "--json", "--timeout", 60))
                .map(String::valueOf)
                .toArray(String[]::new);
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(all);
        return new Run(exitCode, out.toString(), err.toString());
    }

    public JsonNode json() {
        assertThat(exitCode).as(err).isZero();
        return JsonMapper.shared().readTree(out);
    }

    public String error() {
        assertThat(exitCode).isEqualTo(1);
        assertThat(out).isEmpty();
        return err;
    }
}
