package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.FilePath;
import io.tidetable.tools.input.Input;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.IOUtils;

/**
 * An input that can be read a second time. For a pipe, that takes a copy. Links are followed once, so that every reading gets the
 * same file.
 *
 * @param path by which the cluster knows it
 */
public record Rereadable(String file, FilePath path, boolean isCopy, boolean canBeReadAgain) implements AutoCloseable {
    private static final Path DESCRIPTORS = Path.of("/dev/fd");

    /** @param needed false if it will be read only once */
    public static Rereadable of(String name, boolean needed) throws IOException {
        boolean standard = name.equals(Input.STANDARD);
        boolean pipe = standard
                || Files.readAttributes(Path.of(name), BasicFileAttributes.class)
                        .isOther();
        Optional<String> real = standard ? Optional.empty() : realPath(Path.of(name));
        String file = real.orElse(name);
        if (!pipe && real.isPresent()) return new Rereadable(file, FilePath.ofRegular(Path.of(file)), false, true);
        if (!needed) return new Rereadable(file, FilePath.of(file), false, !pipe);

        Path copy = Files.createTempFile("tidetable-", ".input");
        copy.toFile().deleteOnExit();
        var checksum = new CRC32C();
        try (InputStream in = standard ? System.in : Files.newInputStream(Path.of(file));
                OutputStream out = Files.newOutputStream(copy)) {
            IOUtils.copyLarge(new CheckedInputStream(in, checksum), out);
        }
        FilePath path = real.isPresent() ? FilePath.of(file) : FilePath.ofPipe(Files.size(copy), checksum.getValue());
        return new Rereadable(copy.toString(), path, true, true);
    }

    /** Empty if the name stands for a descriptor whose pipe or file lies in no folder that this user can see. */
    private static Optional<String> realPath(Path name) throws IOException {
        try {
            return Optional.of(name.toRealPath())
                    .filter(real -> !real.startsWith(DESCRIPTORS))
                    .map(Path::toString);
        } catch (NoSuchFileException | AccessDeniedException _) {
            return Optional.empty();
        }
    }

    @Override
    public void close() throws IOException {
        if (isCopy) Files.deleteIfExists(Path.of(file));
    }
}
