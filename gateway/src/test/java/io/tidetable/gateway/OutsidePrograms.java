package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Runs programs that Maven does not fetch. */
public final class OutsidePrograms {
    /** For a test that needs them. */
    @Retention(RetentionPolicy.RUNTIME)
    @EnabledIfEnvironmentVariable(
            named = "TIDETABLE_OUTSIDE_PROGRAMS",
            matches = "1",
            disabledReason = "needs redis-cli, npm packages and Chromium, which .ci/run installs")
    public @interface Needed {}

    private OutsidePrograms() {}

    /** Gives the program's output, and fails the test unless it succeeds. */
    public static String run(String... command) throws IOException, InterruptedException {
        Path log = Files.createTempFile("tidetable-test", ".log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            boolean succeeded = process.waitFor(2, TimeUnit.MINUTES) && process.exitValue() == 0;
            String output = Files.readString(log);
            assertThat(succeeded).as("%s: %s", command[0], output).isTrue();
            return output;
        } finally {
            process.destroyForcibly();
            Files.delete(log);
        }
    }
}
