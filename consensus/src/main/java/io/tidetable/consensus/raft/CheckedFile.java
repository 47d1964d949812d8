package io.tidetable.consensus.raft;

import io.tidetable.wire.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A file that is replaced as a whole, and read only if it is unharmed.
 *
 * <pre>
 * | version, 4 | body | CRC32C of both, 4 |
 * </pre>
 */
final class CheckedFile {
    private static final int VERSION = 1;
    private static final int OVERHEAD = 2 * Integer.BYTES;
    static final String UNFINISHED = ".tmp";

    record Content(int version, byte[] body) {}

    private CheckedFile() {}

    static <T> void write(Path file, Codec<T> codec, T value) throws IOException {
        write(file, new Content(VERSION, codec.encode(value)));
    }

    static void write(Path file, Content content) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(content.body.length + OVERHEAD)
                .putInt(content.version)
                .put(content.body);
        bytes.putInt(checksum(bytes.array()));
        Path unfinished = file.resolveSibling(file.getFileName() + UNFINISHED);
        try {
            Files.write(unfinished, bytes.array());
            sync(unfinished);
            Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            // A part would keep the last room on a disk that was too full for the whole.
            Files.deleteIfExists(unfinished);
        }
        sync(Objects.requireNonNull(file.getParent()));
    }

    /**
     * Empty if the file is missing or damaged.
     *
     * @throws IllegalStateException if it is whole but of another version
     */
    static <T> Optional<T> read(Path file, Codec<T> codec) throws IOException {
        return read(file, VERSION).map(content -> codec.decode(content.body));
    }

    /** The same, for a file of any version up to the newest. */
    static Optional<Content> read(Path file, int newestVersion) throws IOException {
        if (Files.notExists(file)) return Optional.empty();
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer fields = ByteBuffer.wrap(bytes);
        if (bytes.length < OVERHEAD || fields.getInt(bytes.length - Integer.BYTES) != checksum(bytes))
            return Optional.empty();
        int version = fields.getInt(0);
        if (version < 1 || version > newestVersion)
            throw new IllegalStateException(
                    file + " has format version " + version + ", but this program reads up to " + newestVersion);
        return Optional.of(
                new Content(version, Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length - Integer.BYTES)));
    }

    static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Nothing if the folder is missing. */
    static List<Path> list(Path folder) throws IOException {
        if (Files.notExists(folder)) return List.of();
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, bytes.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
