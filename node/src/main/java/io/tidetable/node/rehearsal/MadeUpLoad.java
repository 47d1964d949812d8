package io.tidetable.node.rehearsal;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Query;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.engine.jar.StandInJob;
import io.tidetable.wire.Catalog;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What clients do to the {@link StandInJob}. A few keys are far busier than the rest, and some are new. */
final class MadeUpLoad implements AutoCloseable {
    private static final int BUYERS = 120_000;
    private static final int ITEMS = 40_000;
    private static final int SHOPS = 100;
    private static final int IMPORT_BATCH = 1000;
    private static final int STREAMS = 6;
    private static final int PENDING_BYTES = 2 << 20;
    private static final int MOST_OPEN_CALLS = 4000;

    private final Tidetable client;
    private final Session reader;
    private final Session writer;
    private final List<Producer> producers;
    private final Producer buyerImport;
    private final Producer itemImport;
    private final EventBatch batch;
    private final Semaphore calls = new Semaphore(MOST_OPEN_CALLS);
    private final LongAdder answers = new LongAdder();
    private final SplittableRandom random = new SplittableRandom();
    private final StringBuilder key = new StringBuilder();
    private int steps;

    MadeUpLoad(ClientOptions options) {
        client = Tidetable.connect(options);
        reader = client.session();
        writer = client.session();
        producers = Stream.generate(() ->
                        client.producer(ProducerOptions.of(StandInJob.SOURCE).withPendingBytes(PENDING_BYTES)))
                .limit(STREAMS)
                .toList();
        buyerImport = importer(StandInJob.BUYERS);
        itemImport = importer(StandInJob.ITEMS);
        batch = producers.getFirst().newBatch();
    }

    private Producer importer(String table) {
        return client.producer(ProducerOptions.of(Catalog.IMPORT_PREFIX + table).asBulk());
    }

    /** Imports some more of the rows that the events will meet, if there is room. Returns whether any are left. */
    boolean importRows() {
        importRows(buyerImport, StandInJob.BUYERS, BUYERS);
        importRows(itemImport, StandInJob.ITEMS, ITEMS);
        return buyerImport.nextOffset() < imported(BUYERS);
    }

    private static int imported(int keys) {
        return keys - keys / 16;
    }

    private void importRows(Producer producer, String table, int keys) {
        EventBatch rows = producer.newBatch();
        int first = (int) producer.nextOffset();
        if (first >= imported(keys) || !producer.hasRoomFor(rows)) return;
        int tastes = rows.source().find("tastes");
        for (int number = first; number < first + IMPORT_BATCH; number++) {
            rows.setString(0, key(table, number));
            if (tastes >= 0) rows.setFloats(tastes, tastes(rows.source(), tastes));
            rows.endEvent();
        }
        count(producer.send(rows));
    }

    private float[] tastes(Schema rows, int field) {
        float[] values = new float[rows.fields().get(field).size()];
        values[random.nextInt(values.length)] = random.nextFloat();
        return values;
    }

    /** Sends a batch of events, and some reads and updates. It leaves out what the cluster has no room for, and so never waits. */
    void step() {
        Producer producer = producers.get(steps++ % STREAMS);
        EventBatch orders = orders();
        if (producer.hasRoomFor(orders)) count(producer.send(orders));
        for (int reads = random.nextInt(60); reads > 0 && calls.tryAcquire(); reads--) call(reader.getAsync(anyRow()));
        for (int updates = random.nextInt(30); updates > 0 && calls.tryAcquire(); updates--) update(anyRow());
    }

    private EventBatch orders() {
        batch.clear();
        for (int left = random.nextInt(1, 1200); left > 0; left--)
            batch.setString(0, key(StandInJob.BUYERS, skewed(BUYERS, 2)))
                    .setString(1, key(StandInJob.ITEMS, skewed(ITEMS, 6)))
                    .setString(2, key("shop", skewed(SHOPS, 2)))
                    .setChoice(3, skewed(StandInJob.Payment.values().length, 3))
                    .setLong(4, skewed(100_000, 4))
                    .setLong(5, System.currentTimeMillis() - random.nextInt(10))
                    .endEvent();
        return batch;
    }

    private void update(RowKey row) {
        Update update = random.nextBoolean()
                ? Update.of(row).add("count", 1L)
                : Update.of(row).set("cents", random.nextLong(1000)).set("closed", random.nextInt(100) == 0);
        boolean readsBack = random.nextInt(50) == 0;
        call(writer.updateAsync(update)
                .thenCompose(_ -> readsBack ? writer.getAsync(row) : CompletableFuture.completedFuture(null)));
    }

    /** Starts ranked queries, some that scan, and an export, beside the steps. */
    void beginQueries() {
        count(CompletableFuture.runAsync(this::query, task -> QuietThreads.start("rehearsal-queries", task)));
    }

    private void query() {
        Session session = client.session();
        for (String table : List.of(StandInJob.BUYERS, StandInJob.ITEMS)) {
            for (int again = 0; again < 20; again++)
                session.query(Query.of(table).orderBy("-count"));
            session.query(Query.of(table).orderBy("-cents"));
            session.query(Query.of(table).where("cents<0"));
        }
        try (Snapshot snapshot = client.snapshot()) {
            snapshot.scan(StandInJob.BUYERS, 1, _ -> {});
        }
    }

    /** How many batches, reads and updates have succeeded. */
    long answers() {
        return answers.sum();
    }

    private RowKey anyRow() {
        return random.nextBoolean()
                ? RowKey.of(
                        StandInJob.BUYERS,
                        key(StandInJob.BUYERS, skewed(BUYERS, 2)).toString())
                : RowKey.of(
                        StandInJob.ITEMS,
                        key(StandInJob.ITEMS, skewed(ITEMS, 6)).toString());
    }

    private void call(CompletableFuture<?> answer) {
        count(answer.whenComplete((_, _) -> calls.release()));
    }

    private void count(CompletableFuture<?> answer) {
        var _ = answer.thenRun(answers::increment);
    }

    private int skewed(int keys, int power) {
        return (int) (keys * Math.pow(random.nextDouble(), power));
    }

    private CharSequence key(String kind, int number) {
        key.setLength(0);
        return key.append(kind).append('-').append(number);
    }

    @Override
    public void close() {
        client.abort();
    }
}
