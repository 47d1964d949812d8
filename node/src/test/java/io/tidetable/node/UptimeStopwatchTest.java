package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UptimeStopwatchTest {
    private static final long TIME = 1_800_000_000_000L;

    @TempDir
    Path folder;

    private long uptimeMillis = 5000;

    @Test
    void itRunsThroughARestartOfTheNodeButNotOfTheMachine() {
        UptimeStopwatch first = start("boot");
        assertThat(first.batchMillis()).isEmpty();
        first.set(TIME);
        uptimeMillis += 30_000;
        assertThat(start("boot").batchMillis()).hasValue(TIME + 30_000);
        assertThat(start("another").batchMillis()).isEmpty();

        first.set(TIME);
        assertThat(start("boot").batchMillis())
                .as("after batch time has stood still")
                .hasValue(TIME);
    }

    @Test
    void aFileThatIsCutShortCountsForNothing() throws IOException {
        Files.writeString(folder.resolve("stopwatch"), "1 boot 17999");
        assertThat(start("boot").batchMillis()).isEmpty();
    }

    private UptimeStopwatch start(String boot) {
        return new UptimeStopwatch(folder.resolve("stopwatch"), boot, () -> uptimeMillis, Runnable::run);
    }
}
