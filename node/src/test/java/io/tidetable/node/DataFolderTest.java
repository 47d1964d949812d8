package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class DataFolderTest {
    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "tidetable-");
        }
    }

    @Test
    void dataInAnOpenFolderIsPrivateAlsoIfAnEarlierReleaseLeftItOpen(@TempDir Path mountPoint) throws IOException {
        var open = PosixFilePermissions.fromString("rwxr-xr-x");
        Files.setPosixFilePermissions(mountPoint, open);
        Files.setPosixFilePermissions(Files.createDirectory(mountPoint.resolve("store")), open);

        new DataFolder(mountPoint, true).lock().close();

        try (Stream<Path> made = Files.list(mountPoint)) {
            assertThat(made.toList())
                    .hasSize(4)
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .endsWith("------"));
        }
        assertThat(Files.getPosixFilePermissions(mountPoint)).isEqualTo(open);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFolderInMemoryIsRefusedUnlessItIsAskedFor(@TempDir(factory = InMemory.class) Path folder) throws IOException {
        assertThatThrownBy(() -> new DataFolder(folder, false).lock())
                .hasMessageContainingAll("in memory (tmpfs)", "data-in-memory");

        new DataFolder(folder, true).lock().close();
    }

    @Test
    void aFailureToLookIsNotTakenForAMissingFile(@TempDir Path unreadable) throws IOException {
        // Every call fails on a link to itself.
        for (String name : List.of("store", "one-copy"))
            Files.createSymbolicLink(unreadable.resolve(name), Path.of(name));
        var data = new DataFolder(unreadable, true);

        assertThatIOException().isThrownBy(data::isUsed);
        assertThatIOException().isThrownBy(data::refuseIfForDev);
    }
}
