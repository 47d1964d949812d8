package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.PackedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/**
 * Packed records in a temporary file. A whole input is checked into one before any of it is sent, so a bad line changes
 * nothing, and what is sent is exactly what was checked. The file has no name while it is open, so none is left behind.
 */
final class Spool implements AutoCloseable {
    /** The size at which a batch is full. */
    static final int BATCH_BYTES = 256 << 10;

    private final Schema source;
    private final FileChannel file;
    private final DataOutputStream out;
    private long records;

    Spool(Schema source) throws IOException {
        this.source = source;
        file = FileChannel.open(
                Files.createTempFile("tidetable-", ".spool"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        out = new DataOutputStream(Channels.newOutputStream(file));
    }

    Schema source() {
        return source;
    }

    long records() {
        return records;
    }

    void add(EventBatch batch) throws IOException {
        if (batch.count() == 0) return;
        try {
            out.writeInt(batch.sizeBytes());
            out.write(batch.toBytes());
        } catch (IOException e) {
            throw new IOException(
                    "cannot write a temporary file in " + System.getProperty("java.io.tmpdir") + ": " + e.getMessage(),
                    e);
        }
        records += batch.count();
    }

    /** Sends the records from that one on as a stream with the same offsets, and returns once all are committed. */
    void send(Tidetable client, String stream, long from) throws IOException {
        DataInputStream in = new DataInputStream(Channels.newInputStream(file.position(0)));
        try (Progress progress = Progress.ofRecords("Sending", records - from);
                Producer producer = client.producer(ProducerOptions.of(source.name())
                        .withStream(stream, from)
                        .withOnCommit(mark -> progress.add(mark.to() - mark.from())))) {
            EventBatch batch = producer.newBatch();
            for (long offset = 0; offset < records; batch.clear()) {
                byte[] bytes = new byte[in.readInt()];
                in.readFully(bytes);
                for (PackedReader record = new PackedReader(bytes, 0, bytes.length); record.hasMore(); offset++) {
                    int length = record.length();
                    int start = record.skip(length);
                    if (offset >= from) batch.addPacked(bytes, start, length);
                }
                if (batch.count() > 0 && producer.send(batch).isCompletedExceptionally()) break;
            }
            producer.flush();
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
