package io.tidetable.backup;

import io.tidetable.backup.part.PartReader;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends a part's rows to their table's import source, as bulk input. The stream's offset says how many of the rows the cluster has. */
final class RowLoader {
    private static final int BATCH_BYTES = 256 << 10;

    /** What a stream may have uncommitted. A process runs several loaders, and a node holds their batches a second time. */
    private static final int PENDING_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 128, 1 << 20, 24 << 20);

    private final Producer producer;
    private final EventBatch batch;
    private final LongConsumer progress;

    /** Null if all rows keep their deadlines. */
    private final @Nullable Renewal renewal;

    private final ExpiredRows counted;
    private byte[] event = new byte[0];
    private long toSkip;
    private long expired;
    private CompletableFuture<Long> lastSent = CompletableFuture.completedFuture(0L);

    private RowLoader(Producer producer, Schema table, BackupTask.Lifetimes lifetimes, LongConsumer progress) {
        this.producer = producer;
        this.progress = progress;
        batch = new EventBatch(producer.newBatch().source(), BatchKind.DATED_ROWS);
        toSkip = producer.nextOffset();
        renewal = lifetimes instanceof BackupTask.RestartedLifetimes restarted ? Renewal.of(table, restarted) : null;
        counted = lifetimes instanceof BackupTask.KeptLifetimes kept
                ? new ExpiredRows(table, kept.pausedTimers(), kept.nowMillis())
                : new ExpiredRows(table, Map.of(), 0);
    }

    /** Returns how many of the rows have expired, once all are committed. */
    static long load(Tidetable client, PartReader part, BackupTask.LoadRows task, LongConsumer progress)
            throws IOException {
        String source = Catalog.IMPORT_PREFIX + task.table();
        long offset = task.resumes() ? Futures.await(client.position(source, task.stream())) : 0;
        progress.accept(offset);
        Producer producer = client.producer(ProducerOptions.of(source)
                .withStream(task.stream(), offset)
                .withPendingBytes(PENDING_BYTES)
                .asBulk());
        try {
            var loader = new RowLoader(producer, client.table(task.table()), task.lifetimes(), progress);
            part.forEach(loader::add);
            loader.send();
            producer.flush();
            return loader.expired;
        } finally {
            producer.abort();
        }
    }

    private void add(PartReader.Entry row) {
        var value = new PackedReader(row.bytes(), row.valueFrom(), row.to());
        long deadline = Packed.unzigzag(value.varint());
        if (counted.hasPassed(deadline, row.bytes(), value.position(), row.to())) expired++;
        if (toSkip > 0) {
            toSkip--;
        } else if (renewal == null || renewal.keeps(deadline, row.bytes(), value.position(), row.to())) {
            addDated(row);
        } else {
            byte[] renewed = Deadlines.renewed(row.bytes(), row.from(), row.keyTo(), value.position(), row.to());
            batch.addPacked(renewed, 0, renewed.length);
        }
        if (batch.sizeBytes() >= BATCH_BYTES) send();
    }

    /** A dated row is the entry without its value's length. */
    private void addDated(PartReader.Entry row) {
        int keyBytes = row.keyTo() - row.from();
        int length = keyBytes + row.to() - row.valueFrom();
        if (event.length < length) event = new byte[2 * length];
        System.arraycopy(row.bytes(), row.from(), event, 0, keyBytes);
        System.arraycopy(row.bytes(), row.valueFrom(), event, keyBytes, length - keyBytes);
        batch.addPacked(event, 0, length);
    }

    private void send() {
        if (lastSent.isCompletedExceptionally()) producer.flush();
        if (batch.count() > 0) lastSent = producer.send(batch);
        progress.accept(batch.count());
        batch.clear();
    }
}
