package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.wire.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The engine's quick ways for common jobs give what its general ways do. */
class ShortcutsTest {
    /** A filter that keeps everything rules out passing events on as they are, and mapping straight into the combiner. */
    @Property(tries = 30)
    void aNeedlessFilterChangesNoRowAndNoDeadLetter(@ForAll long seed, @ForAll boolean combines) {
        List<Map<String, List<Object>>> quick = tablesAfter(counting(flow -> flow, combines), seed);
        assertThat(quick).noneMatch(Map::isEmpty);
        assertThat(quick).isEqualTo(tablesAfter(counting(flow -> flow.filter(_ -> true), combines), seed));
    }

    @Test
    void aHotKeysInputIsFoldedInOrderThoughItIsGatheredInParts() {
        try (Rig rig = new Rig(counting(flow -> flow, true), 2, 1)) {
            String key = "hot".repeat(30);
            for (long from = 10; from < 9010; from += 1000)
                rig.send(
                        "events",
                        LongStream.range(from, from + 1000)
                                .mapToObj(amount -> Packing.pack(key, "g", amount))
                                .toArray(byte[][]::new));
            rig.commit();
            assertThat(rig.results.getFirst().hotKeys())
                    .extracting(Status.HotKey::key)
                    .containsExactlyInAnyOrder(key, "g");
            rig.recoverAll();
            assertThat(rig.read("keys", key))
                    .containsExactly(LongStream.range(10, 9010).reduce(0, (mixed, amount) -> 31 * mixed + amount));
        }
    }

    @Test
    void fieldsAreFoundWhereverADeployOrAVeryWideFieldHasLeftThem() {
        try (Rig rig = new Rig(setting("a", "b", "wide", "c", "d"), 1, 1)) {
            rig.send("events", Packing.pack("k")).commit();
            rig.deploy(setting("a", "e", "d", "c", "b"));
            rig.send("events", Packing.pack("k")).commit();
            assertThat(rig.read("rows", "k"))
                    .filteredOn(Long.class::isInstance)
                    .containsExactly(2L * 'a', 2L * 'b', 2L * 'c', 2L * 'd', (long) 'e');
        }
    }

    @Test
    void aFieldOfAnotherSchemaIsRefused() {
        Job job = builder -> {
            Source events = builder.source("events");
            StringField key = events.key("key");
            Table rows = builder.table("rows");
            rows.integer("own");
            IntegerField foreign = builder.table("others").integer("foreign");
            events.keyBy(key).fold("set", rows, (_, row, _) -> row.set(foreign, 1));
        };
        try (Rig rig = new Rig(job, 1, 1)) {
            rig.send("events", Packing.pack("k")).commit();
            assertThat(rig.scan(rig.catalog.tables().getFirst().name(), rig.committed)
                            .toString())
                    .contains("field 'foreign' was not declared by 'rows'");
        }
    }

    /** Adds the code of each field's letter to it. */
    private static Job setting(String... names) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            Table rows = job.table("rows");
            List<IntegerField> fields = new ArrayList<>();
            for (String name : names) {
                if (name.equals("wide")) rows.floats(name, 5000);
                else fields.add(rows.integer(name));
            }
            events.keyBy(key)
                    .fold(
                            "set",
                            rows,
                            (_, row, _) -> fields.forEach(
                                    field -> row.add(field, field.name().charAt(0))));
        };
    }

    private static Job counting(UnaryOperator<Flow> step, boolean combines) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.string("key", 2000);
            StringField group = events.string("group");
            IntegerField amount = events.integer("amount", 0);
            Table keys = job.table("keys");
            IntegerField mixed = keys.integer("mixed");
            Schema tallies = job.schema("tallies");
            StringField tallied = tallies.string("group");
            IntegerField count = tallies.integer("count");
            Table groups = job.table("groups");
            IntegerField total = groups.integer("total");
            Flow mapped = step.apply(events)
                    .keyBy(key)
                    .fold("mix", keys, (event, row, context) -> {
                        row.set(mixed, 31 * row.get(mixed) + event.get(amount));
                        context.emit(event);
                        if (event.get(amount) == 7) throw new IllegalStateException("after the map");
                    })
                    .map(tallies, (event, tally) -> {
                        tally.set(tallied, event, group);
                        if (event.get(amount) == 8) throw new IllegalStateException("in the map");
                        tally.add(count, event.get(amount));
                    });
            KeyedFlow byGroup = step.apply(mapped).keyBy(tallied);
            if (combines) byGroup = byGroup.combine((into, from) -> into.add(count, from.get(count)));
            byGroup.fold("count", groups, (tally, row, _) -> row.set(total, 31 * row.get(total) + tally.get(count)));
        };
    }

    private static List<Map<String, List<Object>>> tablesAfter(Job job, long seed) {
        Random random = new Random(seed);
        try (Rig rig = new Rig(job, 4, 2)) {
            for (int batch = 0; batch < 40; batch++)
                rig.send(
                        "events",
                        Stream.generate(() -> event(random))
                                .limit(random.nextInt(400))
                                .toArray(byte[][]::new));
            long epoch = rig.commit();
            Map<String, List<Object>> causes =
                    rig.scan(rig.catalog.tables().getFirst().name(), epoch);
            // The source to which a letter would be sent again depends on the steps before its stage.
            causes.replaceAll((_, letter) -> letter.subList(0, 2));
            return List.of(causes, rig.scan("keys", epoch), rig.scan("groups", epoch));
        }
    }

    /** A few are cut short, too long, or against their declaration. */
    private static byte[] event(Random random) {
        String key = "k".repeat(random.nextInt(random.nextInt(50) == 0 ? 1100 : 150));
        byte[] event = Packing.pack(key, "g".repeat(random.nextInt(120)), random.nextLong(-1, 200));
        return random.nextInt(100) > 0
                ? event
                : Arrays.copyOf(event, Math.max(0, event.length + random.nextInt(-4, 3)));
    }
}
