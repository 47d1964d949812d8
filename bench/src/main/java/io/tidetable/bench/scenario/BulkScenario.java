package io.tidetable.bench.scenario;

import io.tidetable.bench.Stage;
import io.tidetable.bench.drive.Rows;
import io.tidetable.bench.load.Side;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Bulk work beside a live load, a third of the run each. It asks of the nodes what {@code ingest}, {@code import} and
 * {@code backup} or {@code export} ask, without their files. Its keys are not the load's, so the model still holds.
 */
final class BulkScenario {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int VIEWERS = 2_000_000;
    private static final int VIDEOS = 200_000;
    private static final int SCAN_THREADS = 4;

    /** Between two turns, so that each is measured by itself. */
    private static final int REST_SECONDS = 2;

    static final Scenario BULK = Scenario.of(
                    "bulk", "An ingest, an import and scans of all tables, in turn and flat out.")
            .withLoad("scale", 0.5)
            .withLoad("seconds", 90)
            .acting((stage, scratch) -> {
                try (Tidetable client = scratch.cluster().connect()) {
                    new BulkScenario(stage, client).play();
                }
            });

    private final Stage stage;
    private final Tidetable client;
    private final SplittableRandom random = new SplittableRandom(1);
    private final StringBuilder key = new StringBuilder();

    private BulkScenario(Stage stage, Tidetable client) {
        this.stage = stage;
        this.client = client;
    }

    private void play() throws InterruptedException {
        double third = stage.seconds() / 3.0;
        Schema events = client.source("events");
        int viewer = events.field("viewer");
        int video = events.field("video");
        int type = events.field("type");
        int timestamp = events.field("ts");
        int watchMillis = events.field("watch_ms");
        long nowMillis = System.currentTimeMillis();
        stage.sleepUntil(0);
        send(
                "ingested",
                "events",
                third,
                batch -> batch.setString(viewer, key(VIEWERS))
                        .setString(video, key(VIDEOS))
                        .setChoice(type, 0)
                        .setLong(watchMillis, 1000)
                        .setLong(timestamp, nowMillis));

        String rows = Catalog.IMPORT_PREFIX + Side.VIEWERS.table();
        int model = client.source(rows).field("model");
        float[] vector = new float[Rows.modelSize(client)];
        for (int i = 0; i < vector.length; i++) vector[i] = random.nextFloat();
        stage.sleepUntil(third);
        send(
                "imported",
                rows,
                2 * third,
                batch -> batch.setString(0, key(VIEWERS)).setFloats(model, vector));

        stage.sleepUntil(2 * third);
        scan(stage.seconds() - REST_SECONDS);
    }

    private CharSequence key(int keys) {
        key.setLength(0);
        return key.append("bulk-").append(random.nextInt(keys));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // What has not committed at the end is given up, and not counted.
    private void send(String verb, String source, double untilSecond, Consumer<EventBatch> fill)
            throws InterruptedException {
        var stretch = new Stretch(stage);
        long bytes = 0;
        try (Producer producer = client.producer(
                ProducerOptions.of(source).withPendingBytes(100 << 20).asBulk())) {
            EventBatch batch = producer.newBatch();
            while (stage.second() < untilSecond - REST_SECONDS) {
                batch.clear();
                while (batch.sizeBytes() < BATCH_BYTES) {
                    fill.accept(batch);
                    batch.endEvent();
                }
                bytes += batch.sizeBytes();
                producer.send(batch);
            }
            long events = producer.counters().committedOffset();
            long committedBytes = bytes - producer.counters().pendingBytes();
            producer.abort();
            stretch.note(String.format(
                    Locale.ROOT,
                    "%s %,d at %,.0f a second (%.0f MB/s)",
                    verb,
                    events,
                    events / stretch.seconds(),
                    committedBytes / 1e6 / stretch.seconds()));
        }
    }

    private void scan(double untilSecond) throws InterruptedException {
        var stretch = new Stretch(stage);
        LongAdder bytes = new LongAdder();
        while (stage.second() < untilSecond) {
            try (Snapshot snapshot = client.snapshot()) {
                for (Side side : List.of(Side.values()))
                    snapshot.scan(side.table(), SCAN_THREADS, page -> bytes.add(page.bytes().length));
            }
        }
        stretch.note(String.format(Locale.ROOT, "scanned %.0f MB/s", bytes.sum() / 1e6 / stretch.seconds()));
    }
}
