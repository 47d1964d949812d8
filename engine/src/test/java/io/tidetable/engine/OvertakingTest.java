package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Output;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.Span;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.wire.catalog.Overtaking;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** R4: where the catalog says that no event can overtake another, one epoch gives the same rows as an epoch for each event. */
class OvertakingTest {
    private static final List<String> SOURCES = List.of("a", "b");
    private static final List<String> TABLES = List.of("t0", "t1", "t2");

    /** Two sources of records with a key and a value, and three tables with a value. */
    private static final class Parts {
        final Schema records;
        final StringField key;
        final IntegerField value;
        final List<Flow> flows = new ArrayList<>();
        final List<Table> tables = new ArrayList<>();
        final List<IntegerField> cells = new ArrayList<>();
        final JobBuilder job;
        int stages;

        Parts(JobBuilder job) {
            this.job = job;
            records = job.schema("records");
            key = records.string("key");
            value = records.integer("value");
            for (String name : SOURCES) {
                Source source = job.source(name);
                StringField given = source.key("key");
                IntegerField amount = source.integer("value");
                flows.add(source.map(records, (from, to) -> {
                    to.set(key, from.get(given));
                    to.set(value, from.get(amount));
                }));
            }
            for (String name : TABLES) {
                tables.add(job.table(name));
                cells.add(tables.getLast().integer("cell"));
            }
        }

        /** Its result depends on the order, and goes on to another key. */
        Flow fold(Flow from, int table) {
            IntegerField cell = cells.get(table);
            return from.keyBy(key).fold("s" + stages++, tables.get(table), (record, row, context) -> {
                row.set(cell, (row.get(cell) * 31 + record.get(value)) % 1_000_003);
                var next = context.blank();
                next.set(key, "k" + row.get(cell) % 3);
                next.set(value, row.get(cell));
                context.emit(next);
            });
        }

        Flow lookUp(Flow from, int table) {
            return from.keyBy(key).lookUp("s" + stages++, tables.get(table), (record, row, context) -> {
                var next = context.blank();
                next.set(key, record.get(key));
                next.set(value, record.get(value) + row.get(cells.get(table)));
                context.emit(next);
            });
        }

        Flow sum(Flow from, int table) {
            KeyedFlow merged = from.keyBy(key).combine((into, other) -> into.add(value, other.get(value)));
            return merged.fold(
                    "s" + stages++,
                    tables.get(table),
                    (record, row, _) -> row.add(cells.get(table), record.get(value)));
        }

        void output(Flow... feeders) {
            Output output = job.output("out", Duration.ofHours(1));
            StringField who = output.key();
            Stream.of(feeders)
                    .map(from -> from.map(output, (record, to) -> to.set(who, record.get(key))))
                    .reduce(Flow::union)
                    .orElseThrow()
                    .sendTo(output);
        }

        Flow a() {
            return flows.get(0);
        }

        Flow b() {
            return flows.get(1);
        }
    }

    @Test
    void aShorterPathOvertakesALongerOne() {
        assertThat(overtakings(parts -> {
                    parts.fold(parts.lookUp(parts.a(), 1), 0);
                    parts.fold(parts.b(), 0);
                }))
                .containsExactly("b passes a");
    }

    @Test
    void aWriteOvertakesALaterLookUpAndASourceOvertakesItself() {
        assertThat(overtakings(parts -> {
                    parts.fold(parts.lookUp(parts.fold(parts.a(), 0), 0), 1);
                    parts.fold(parts.b(), 2);
                }))
                .containsExactly("a passes a");
    }

    @Test
    void orderedStagesOfOneRoundAndUnionsKeepTheOrder() {
        assertThat(overtakings(parts -> {
                    parts.fold(parts.a(), 1);
                    parts.fold(parts.fold(parts.b(), 1).union(parts.a()), 0);
                }))
                .isEmpty();
    }

    @Test
    void aCombiningStageHasNoOrderAmongTheOtherStagesOfItsRound() {
        assertThat(overtakings(parts -> {
                    parts.sum(parts.a(), 0);
                    parts.fold(parts.b(), 0);
                }))
                .containsExactly("b passes a", "a passes b");
    }

    @Test
    void whatACombiningStageEmitsHasNoOrder() {
        assertThat(overtakings(parts -> {
                    parts.fold(parts.sum(parts.a(), 0), 1);
                    parts.sum(parts.fold(parts.b(), 2), 0);
                }))
                .contains("a passes a")
                .doesNotContain("b passes b");
    }

