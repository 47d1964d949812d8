package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.Stopwatch.Reading;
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
        assertThat(first.read()).isEmpty();
        first.set(1, TIME);
        uptimeMillis += 30_000;
        assertThat(start("boot").read()).hasValue(new Reading(1, TIME + 30_000));
        assertThat(start("another").read()).isEmpty();

        first.set(2, TIME);
        assertThat(start("boot").read()).as("after batch time has stood still").hasValue(new Reading(2, TIME));
    }

    @Test
    void aFileThatIsCutShortCountsForNothing() throws IOException {
        Files.writeString(folder.resolve("stopwatch"), "1 boot 17999");
        assertThat(start("boot").read()).isEmpty();
    }

    @Test
    void aFileOfTheFirstFormatIsRead() throws IOException {
        Files.writeString(folder.resolve("stopwatch"), "1 boot 17999\n");
        assertThat(start("boot").read()).hasValue(new Reading(0, 17999 + uptimeMillis));
    }

    private UptimeStopwatch start(String boot) {
        return new UptimeStopwatch(folder.resolve("stopwatch"), boot, () -> uptimeMillis, Runnable::run);
    }
}
