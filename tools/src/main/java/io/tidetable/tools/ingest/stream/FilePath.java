package io.tidetable.tools.ingest.stream;

import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * A file's absolute path, in a form that fits a stream's state. Symbolic links are not followed.
 *
 * @param text for messages; only the end of a long path
 * @param hash of the whole path
 */
public record FilePath(String text, long hash) {
    private static final int MAX_CHARS = 128;

    public static FilePath of(String file) {
        String path = Path.of(file).toAbsolutePath().normalize().toString();
        byte[] bytes = path.getBytes(StandardCharsets.UTF_8);
        int excess = path.codePointCount(0, path.length()) - MAX_CHARS;
        return new FilePath(
                excess <= 0 ? path : "..." + path.substring(path.offsetByCodePoints(0, excess)),
                Partitioning.hash(bytes, 0, bytes.length));
    }
}
