package io.tidetable.node.dev;

import io.tidetable.storage.io.Durably;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A file of records, each of which is on the disk when its call returns.
 *
 * <pre>
 * each record:  {@link #FORMAT}: int | length: int | CRC32C of the bytes: int | bytes
 * </pre>
 */
final class RecordFile {
    /** "TTD", and the format's version. */
    private static final int FORMAT = 0x54544401;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int SLACK_BYTES = 256 << 10;

    private final Path path;
    private long firstBytes;
    private long laterBytes;

    RecordFile(Path path) {
        this.path = path;
    }

    /**
     * Leaves out a last record that a crash has torn.
     *
     * @throws IOException if any other record is damaged
     */
    List<byte[]> read() throws IOException {
        if (Files.notExists(path)) return List.of();
        byte[] all = Files.readAllBytes(path);
        List<byte[]> records = new ArrayList<>();
        int at = 0;
        for (int end; (end = endOfRecord(all, at)) > 0; at = end)
            records.add(Arrays.copyOfRange(all, at + HEADER_BYTES, end));
        if (records.isEmpty() || IntStream.range(at, all.length).anyMatch(later -> endOfRecord(all, later) > 0))
            throw new IOException(path + " is damaged at byte " + at + ", or was written by a newer release");
        return records;
    }

    /** 0 unless a whole record starts there. */
    private static int endOfRecord(byte[] all, int at) {
        ByteBuffer in = ByteBuffer.wrap(all);
        int from = at + HEADER_BYTES;
        if (from > all.length || in.getInt(at) != FORMAT) return 0;
        int length = in.getInt(at + Integer.BYTES);
        boolean whole = length >= 0
                && length <= all.length - from
                && in.getInt(from - Integer.BYTES) == checksum(all, from, length);
        return whole ? from + length : 0;
    }

    /** Replaces all records with this one. */
    void restart(byte[] first) throws IOException {
        Durably.replace(path, Files.write(path.resolveSibling(path.getFileName() + ".draft"), framed(first)));
        firstBytes = first.length;
        laterBytes = 0;
    }

    void append(byte[] record) throws IOException {
        Files.write(path, framed(record), StandardOpenOption.APPEND);
        Durably.sync(path);
        laterBytes += HEADER_BYTES + record.length;
    }

    boolean hasOutgrownFirstRecord() {
        return laterBytes > firstBytes + SLACK_BYTES;
    }

    private static byte[] framed(byte[] record) {
        return ByteBuffer.allocate(HEADER_BYTES + record.length)
                .putInt(FORMAT)
                .putInt(record.length)
                .putInt(checksum(record, 0, record.length))
                .put(record)
                .array();
    }

    private static int checksum(byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }
}
