package io.tidetable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SecretsCommandTest {
    @Test
    void createNamesTheFilesThatNodesMustNotGet(@TempDir Path parent) {
        Path folder = parent.resolve("secrets");
        StringWriter out = new StringWriter();

        int exitCode = new CommandLine(new SecretsCommand())
                .setOut(new PrintWriter(out))
                .execute("create", folder.toString());

        assertThat(exitCode).isZero();
        assertThat(out.toString()).contains("leave out authority.p12 and admin.credentials");
        assertThat(folder.resolve("authority.p12")).exists();
        assertThat(folder.resolve("admin.credentials")).exists();
    }
}
