package io.tidetable.tools.ingest.stream;

import io.tidetable.wire.Partitioning;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * A file's absolute path, in a form that fits a stream's state.
 *
 * @param text for messages; only the end of a long path
 * @param hash of the whole path
 */
public record FilePath(String text, long hash) {
    private static final int MAX_CHARS = 128;
    private static final String PIPE = "a pipe's input";

    /** For an input without a path. Its bytes stand in for one, so it can come again but cannot grow. */
    public static FilePath ofPipe(long bytes, long checksum) {
        byte[] both = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(bytes)
                .putLong(checksum)
                .array();
        return new FilePath(PIPE, Partitioning.hash(both, 0, both.length));
    }

    public boolean isPipe() {
        return text.equals(PIPE);
    }

    /** It follows no links. */
    public static FilePath of(String file) {
        String path = Path.of(file).toAbsolutePath().normalize().toString();
        byte[] bytes = path.getBytes(StandardCharsets.UTF_8);
        int excess = path.codePointCount(0, path.length()) - MAX_CHARS;
        return new FilePath(
                excess <= 0 ? path : "..." + path.substring(path.offsetByCodePoints(0, excess)),
                Partitioning.hash(bytes, 0, bytes.length));
    }
}
