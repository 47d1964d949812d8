package io.tidetable.kafka;

import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the records of pages in a file that has no name, and so goes with the process. One thread.
 *
 * <pre>each record: epoch, 8 bytes | batch time, 8 | length, 4 | its packed fields</pre>
 */
final class Spill implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Spill.class);
    private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** It takes at most this share of what the disk has free, which the node needs more. */
    private static final int DISK_DIVISOR = 4;

    private final Path folder;
    private @Nullable FileChannel file;
    private boolean full;

    Spill(Path folder) {
        this.folder = folder;
    }

    boolean isFull() {
        return full;
    }

    /** Gives the page back until this is closed. If the disk fails, the page stays on the heap, and this is full. */
    Supplier<OutputPage> put(OutputPage page) {
        if (page.records().isEmpty()) return () -> page;
        Schema schema = page.records().getFirst().fields().schema();
        var rest = new OutputPage(List.of(), page.missed(), page.next(), page.backlog(), page.stale());
        ByteBuffer bytes = encode(page.records());
        int length = bytes.remaining();
        try {
            if (file == null)
                file = FileChannel.open(
                        Files.createTempFile(folder, "sink-", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            FileChannel open = file;
            long start = open.position();
            while (bytes.hasRemaining()) open.write(bytes);
            full = open.position() * (DISK_DIVISOR - 1)
                    >= Files.getFileStore(folder).getUsableSpace();
            return () -> new OutputPage(
                    decode(schema, read(open, start, length)),
                    rest.missed(),
                    rest.next(),
                    rest.backlog(),
                    rest.stale());
        } catch (IOException e) {
            LOG.warn("A sink cannot keep records in {}, so it reads no further ahead: {}", folder, e.toString());
            full = true;
            return () -> page;
        }
    }

    private static ByteBuffer encode(List<OutputRecord> records) {
        ByteBuffer out = ByteBuffer.allocate(records.stream()
                .mapToInt(record -> HEADER_BYTES + record.fields().packed().length)
                .sum());
        for (OutputRecord record : records) {
            byte[] packed = record.fields().packed();
            out.putLong(record.epoch())
                    .putLong(record.timeMillis())
                    .putInt(packed.length)
                    .put(packed);
        }
        return out.flip();
    }

    private static List<OutputRecord> decode(Schema schema, ByteBuffer in) {
        List<OutputRecord> records = new ArrayList<>();
        while (in.hasRemaining()) {
            long epoch = in.getLong();
            long timeMillis = in.getLong();
            byte[] packed = new byte[in.getInt()];
            in.get(packed);
            records.add(new OutputRecord(epoch, timeMillis, new Row(schema, packed)));
        }
        return records;
    }

    private static ByteBuffer read(FileChannel file, long start, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try {
            while (bytes.hasRemaining())
                if (file.read(bytes, start + bytes.position()) < 0) throw new IOException("the file is cut short");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.flip();
    }

    /** Frees the disk. It may be used again. */
    @Override
    public void close() {
        try {
            if (file != null) file.close();
        } catch (IOException e) {
            LOG.debug("cannot close a sink's file in {}", folder, e);
        }
        file = null;
        full = false;
    }
}
