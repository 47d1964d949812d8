package io.tidetable.tools.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritersTest {
    @Test
    void onlyRootAndTheOwnerOfAFileSeeItsWriters(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("log.csv"), "user,cents\nann,12");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        int owner = (int) Files.getAttribute(file, "unix:uid");
        Writers writers = Writers.of(file.toString()).orElseThrow();

        assertThat(writers.areHiddenFrom(owner + 1)).isTrue();
        assertThat(writers.areHiddenFrom(owner)).isFalse();
        assertThat(writers.areHiddenFrom(0)).isFalse();
    }
}
