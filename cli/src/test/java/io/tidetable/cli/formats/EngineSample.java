package io.tidetable.cli.formats;

import static java.time.Duration.ofSeconds;

import io.tidetable.api.JobBuilder;
import io.tidetable.api.Span;
import io.tidetable.api.Window;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Schema;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Packed;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.RevisedRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What the engine sends and stores in a few epochs of a job with event time, a window and wide rows. */
final class EngineSample implements Workers {
    private static final int EPOCHS = 3;
    private static final Routing ONE_NODE = new Routing(new int[2], 1);

    private EngineSample() {}

    private static void define(JobBuilder job) {
        var plays = job.source("plays");
        var viewer = plays.key("viewer");
        var video = plays.key("video");
        var millis = plays.integer("millis");
        var ts = plays.integer("ts");
        var note = plays.string("note", 1000);
        var clock = plays.eventTime(ts, ofSeconds(2)).waitForStreams(ofSeconds(0));
        Window lately = plays.keyBy(video)
                .inEventTime(clock, ts)
                .window("lately", job.table("videos"), Span.sliding(ofSeconds(20), ofSeconds(1)));
        lately.count("plays");
        lately.distinct("viewers", viewer);
        lately.quantile("median", millis, 0.5);
        var viewers = job.table("viewers");
        var seen = viewers.integer("seen");
        var about = viewers.string("about", 1000);
        plays.keyBy(viewer).fold("see", viewers, (play, row, _) -> {
            row.add(seen, 1);
            row.set(about, play.get(note));
        });
    }

    static void run(Format active, BiConsumer<String, byte[]> samples) {
        try (var engine = new OffHeapEngine(_ -> EngineSample::define, 4096)) {
            var spec = new JobSpec(new byte[0], List.of());
            Catalog catalog = RevisedRules.under(active, engine.describe(spec, null));
            Program program = engine.load(spec, catalog, 2);
            List<Program.Task> tasks = IntStream.range(0, 2)
                    .mapToObj(partition -> new Program.Task(engine.create(partition), List.of()))
                    .toList();
            for (int epoch = 1; epoch <= EPOCHS; epoch++) {
                byte[] events = events(catalog, epoch);
                samples.accept("events-" + epoch, events);
                var input = new Program.Input(catalog.sourceIndex("plays"), "s", 200L * (epoch - 1), List.of(events));
                List<byte[]> blocks = new ArrayList<>(program.route(input, ONE_NODE));
                EpochRun run = program.begin(epoch, 10_000L * epoch, tasks, ONE_NODE, new EngineSample());
                List<byte[]> sent = new ArrayList<>();
                for (int round = 0; round < program.rounds(); round++) {
                    List<byte[]> arrived = List.copyOf(blocks);
                    sent.addAll(arrived);
                    blocks.clear();
                    run.round(arrived, blocks::addAll);
                }
                samples.accept("shuffle-" + epoch, joined(sent));
                for (EpochRun.Outcome outcome : run.result().outcomes()) {
                    String name = epoch + "-" + outcome.partition();
                    samples.accept("recorded-input-" + name, joined(outcome.inputs()));
                    var digests =
                            ByteBuffer.allocate(Long.BYTES * outcome.digests().size());
                    outcome.digests().forEach(digests::putLong);
                    samples.accept("digests-" + name, digests.array());
                    Rows rows = tasks.get(outcome.partition()).rows();
                    samples.accept("checkpoint-" + name, drain(rows.checkpoint(epoch - 1, epoch)));
                }
            }
        }
    }

    private static byte[] events(Catalog catalog, int epoch) {
        int source = catalog.sourceIndex("plays");
        var schema = new Schema("plays", source, catalog.sources().get(source).fields());
        var batch = new EventBatch(schema);
        for (int play = 0; play < 200; play++) {
            batch.set(schema.field("viewer"), "viewer" + play % 50);
            batch.set(schema.field("video"), "video" + play % 7);
            batch.set(schema.field("millis"), 37L * play * epoch);
            batch.set(schema.field("ts"), 10_000L * epoch + 40L * play);
            batch.set(schema.field("note"), "wide ".repeat(play % 50 * 4));
            batch.endEvent();
        }
        return batch.toBytes();
    }

    private static byte[] drain(Rows.Cursor cursor) {
        List<byte[]> chunks = new ArrayList<>();
        while (!cursor.done()) chunks.add(cursor.next(1 << 20));
        return joined(chunks);
    }

    private static byte[] joined(List<byte[]> parts) {
        return Packed.concat(parts.toArray(byte[][]::new));
    }

    @Override
    public int count() {
        return 1;
    }

    @Override
    public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
        then.accept(work.get());
    }
}
