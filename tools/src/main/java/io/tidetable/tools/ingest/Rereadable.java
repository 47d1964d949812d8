package io.tidetable.tools.ingest;

import io.tidetable.tools.input.Input;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.apache.commons.io.IOUtils;

/** An input that can be read a second time. For a pipe, that takes a copy. */
public record Rereadable(String file, boolean isCopy, boolean canBeReadAgain) implements AutoCloseable {
    /** @param needed false if it will be read only once */
    public static Rereadable of(String file, boolean needed) throws IOException {
        boolean standard = file.equals(Input.STANDARD);
        boolean pipe = standard
                || Files.readAttributes(Path.of(file), BasicFileAttributes.class)
                        .isOther();
        if (!needed || !pipe) return new Rereadable(file, false, !pipe);
        Path copy = Files.createTempFile("tidetable-", ".input");
        copy.toFile().deleteOnExit();
        try (InputStream in = standard ? System.in : Files.newInputStream(Path.of(file));
                OutputStream out = Files.newOutputStream(copy)) {
            IOUtils.copyLarge(in, out);
        }
        return new Rereadable(copy.toString(), true, true);
    }

    @Override
    public void close() throws IOException {
        if (isCopy) Files.deleteIfExists(Path.of(file));
    }
}
