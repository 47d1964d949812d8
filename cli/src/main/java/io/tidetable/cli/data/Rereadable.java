package io.tidetable.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.apache.commons.io.IOUtils;

/** An input that {@link FileStreams} can read a second time, to see whether it has grown. For a pipe, that takes a copy. */
record Rereadable(String file, boolean isCopy) implements AutoCloseable {
    /** @param namedByContent false if the user has named its stream, so that it is read only once */
    static Rereadable of(String file, boolean namedByContent) throws IOException {
        if (!namedByContent
                || file.equals(Input.STANDARD)
                || !Files.readAttributes(Path.of(file), BasicFileAttributes.class)
                        .isOther()) return new Rereadable(file, false);
        Path copy = Files.createTempFile("tidetable-", ".input");
        copy.toFile().deleteOnExit();
        try (InputStream in = Files.newInputStream(Path.of(file));
                OutputStream out = Files.newOutputStream(copy)) {
            IOUtils.copyLarge(in, out);
        }
        return new Rereadable(copy.toString(), true);
    }

    @Override
    public void close() throws IOException {
        if (isCopy) Files.deleteIfExists(Path.of(file));
    }
}
