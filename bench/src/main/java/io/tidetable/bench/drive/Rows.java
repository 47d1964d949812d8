package io.tidetable.bench.drive;

import io.tidetable.bench.check.Column;
import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.check.Portion;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads the rows that a run starts from, and reads rows back into the form that the check compares. */
public final class Rows {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int PENDING_BYTES = 16 << 20;

    private Rows() {}

    /** The job's parameter N on that cluster. */
    public static int modelSize(Tidetable client) {
        Schema viewers = client.table(Side.VIEWERS.table());
        return viewers.fields().get(viewers.field("model")).size();
    }

    /** Writes a share of the rows. An import replaces a row whole, so whatever an earlier run left in it is gone. */
    public static void preload(Tidetable client, Workload workload, int share) throws InterruptedException {
        Plan.Clients clients = workload.plan().clients();
        // A stream goes through one node, so a large cluster needs more of them than the run has.
        int streams =
                Math.ceilDiv(Math.max(clients.streams(), client.map().nodes().size()), clients.shares());
        int step = streams * clients.shares();
        for (Side side : Side.values()) {
            Threads.all(IntStream.range(0, streams)
                    .map(stream -> share + stream * clients.shares())
                    .<Callable<Long>>mapToObj(first -> () -> preload(client, workload, side, first, step))
                    .toList());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed batch fails the flush.
    private static long preload(Tidetable client, Workload workload, Side side, int first, int step) {
        ProducerOptions options = ProducerOptions.of(Catalog.IMPORT_PREFIX + side.table());
        try (Producer producer =
                client.producer(options.withPendingBytes(PENDING_BYTES).asBulk())) {
            EventBatch batch = producer.newBatch();
            float[] model = new float[modelSize(client)];
            int keys = workload.plan().keys().of(side);
            for (int number = first; number < keys; number += step) {
                batch.setString(0, side.key(number));
                if (side == Side.VIEWERS) {
                    for (int i = 0; i < model.length; i++) model[i] = workload.firstModelElement(number, i);
                    batch.setFloats(batch.source().field("model"), model);
                }
                batch.endEvent();
                if (batch.sizeBytes() < BATCH_BYTES) continue;
                producer.send(batch);
                batch.clear();
            }
            if (batch.count() > 0) producer.send(batch);
            producer.flush();
            return producer.nextOffset();
        }
    }

    /** Hands over the portion's rows of the plan's keys at one epoch. Other rows are from other runs. */
    public static void export(Tidetable client, Plan.Keys keys, Portion portion, Consumer<Evidence.Sample> rows) {
        try (Snapshot snapshot = client.snapshot()) {
            for (Side side : Side.values()) {
                BiConsumer<byte[], Row> take = (key, row) -> {
                    int number = side.number(new String(key, StandardCharsets.UTF_8));
                    if (number >= 0 && number < keys.of(side))
                        rows.accept(sample(new Target(side, number), snapshot.epoch(), row));
                };
                snapshot.scan(
                        side.table(),
                        portion::hasPartition,
                        Runtime.getRuntime().availableProcessors(),
                        page -> page.forEach(take));
            }
        }
    }

    static Evidence.Sample sample(Target target, long epoch, @Nullable Row row) {
        if (row == null) return new Evidence.Sample(target, epoch, new long[0]);
        List<Object> values = row.values();
        List<Column> columns = Column.of(target.side());
        long[] numbers = new long[columns.size()];
        Arrays.setAll(
                numbers,
                i -> number(values.get(row.schema().field(columns.get(i).field(target.side())))));
        return new Evidence.Sample(target, epoch, numbers);
    }

    private static long number(Object value) {
        return switch (value) {
            case Boolean flag -> flag ? 1 : 0;
            case String video when video.isEmpty() -> 0;
            case String video -> Side.VIDEOS.number(video) < 0 ? -1 : Side.VIDEOS.number(video) + 1L;
            case float[] model -> Column.digest(model, 0, model.length);
            default -> (Long) value;
        };
    }
}