    @Test
    void anOutputHasNoOrderBetweenACombiningStageAndAnotherFeeder() {
        assertThat(overtakings(parts -> parts.output(parts.sum(parts.a(), 0), parts.b())))
                .containsExactly("b passes a", "a passes b");
    }

    @Test
    void anOutputWithOneFeederHoldsNothingBack() {
        assertThat(overtakings(parts -> parts.output(parts.sum(parts.a().union(parts.b()), 0))))
                .isEmpty();
    }

    @Test
    void theChangesOfSeveralRowsHaveNoOrder() {
        assertThat(overtakings(parts -> {
                    parts.fold(parts.a(), 0);
                    Changes changes = parts.tables.getFirst().changes();
                    parts.fold(changes.map(parts.records, (_, to) -> to.set(parts.key, "all")), 1);
                    parts.fold(parts.b(), 2);
                }))
                .containsExactly("a passes a");
    }

    @Test
    void aFoldOvertakesAWindowOnItsTableButWindowsDoNotOvertakeEachOther() {
        assertThat(overtakings(parts -> {
                    for (String name : List.of("one", "two"))
                        parts.a()
                                .keyBy(parts.key)
                                .window(
                                        name,
                                        parts.tables.getFirst(),
                                        Span.sliding(Duration.ofHours(1), Duration.ofMinutes(1)))
                                .count(name + "_count");
                    parts.fold(parts.b(), 0);
                }))
                .containsExactly("b passes a");
    }

    @Test
    void inRandomJobsEventsThatCannotOvertakeGiveTheSameRowsTogetherAsApart() {
        int shared = 0;
        for (int seed = 0; seed < 60; seed++) {
            Job job = randomJob(seed);
            try (var together = new Rig(job, 3, 2);
                    var apart = new Rig(job, 3, 2)) {
                var random = new Random(seed);
                List<String> open = new ArrayList<>();
                for (int post = 0; post < 20; post++) {
                    String source = SOURCES.get(random.nextInt(SOURCES.size()));
                    byte[] event = Packing.pack("k" + random.nextInt(3), 1L + post);
                    if (open.stream().anyMatch(earlier -> overtakes(together, earlier, source))) {
                        together.commit();
                        open.clear();
                    }
                    if (!open.isEmpty()) shared++;
                    open.add(source);
                    together.send(source, event);
                    apart.send(source, event).commit();
                }
                together.commit();
                assertThat(rows(together)).as("seed %d", seed).isEqualTo(rows(apart));
            }
        }
        assertThat(shared).isGreaterThan(300);
    }

    private static Job randomJob(int seed) {
        return job -> {
            var parts = new Parts(job);
            var random = new Random(seed);
            List<Flow> flows = parts.flows;
            for (int stage = 0; stage < 3; stage++) {
                Flow from = flows.get(stage < SOURCES.size() ? stage : random.nextInt(flows.size()));
                if (random.nextInt(4) == 0) from = from.union(flows.get(random.nextInt(flows.size())));
                if (random.nextInt(3) == 0) from = parts.lookUp(from, random.nextInt(TABLES.size()));
                int table = random.nextInt(TABLES.size());
                if (random.nextInt(4) == 0) parts.sum(from, table);
                else flows.add(parts.fold(from, table));
            }
        };
    }

    private static List<Map<String, List<Object>>> rows(Rig rig) {
        return TABLES.stream().map(table -> rig.scan(table, rig.committed)).toList();
    }

    private static boolean overtakes(Rig rig, String earlier, String later) {
        return Overtaking.isPossible(rig.catalog, rig.catalog.sourceIndex(earlier), rig.catalog.sourceIndex(later));
    }

    private static List<String> overtakings(Consumer<Parts> stages) {
        try (var rig = new Rig(job -> stages.accept(new Parts(job)), 1, 1)) {
            assertThat(rig.program.overtakers())
                    .isEqualTo(rig.catalog.declarations().overtakers());
            return SOURCES.stream()
                    .flatMap(earlier -> SOURCES.stream()
                            .filter(later -> overtakes(rig, earlier, later))
                            .map(later -> later + " passes " + earlier))
                    .toList();
        }
    }
}
