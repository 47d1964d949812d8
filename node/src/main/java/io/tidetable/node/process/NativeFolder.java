package io.tidetable.node.process;

import io.tidetable.engine.jar.NativeLibraries;
import io.tidetable.node.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Where this process unpacks native libraries. That is the temporary folder, unless it is read-only or mounted {@code noexec}.
 * lz4-java cannot be given another folder, and then uses its Java code, which reads and writes the same bytes.
 */
public final class NativeFolder {
    /** Those of Netty, zstd-jni, snappy-java and the jobs' own libraries. Each is read when its library is first used. */
    private static final List<String> PROPERTIES = List.of(
            "io.netty.native.workdir", "ZstdTempFolder", "org.xerial.snappy.tempdir", NativeLibraries.FOLDER_PROPERTY);

    private NativeFolder() {}

    /**
     * Call it before anything uses a native library. A property that the user has set stays as it is.
     *
     * @param spare takes the place of a temporary folder that will not do. It is made only then.
     */
    public static void choose(Path spare) {
        if (runsPrograms(Path.of(System.getProperty("java.io.tmpdir")))) return;
        try {
            PrivateFiles.createFolder(spare);
        } catch (IOException _) {
            return; // Only the features that need a library fail, and they say so.
        }
        for (String property : PROPERTIES)
            System.getProperties().putIfAbsent(property, spare.toAbsolutePath().toString());
    }

    /** Deletes the libraries that killed processes have left in a spare folder. A loaded library does not need its file. */
    public static void clear(Path spare) throws IOException {
        if (!Files.isDirectory(spare)) return;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(spare)) {
            for (Path file : files) Files.deleteIfExists(file);
        }
    }

    /** The JVM options that give a child process the same folder. */
    public static List<String> options() {
        return PROPERTIES.stream()
                .filter(System.getProperties()::containsKey)
                .map(property -> "-D" + property + "=" + System.getProperty(property))
                .toList();
    }

    /** What to tell a user whose node could not load a library. */
    public static String advice() {
        return "Native libraries are unpacked in %s, which must be writable and not mounted noexec. To name another folder, set TIDETABLE_JAVA_OPTS=-Djava.io.tmpdir=DIR"
                .formatted(System.getProperty(PROPERTIES.getFirst(), System.getProperty("java.io.tmpdir")));
    }

    /** On a {@code noexec} mount, the system denies the right to execute whatever the file's mode says. */
    private static boolean runsPrograms(Path folder) {
        try {
            Path probe = Files.createFile(
                    folder.resolve("tidetable-probe-" + ProcessHandle.current().pid() + "-" + System.nanoTime()));
            try {
                return probe.toFile().setExecutable(true) && Files.isExecutable(probe);
            } finally {
                Files.delete(probe);
            }
        } catch (IOException _) {
            return false;
        }
    }
}
