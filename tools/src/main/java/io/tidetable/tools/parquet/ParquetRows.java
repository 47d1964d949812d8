package io.tidetable.tools.parquet;

import com.github.luben.zstd.Zstd;
import io.tidetable.client.RowPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.RecordConsumer;

/**
 * A Parquet file that takes pages from many threads at once. Each encodes a row group of its own. The library's {@code ParquetWriter}
 * has one thread, and its compressors need Hadoop.
 */
public final class ParquetRows implements AutoCloseable {
    private static final long GROUP_BYTES = 16 << 20;
    private static final int ZSTD_LEVEL = 1;

    private final ParquetProperties properties = ParquetProperties.builder().build();
    private final ParquetColumns columns;
    private final ParquetFileWriter file;
    private final Queue<Group> idle = new ConcurrentLinkedQueue<>();

    public ParquetRows(ParquetColumns columns, Path path) throws IOException {
        this.columns = columns;
        file = new ParquetFileWriter(
                new LocalOutputFile(path),
                columns.type(),
                ParquetFileWriter.Mode.OVERWRITE,
                GROUP_BYTES,
                0,
                null,
                properties);
        file.start();
    }

    /** Returns the number of the page's rows. */
    public long add(RowPage page) {
        Group[] group = {Objects.requireNonNullElseGet(idle.poll(), Group::new)};
        long[] rows = {0};
        // A packed vector leaves its zeros out, so one page can fill many groups.
        page.forEach((key, row) -> {
            columns.write(key, row, group[0].records);
            group[0].rows++;
            if (++rows[0] % 64 != 0 || !group[0].isFull()) return;
            group[0].write();
            group[0] = new Group();
        });
        if (group[0].isFull()) group[0].write();
        else idle.add(group[0]);
        return rows[0];
    }

    /** Call after the last page. */
    public void finish(Map<String, String> metadata) throws IOException {
        for (Group group : idle) if (group.rows > 0) group.write();
        file.end(metadata);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private final class Group {
        private final ColumnChunkPageWriteStore pages = ColumnChunkPageWriteStore.builder()
                .withCompressorProvider(_ -> new Zstandard())
                .withSchema(columns.type())
                .withAllocator(HeapByteBufferAllocator.getInstance())
                .withColumnIndexTruncateLength(properties.getColumnIndexTruncateLength())
                .withPageWriteChecksumEnabled(true)
                .build();
        private final ColumnWriteStore values = properties.newColumnWriteStore(columns.type(), pages);
        private final RecordConsumer records =
                new ColumnIOFactory().getColumnIO(columns.type()).getRecordWriter(values);
        private long rows;

        boolean isFull() {
            return values.getBufferedSize() >= GROUP_BYTES;
        }

        void write() {
            records.flush();
            values.flush();
            try {
                synchronized (file) {
                    file.startBlock(rows);
                    pages.flushToFileWriter(file);
                    file.endBlock();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            values.close();
            pages.close();
        }
    }

    private static final class Zstandard implements BytesInputCompressor {
        @Override
        public BytesInput compress(BytesInput bytes) throws IOException {
            return BytesInput.from(Zstd.compress(bytes.toInputStream().readAllBytes(), ZSTD_LEVEL));
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.ZSTD;
        }

        @Override
        public void release() {}
    }
}
