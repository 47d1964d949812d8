package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.BooleanField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.FloatsField;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A read task sends most of its records as differences from a model, which it makes from the first few. */
class ModelledEventsTest {
    private static final int TOO_FEW_FOR_A_MODEL = 8;
    private static final long NOW = 1_800_000_000_000L;

    @Property(tries = 60)
    void rowsDoNotDependOnWhetherTheirEventsHadModels(
            @ForAll long seed, @ForAll boolean filters, @ForAll boolean foldsTwice) {
        var random = new Random(seed);
        List<byte[]> events = new ArrayList<>();
        for (int stretch = 0; stretch < 6; stretch++) events.addAll(alikeWithOutliers(random));
        Job job = mixing(filters, foldsTwice);
        List<Map<String, List<Object>>> modelled = tablesAfter(job, events, 100 + random.nextInt(900));
        assertThat(modelled.getFirst()).isNotEmpty();
        assertThat(modelled).isEqualTo(tablesAfter(job, events, TOO_FEW_FOR_A_MODEL));
    }

    @Test
    void whatEventsHaveInCommonIsSentOnce() {
        var random = new Random(1);
        byte[] batch = Packing.batch(IntStream.range(0, 5000)
                .mapToObj(i -> Packing.pack(
                        "customer-" + random.nextInt(1_000_000),
                        "https://example.org/" + random.nextInt(1000),
                        NOW + i,
                        0.0,
                        false,
                        List.of()))
                .toList());
        for (boolean filters : new boolean[] {false, true}) {
            try (Rig rig = new Rig(mixing(filters, false), 4, 2)) {
                var input = new Program.Input(rig.catalog.sourceIndex("events"), "s", 0, List.of(batch));
                assertThat(rig.program.route(input, rig.routing).stream()
                                .mapToInt(block -> block.length)
                                .sum())
                        .isLessThan(batch.length / 3);
            }
        }
    }

    @Test
    void aStringThatNoEventHasEverGivenIsNotRead() {
        List<byte[]> events = IntStream.range(0, 200)
                .mapToObj(i -> Packing.pack("customer-" + i % 7))
                .toList();
        Job job = mixing(false, false);
        assertThat(tablesAfter(job, events, events.size())).isEqualTo(tablesAfter(job, events, TOO_FEW_FOR_A_MODEL));
    }

    private static List<byte[]> alikeWithOutliers(Random random) {
        String start = "https://example.org/a/rather/long/path/".substring(0, random.nextInt(40));
        long first = random.nextLong() >> random.nextInt(Long.SIZE);
        int shift = random.nextInt(Long.SIZE);
        LongSupplier usual = () -> first + (random.nextLong() >> shift);
        List<byte[]> events = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            boolean odd = i > 50 && random.nextInt(10) == 0;
            String text = odd ? start.substring(0, random.nextInt(start.length() + 1)) : start;
            events.add(
                    odd && random.nextInt(10) == 0
                            ? new byte[] {5, 'k'}
                            : Packing.pack(
                                    (odd ? "" : "customer-") + random.nextInt(40),
                                    text + "x".repeat(random.nextInt(odd ? 150 : 20)),
                                    odd ? random.nextLong() >> random.nextInt(Long.SIZE) : usual.getAsLong(),
                                    odd ? random.nextGaussian() : 0.5,
                                    odd,
                                    odd ? List.of() : List.of(1f, random.nextFloat())));
        }
        return events;
    }

    private static List<Map<String, List<Object>>> tablesAfter(Job job, List<byte[]> events, int batchEvents) {
        try (Rig rig = new Rig(job, 5, 2)) {
            for (int from = 0; from < events.size(); from += batchEvents)
                rig.sendBatch(
                        "events", Packing.batch(events.subList(from, Math.min(events.size(), from + batchEvents))));
            long epoch = rig.commit();
            rig.recoverAll();
            return List.of(rig.scan("keys", epoch), rig.scan("texts", epoch));
        }
    }

    /** Each row depends on every field of its events, and on their order. */
    private static Job mixing(boolean filters, boolean foldsTwice) {
        return builder -> {
            Source events = builder.source("events");
            StringField key = events.key("key");
            StringField text = events.string("text");
            IntegerField number = events.integer("number");
            DoubleField real = events.real("real");
            BooleanField flag = events.bool("flag");
            FloatsField floats = events.floats("floats", 2);
            Table keys = builder.table("keys");
            Table texts = builder.table("texts");
            IntegerField byKey = keys.integer("mixed");
            IntegerField byText = texts.integer("mixed");
            KeyedFlow.Fold mix = (event, row, context) -> {
                long values = List.of(
                                event.get(text),
                                event.get(real),
                                event.get(flag),
                                event.get(floats, 0),
                                event.get(floats, 1))
                        .hashCode();
                row.set(byKey, 31 * row.get(byKey) + event.get(number) + values);
                context.emit(event);
            };
            Flow read = filters ? events.filter(_ -> true) : events;
            Flow folded = read.keyBy(key).fold("by_key", keys, mix);
            if (!foldsTwice) return;
            folded.filter(event -> event.length(text) > 0)
                    .keyBy(text)
                    .fold(
                            "by_text",
                            texts,
                            (event, row, _) -> row.set(byText, 31 * row.get(byText) + event.get(number)));
        };
    }
}
