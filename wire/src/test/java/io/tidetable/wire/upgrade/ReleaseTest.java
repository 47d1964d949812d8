package io.tidetable.wire.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void theBuildAndTheChangelogNameTheSameRelease() throws IOException {
        assertThat(Files.readString(Path.of("pom.xml"))).contains("<version>" + Release.CURRENT);
        assertThat(Files.readAllLines(Path.of("../CHANGELOG.md")))
                .filteredOn(line -> line.startsWith("## "))
                .first()
                .isEqualTo("## " + Release.CURRENT);
    }
}
