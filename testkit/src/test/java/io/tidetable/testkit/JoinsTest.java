package io.tidetable.testkit;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Within;
import io.tidetable.client.Update;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JoinsTest {
    private static final long NOON = Instant.parse("2025-03-01T12:00:00Z").toEpochMilli();
    private static final int LATENESS_MILLIS = 20;
    private static final Within MINUTE = Within.after(ofSeconds(60));

    private record Event(String source, String id, long time, String note) {}

    private enum Colour {
        RED,
        BLUE
    }

    private static KeyedFlow timed(Source source) {
        var id = source.key("id");
        var at = source.integer("at");
        return source.keyBy(id)
                .inEventTime(source.eventTime(at, ofMillis(LATENESS_MILLIS)).waitForStreams(ZERO), at);
    }

    private static Job job(Within within, boolean keepsUnmatched) {
        return job(within, keepsUnmatched, source -> source.string("note"));
    }

    /** Each joined record is the two notes, with a dash for a missing one. */
    private static Job job(Within within, boolean keepsUnmatched, Function<Source, StringField> declareNote) {
        return job -> {
            Source lefts = job.source("lefts");
            Source rights = job.source("rights");
            KeyedFlow left = timed(lefts);
            KeyedFlow right = timed(rights);
            StringField leftNote = declareNote.apply(lefts);
            StringField rightNote = rights.string("note");
            var pairs = job.output("pairs", ofDays(1));
            var both = pairs.string("both", 3000);
            KeyedFlow.Joiner joiner = (l, r, to) -> {
                to.set(pairs.key(), "all");
                to.set(both, l.get(leftNote) + "+" + (r == null ? "-" : r.get(rightNote)));
            };
            (keepsUnmatched
                            ? left.leftJoin("met", right, within, pairs, joiner)
                            : left.join("met", right, within, pairs, joiner))
                    .sendTo(pairs);
        };
    }

    private static JobTester send(JobTester job, String source, String id, long millis, String note) {
        return job.send(source, Map.of("id", id, "at", NOON + millis, "note", note));
    }

    /** Moves both watermarks to that time. The two events have no partners. */
    private static JobTester pass(JobTester job, long millis) {
        for (String source : List.of("lefts", "rights"))
            job.send(source, Map.of("id", source, "at", NOON + millis + LATENESS_MILLIS));
        return job.runEpoch().runEpoch();
    }

    private static List<String> pairs(JobTester job) {
        return job.output("pairs").stream()
                .map(record -> record.fields().getString("both"))
                .filter(both -> !both.equals("+-"))
                .toList();
    }

    private static List<String> model(List<Event> events, Within within, boolean keepsUnmatched) {
        List<String> pairs = new ArrayList<>();
        for (Event left : events) {
            if (!left.source.equals("lefts")) continue;
            List<String> own = events.stream()
                    .filter(right -> right.source.equals("rights")
                            && right.id.equals(left.id)
                            && right.time >= left.time - within.before().toMillis()
                            && right.time <= left.time + within.after().toMillis())
                    .map(right -> left.note + "+" + right.note)
                    .toList();
            pairs.addAll(own.isEmpty() && keepsUnmatched ? List.of(left.note + "+-") : own);
        }
        return pairs;
    }

    @Test
    void theJoinedRecordsEqualANestedLoopsOnSkewedEventsOutOfOrder() {
        for (int seed = 0; seed < 12; seed++) {
            var random = new Random(seed);
            var within = new Within(ofMillis(random.nextInt(3) * 15L), ofMillis(random.nextInt(3) * 10L));
            boolean keepsUnmatched = seed % 3 > 0;
            List<Event> events = IntStream.range(0, 400)
                    .mapToObj(n -> new Event(
                            random.nextBoolean() ? "lefts" : "rights",
                            "k" + random.nextInt(1 + random.nextInt(12)),
                            n / 2 + random.nextInt(LATENESS_MILLIS),
                            "e" + n))
                    .toList();
            try (var job = new JobTester(job(within, keepsUnmatched))) {
                for (Event event : events) {
                    send(job, event.source, event.id, event.time, event.note);
                    if (random.nextInt(25) == 0) job.runEpoch();
                }
                pass(job.runEpoch(), 1000);

                assertThat(pairs(job).stream().sorted())
                        .as("seed %d", seed)
                        .containsExactlyElementsOf(model(events, within, keepsUnmatched).stream()
                                .sorted()
                                .toList());
                assertThat(job.deadLetters()).isEmpty();
                assertThat(job.rows("met").keySet()).noneMatch(key -> key.startsWith("k"));
            }
        }
    }

    @Test
    void aPairComesAtOnceAndALoneRecordOnlyWhenItsTimeIsOver() {
        try (var job = new JobTester(job(MINUTE, true))) {
            send(send(send(job, "lefts", "a", 0, "shown"), "lefts", "b", 0, "ignored"), "rights", "a", 5, "clicked");
            assertThat(pairs(pass(job, 10))).containsExactly("shown+clicked");
            assertThat(pairs(pass(job, 60_000))).hasSize(1);
            assertThat(pairs(pass(job, 60_001))).containsExactly("shown+clicked", "ignored+-");
        }
    }

    @Test
    void joinedRecordsAreInTimeForASecondJoinAndAFoldInEventTime() {
        Job chain = job -> {
            Source lefts = job.source("lefts");
            var id = lefts.key("id");
            var at = lefts.integer("at");
            var note = lefts.string("note");
            var clock = lefts.eventTime(at, ofMillis(LATENESS_MILLIS)).waitForStreams(ZERO);
            KeyedFlow right = timed(job.source("rights"));
            KeyedFlow.Joiner mark = (l, r, to) -> {
                to.set(id, l, id);
                to.set(at, l.get(at));
                to.set(note, l.get(note) + (r == null ? "-" : "+"));
            };
            var trails = job.table("trails");
            var trail = trails.string("trail");
            lefts.keyBy(id)
                    .inEventTime(clock, at)
                    .leftJoin("first", right, Within.after(ofSeconds(30)), lefts, mark)
                    .keyBy(id)
                    .inEventTime(clock, at)
                    .leftJoin("second", right, MINUTE, lefts, mark)
                    .keyBy(id)
                    .inEventTime(clock, at)
                    .fold("trail", trails, (record, row, _) -> row.set(trail, row.get(trail) + record.get(note)));
        };
        try (var job = new JobTester(chain)) {
            send(send(send(job, "lefts", "k", 0, "a"), "lefts", "k", 10_000, "b"), "lefts", "k", 40_000, "c");
            job.runEpoch().send("rights", Map.of("id", "k", "at", NOON + 65_000));
            for (long millis = 65_000; millis < 200_000; millis += 5000) pass(job, millis);
            assertThat(job.deadLetters()).isEmpty();
            assertThat(job.row("trails", "k").getString("trail")).isEqualTo("a--b-+c++");
        }
    }

    @Test
    void aKeptRecordHasEveryTypeOfField() {
        Job everyType = job -> {
            Source events = job.source("events");
            KeyedFlow keyed = timed(events);
            var real = events.real("real");
            var bool = events.bool("bool");
            var bytes = events.bytes("bytes", 8);
            var floats = events.floats("floats", 2);
            var colour = events.choice("colour", Colour.class);
            var whole = events.integer("whole");
            var pairs = job.output("pairs", ofDays(1));
            var both = pairs.string("both");
            KeyedFlow.Joiner describe = (l, _, to) -> {
                var values = List.of(
                        l.get(real), l.get(bool), l.length(bytes), l.get(floats, 1), l.get(colour), l.get(whole));
                to.set(pairs.key(), "all");
                to.set(both, values.toString());
            };
            keyed.join("met", keyed, Within.of(ZERO), pairs, describe).sendTo(pairs);
        };
        try (var job = new JobTester(everyType)) {
            job.send("events", Map.of("id", "a", "at", NOON, "colour", "red"));
            job.send(
                    "events",
                    Map.of(
                            "id",
                            "b",
                            "at",
                            NOON,
                            "colour",
                            "blue",
                            "real",
                            -0.0,
                            "bool",
                            true,
                            "bytes",
                            new byte[3],
                            "floats",
                            new float[] {0, 2},
                            "whole",
                            Long.MIN_VALUE));
            job.send("events", Map.of("id", "c", "at", NOON + 1000, "colour", "red"));
            assertThat(pairs(job.runEpoch().runEpoch()))
                    .containsExactlyInAnyOrder(
                            "[0.0, false, 0, 0.0, RED, 0]", "[-0.0, true, 3, 2.0, BLUE, -9223372036854775808]");
        }
    }

    @Test
    void aKeptRecordGivesARenamedFieldItsValueAlsoAfterARollback() {
        Job renamed = job(MINUTE, false, source -> source.formerly(source.string("remark"), "note"));
        try (var job = new JobTester(job(MINUTE, false))) {
            pass(send(job, "lefts", "a", 0, "old"), 10).deploy(renamed, Map.of());
            job.send("lefts", Map.of("id", "a", "at", NOON + 20, "remark", "new"));
            pass(send(job, "rights", "a", 30, "x"), 40);
            job.deploy(job(MINUTE, false, source -> source.formerly(source.string("note"), "remark")), Map.of());
            pass(send(job, "rights", "a", 50, "y"), 60);
            assertThat(pairs(job)).containsExactly("old+x", "new+x", "old+y", "new+y");
        }
    }

    @Test
    void aDeployMayChangeTheDistanceAndTheKindButNotDropTheJoinUnasked() {
        try (var job = new JobTester(job(MINUTE, false))) {
            pass(send(send(job, "lefts", "a", 0, "a"), "lefts", "b", 0, "b"), 10);
            assertThatThrownBy(() -> job.deploy(JoinsTest::withoutJoin, Map.of()))
                    .hasMessageContaining("timer:met.expires");
            job.deploy(job(Within.after(ofSeconds(90)), true), Map.of());
            pass(send(pass(job, 70_000), "rights", "a", 80_000, "x"), 100_000);
            assertThat(pairs(job)).containsExactly("a+x", "b+-");
        }
    }

    private static void withoutJoin(JobBuilder job) {
        for (String name : List.of("lefts", "rights")) {
            Source source = job.source(name);
            KeyedFlow keyed = timed(source);
            source.string("note");
            keyed.fold("ignore_" + name, job.table(name), (_, _, _) -> {});
        }
    }

    @Test
    void recordsPastAKeysLimitBecomeDeadLettersAndTheKeyRecovers() {
        try (var job = new JobTester(job(MINUTE, false))) {
            for (int n = 0; n < 500; n++) send(job, "lefts", "busy", n, "x".repeat(1000));
            pass(job, 1000);
            assertThat(job.deadLetters())
                    .hasSizeBetween(20, 40)
                    .allMatch(letter -> letter.getString("cause").contains("490000 bytes of records for one key"));
            send(send(pass(job, 70_000), "lefts", "busy", 70_100, "a"), "rights", "busy", 70_200, "b");
            assertThat(pairs(pass(job, 71_000))).containsExactly("a+b");
        }
    }

    @Test
    void aFullKeyStillPairsItsKeptRecordsWithAPartnerThatNeedNotBeKept() {
        try (var job = new JobTester(job(MINUTE, true))) {
            for (int n = 0; n < 500; n++) send(job, "lefts", "busy", n, "x".repeat(1000));
            int kept = 500 - pass(job, 1000).deadLetters().size();
            pass(send(job, "rights", "busy", 2000, "y".repeat(1024)), 100_000);
            assertThat(pairs(job)).hasSize(kept).allMatch(pair -> pair.endsWith("y"));
        }
    }

    @Test
    void aPartnerThatAFullKeyTurnsAwayIsNeverDenied() {
        try (var job = new JobTester(job(Within.of(ofSeconds(60)), true))) {
            for (int n = 0; n < 500; n++) send(job, "lefts", "busy", n, "x".repeat(1000));
            for (int n = 0; n < 5; n++) send(job, "rights", "busy", 30_000 + n, "y".repeat(1024));
            pass(pass(job, 30_100), 70_000);
            send(send(job, "lefts", "busy", 90_004, "near"), "lefts", "busy", 90_005, "far");
            assertThat(pairs(pass(job, 200_000))).containsExactly("far+-");
            assertThat(job.deadLetters())
                    .filteredOn(letter -> letter.getString("stage").equals("met_right"))
                    .hasSize(5);
            assertThat(job.rows("met")).doesNotContainKey("busy");
        }
    }

    private static Job readingBoth() {
        return job(MINUTE, true, source -> {
            StringField note = source.string("note");
            source.string("remark");
            return note;
        });
    }

    private static Job replacing() {
        return job(MINUTE, true, source -> source.replaces(source.string("remark"), "note"));
    }

    @Test
    void aKeptOrWaitingRecordNeverGetsTheDefaultInPlaceOfAReplacedValue() {
        try (var job = new JobTester(readingBoth())) {
            pass(send(job, "lefts", "kept", 0, "old"), 10);
            send(job, "lefts", "waits", 25, "old").deploy(replacing(), Map.of());
            pass(send(job, "rights", "kept", 30, "x"), 100_000);
            assertThat(pairs(job)).isEmpty();
            assertThat(job.deadLetters())
                    .allMatch(letter -> letter.getString("cause").contains("a value in 'note' and none in 'remark'"))
                    .extracting(letter -> letter.getString("stage"))
                    .containsExactlyInAnyOrder("met_left", "met_right");
        }
    }

    @Test
    void butANewRecordMayGiveTheDefaultBesideAReplacedValue() {
        try (var job = new JobTester(readingBoth())) {
            job.deploy(replacing(), Map.of()).send("lefts", Map.of("id", "a", "at", NOON, "note", "old", "remark", ""));
            assertThat(pairs(pass(send(job, "rights", "a", 30, "x"), 40))).containsExactly("+x");
        }
    }

    @Test
    void aRowThatAClientHasWrittenOverMakesDeadLetters() {
        try (var job = new JobTester(job(MINUTE, false))) {
            pass(send(job, "lefts", "a", 0, "a"), 10);
            job.update(Update.of("met", "a").set("oldest_left", 1_000_000));
            pass(send(job, "rights", "a", 20, "x"), 30);
            assertThat(job.deadLetters())
                    .singleElement()
                    .matches(letter -> letter.getString("cause").contains("delete the row"));
        }
    }

    @Test
    void aSideWithoutTimesAndANegativeDistanceAreRefused() {
        assertThatThrownBy(() -> new JobTester(job -> {
                    Source plain = job.source("plain");
                    timed(job.source("timed"))
                            .join("met", plain.keyBy(plain.key("id")), MINUTE, job.schema("none"), (_, _, _) -> {});
                }))
                .hasMessageContaining("call inEventTime on keyBy 'id' after source 'plain'");
        assertThatThrownBy(() -> Within.of(ofMillis(-1))).hasMessageContaining("0 to 3660 days");
    }
}
