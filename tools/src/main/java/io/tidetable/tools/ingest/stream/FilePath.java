package io.tidetable.tools.ingest.stream;

import io.tidetable.wire.Partitioning;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;

/**
 * A file's absolute path, in a form that fits a stream's state.
 *
 * @param text for messages; only the end of a long path
 * @param hash of the whole path
 * @param inode of the file that was at the path, or 0 if that is unknown
 * @param bornNanos when that file was made, or 0. A new file often gets the inode of a deleted one.
 */
public record FilePath(
        String text,
        long hash,
        @Since(Format.V9) long inode,
        @Since(Format.V9) long bornNanos) {
    private static final int MAX_CHARS = 128;
    private static final String PIPE = "a pipe's input";

    /** For an input without a path. Its bytes stand in for one, so it can come again but cannot grow. */
    public static FilePath ofPipe(long bytes, long checksum) {
        byte[] both = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(bytes)
                .putLong(checksum)
                .array();
        return new FilePath(PIPE, Partitioning.hash(both, 0, both.length), 0, 0);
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
                Partitioning.hash(bytes, 0, bytes.length),
                0,
                0);
    }

    /** For the real path of a regular file. */
    public static FilePath ofRegular(Path file) throws IOException {
        FilePath path = of(file.toString());
        // Where a file system keeps no birth times, Java gives the time of the last change.
        boolean hasBirthTimes = wasBornEarlier(file) || wasBornEarlier(file.resolveSibling("."));
        FileTime born = Files.readAttributes(file, BasicFileAttributes.class).creationTime();
        return new FilePath(
                path.text,
                path.hash,
                (long) Files.getAttribute(file, "unix:ino"),
                hasBirthTimes ? born.to(TimeUnit.NANOSECONDS) : 0);
    }

    private static boolean wasBornEarlier(Path file) throws IOException {
        var times = Files.readAttributes(file, BasicFileAttributes.class);
        return !times.creationTime().equals(times.lastModifiedTime());
    }

    /** False where either is not known well enough to tell. */
    public boolean isOtherFileThan(FilePath other) {
        return differ(inode, other.inode) || differ(bornNanos, other.bornNanos);
    }

    private static boolean differ(long one, long other) {
        return one != 0 && other != 0 && one != other;
    }

    FilePath withoutFile() {
        return new FilePath(text, hash, 0, 0);
    }
}
