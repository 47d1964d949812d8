package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.engine.definition.Definition;
import io.tidetable.engine.definition.Planner;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A job that loops over a {@code Set.of} declares the same things in another order in each JVM. */
class DeclaredOrderTest {
    private static final List<String> KINDS = List.of("views", "likes", "shares");

    private static Job counting(List<String> kinds) {
        return job -> {
            var events = job.source("events");
            var key = events.key("key");
            var amounts = job.schema("amounts");
            var who = amounts.string("who");
            var totals = job.table("totals");
            Map<String, IntegerField> amount = new HashMap<>();
            Map<String, IntegerField> total = new HashMap<>();
            for (String kind : kinds) amount.put(kind, amounts.integer(kind));
            for (String kind : kinds) total.put(kind, totals.integer(kind));
            for (String kind : kinds) {
                events.map(amounts, (event, to) -> {
                            to.set(who, event, key);
                            to.set(amount.get(kind), kind.charAt(0));
                        })
                        .keyBy(who)
                        .fold(kind, totals, (record, row, _) -> row.add(total.get(kind), record.get(amount.get(kind))));
            }

            var changes = totals.changes();
            Map<String, IntegerField> after = new HashMap<>();
            for (String kind : kinds) after.put(kind, changes.after(total.get(kind)));
            var mirror = job.table("mirror");
            var views = mirror.integer("views");
            changes.keyBy(changes.key())
                    .fold("mirror", mirror, (change, row, _) -> row.set(views, change.get(after.get("views"))));
        };
    }

    private static Program elsewhere(Rig rig, OffHeapEngine engine) {
        return engine.load(Rig.NO_PARAMETERS, rig.catalog, rig.rows.length);
    }

    @Test
    void anotherNodeFoldsThisOnesRecordsAndReplaysItsLineage() {
        try (Rig rig = new Rig(counting(KINDS), 1, 1);
                var other = new OffHeapEngine(_ -> counting(KINDS.reversed()), 4096)) {
            Program deployed = rig.program;
            Program reversed = elsewhere(rig, other);
            rig.program = reversed;
            rig.send("events", Packing.pack("ann"));
            rig.program = deployed;
            rig.commit();

            assertThat(rig.read("totals", "ann")).containsExactly((long) 'v', (long) 'l', (long) 's');
            assertThat(rig.read("mirror", "ann")).containsExactly((long) 'v');
            Rig.Lineage epoch = rig.lineage.getFirst();
            assertThat(reversed.replay(
                            epoch.epoch(),
                            Rig.time(epoch.epoch()),
                            new Program.Task(other.create(0), List.of()),
                            epoch.outcome().inputs()))
                    .isEqualTo(epoch.outcome().digests());
        }
    }

    @Test
    void theSameJarFromAnotherControllerKeepsTheRecordsAsTheyWere() {
        try (Rig rig = new Rig(counting(KINDS), 1, 1)) {
            int sources = rig.catalog.sources().size();

            rig.deploy(counting(KINDS.reversed()));

            assertThat(rig.catalog.sources())
                    .as("no stage needs a new source for its dead letters")
                    .hasSize(sources);
        }
    }

    @Test
    void fieldsFindTheirPlacesAgainAfterADeployThatLackedThem() {
        try (Rig rig = new Rig(waiting("time"), 1, 1)) {
            rig.deploy(waiting("seconds", "time"));
            rig.deploy(writing("one"));

            rig.deploy(waiting("seconds", "time"));

            assertThat(rig.catalog
                            .sources()
                            .get(rig.catalog.sourceIndex("retry:held:watch"))
                            .fields())
                    .map(Catalog.Field::name)
                    .containsExactly("who", "time", "seconds");
        }
    }

    @Test
    void anOutputsSendersMayBeDeclaredInAnotherOrder() {
        try (Rig rig = new Rig(alerting(KINDS), 1, 1);
                var other = new OffHeapEngine(_ -> alerting(KINDS.reversed()), 4096)) {
            Plan here = plan(alerting(KINDS), rig);
            Plan there = plan(alerting(KINDS.reversed()), rig);

            assertThat(there.stages())
                    .map(Plan.Stage::round)
                    .isEqualTo(here.stages().stream().map(Plan.Stage::round).toList());
            assertThat(elsewhere(rig, other).rounds()).isEqualTo(rig.program.rounds());
        }
    }

    private static Job waiting(String... integers) {
        return job -> {
            var events = job.source("events");
            events.key("key");
            var clock = events.eventTime(events.integer("at"), Duration.ZERO);
            var plays = job.schema("plays");
            var who = plays.string("who");
            Map<String, IntegerField> fields = new HashMap<>();
            for (String name : integers) fields.put(name, plays.integer(name));
            events.map(plays, (_, _) -> {})
                    .keyBy(who)
                    .inEventTime(clock, fields.get("time"))
                    .fold("watch", job.table("sessions"), (_, _, _) -> {});
        };
    }

    /** Only the views pass a stage on their way to the output. */
    private static Job alerting(List<String> kinds) {
        return job -> {
            var events = job.source("events");
            var key = events.key("key");
            var counts = job.table("counts");
            var alerts = job.output("alerts", Duration.ofHours(1));
            for (String kind : kinds) {
                Flow flow = kind.equals("views") ? events.keyBy(key).fold(kind, counts, (_, _, _) -> {}) : events;
                flow.sendTo(alerts, (event, alert) -> alert.set(alerts.key(), event, key));
            }
        };
    }

    @Test
    void aClockHasOneNumberOnEveryNode() {
        try (Rig rig = new Rig(timed(KINDS), 1, 1)) {
            Plan here = plan(timed(KINDS), rig);
            Plan there = plan(timed(KINDS.reversed()), rig);

            for (Plan plan : List.of(here, there)) {
                List<Timing.Clock> clocks = plan.timing().clocks();
                assertThat(clocks).map(Timing.Clock::source).isEqualTo(KINDS);
                for (int number = 0; number < KINDS.size(); number++) {
                    Step first = plan.inlets()
                            .get(rig.catalog.sourceIndex(KINDS.get(number)))
                            .steps()
                            .getFirst();
                    assertThat(((Step.Progress) first).clock()).isEqualTo(number);
                    assertThat(plan.timing().sequences().get(number).stages())
                            .map(Timing.Waiting::clock)
                            .containsExactly(number);
                }
            }
        }
    }

    @Test
    void aStageThatWritesAnotherTableThanAtTheDeployIsNotLoaded() {
        try (Rig rig = new Rig(writing("one"), 1, 1);
                var other = new OffHeapEngine(_ -> writing("two"), 4096)) {
            assertThatThrownBy(() -> elsewhere(rig, other)).hasMessageContaining("does not declare what it did");
        }
    }

    private static Plan plan(Job job, Rig rig) {
        return Planner.plan(Definition.of(Rig.NO_PARAMETERS, _ -> job, rig.catalog), rig.catalog);
    }

    private static Job timed(List<String> sources) {
        return job -> {
            for (String name : sources) {
                var source = job.source(name);
                var key = source.key("key");
                var at = source.integer("at");
                var clock = source.eventTime(at, Duration.ZERO);
                source.keyBy(key).inEventTime(clock, at).fold("fold_" + name, job.table(name), (_, _, _) -> {});
            }
        };
    }

    private static Job writing(String table) {
        return job -> {
            var events = job.source("events");
            var one = job.table("one");
            var two = job.table("two");
            events.keyBy(events.key("key")).fold("write", table.equals("one") ? one : two, (_, _, _) -> {});
        };
    }
}
