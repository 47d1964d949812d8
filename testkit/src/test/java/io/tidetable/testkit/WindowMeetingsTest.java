package io.tidetable.testkit;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Span;
import io.tidetable.api.Table;
import io.tidetable.api.Window;
import io.tidetable.client.Update;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where windows meet deploys, updates and other stages, and what they refuse. */
class WindowMeetingsTest {
    private static final Span MINUTE = Span.sliding(ofMinutes(1), ofSeconds(10));
    private static final Job COUNTS =
            job((keyed, rows, _) -> keyed.window("recent", rows, MINUTE).count("n"));
    private static final Job SUMS_TOO = job((keyed, rows, value) -> {
        Window window = keyed.window("recent", rows, MINUTE);
        window.sum("total", value);
        window.count("n");
    });

    private static final long DELETE = 1, WRITE = 2;
    private static final Job ORDERED = job -> {
        var events = job.source("events");
        var key = events.key("key");
        events.integer("value");
        var orders = job.source("orders");
        var ordered = orders.key("key");
        var what = orders.integer("what");
        Table rows = job.table("rows");
        IntegerField ever = rows.integer("ever");
        events.keyBy(key).window("recent", rows, MINUTE).count("n");
        events.keyBy(key)
                .window("hour", rows, Span.sliding(ofMinutes(60), ofMinutes(10)))
                .count("in_hour");
        orders.keyBy(ordered).fold("obey", rows, (order, row, _) -> {
            if ((order.get(what) & DELETE) != 0) row.delete();
            if ((order.get(what) & WRITE) != 0) row.add(ever, 1);
        });
    };

    @FunctionalInterface
    private interface Body {
        void declare(KeyedFlow keyed, Table rows, IntegerField value);
    }

    private static Job job(Body body) {
        return job -> {
            var events = job.source("events");
            var key = events.key("key");
            var value = events.integer("value");
            Table rows = job.table("rows");
            IntegerField ever = rows.integer("ever");
            events.keyBy(key).fold("ever", rows, (_, row, _) -> row.add(ever, 1));
            body.declare(events.keyBy(key), rows, value);
        };
    }

    private static JobTester send(JobTester job, long value) {
        return job.send("events", Map.of("key", "k", "value", value)).runEpoch();
    }

    private static long read(JobTester job, String field) {
        return job.row("rows", "k").getLong(field);
    }

    @Test
    void anAddedFieldStartsEmptyAndADroppedOneFallsToZero() {
        try (var job = new JobTester(COUNTS)) {
            send(send(job, 5).deploy(SUMS_TOO, Map.of()), 7);
            assertThat(List.of(read(job, "n"), read(job, "total"))).containsExactly(2L, 7L);

            job.deploy(COUNTS, Map.of()).advance(ofMinutes(1)).runEpoch();
            assertThat(List.of(read(job, "n"), read(job, "total"))).containsExactly(0L, 0L);
            assertThat(read(send(job.deploy(SUMS_TOO, Map.of()), 3), "total")).isEqualTo(3);
        }
    }

    @Test
    void aDroppedWindowNeedsAFlagAndFallsAgainOnceItIsBack() {
        Job none = job((_, _, _) -> {});
        try (var job = send(new JobTester(COUNTS), 1)) {
            assertThatThrownBy(() -> job.deploy(none, Map.of())).hasMessageContaining("window:rows.recent");
            job.deploy(none, Map.of(), Set.of("window:rows.recent"))
                    .advance(ofMinutes(2))
                    .runEpoch();
            assertThat(read(job, "n")).isEqualTo(1);
            assertThat(read(job.deploy(COUNTS, Map.of()).runEpoch(), "n")).isZero();
        }
    }

    @Test
    void thatFlagAlsoCoversTheCellsThatWaitForTheWatermark() {
        Job timed = job -> {
            var events = job.source("events");
            var key = events.key("key");
            var at = events.integer("value");
            KeyedFlow keyed = events.keyBy(key).inEventTime(events.eventTime(at, Duration.ZERO), at);
            Table rows = job.table("rows");
            events.keyBy(key).fold("ever", rows, (_, _, _) -> {});
            if (job.intParameter("window", 1) == 1)
                keyed.window("recent", rows, MINUTE).count("n");
        };
        try (var job = send(new JobTester(timed, Map.of("timers.paused", "true")), 60_000)) {
            assertThat(job.rows("rows:held:recent_ahead")).hasSize(1);
            assertThatThrownBy(() -> job.deploy(timed, Map.of("window", "0")))
                    .hasMessageEndingWith("with --drop window:rows.recent");
            job.deploy(timed, Map.of("window", "0"), Set.of("window:rows.recent"));
        }
    }

    @Test
    void aFieldCannotChangeItsMeaning() {
        List<Body> others = List.of(
                (keyed, rows, _) -> keyed.window("recent", rows, Span.sliding(ofMinutes(2), ofSeconds(10)))
                        .count("n"),
                (keyed, rows, _) -> keyed.window("recent", rows, Span.tumbling(ofMinutes(1)))
                        .count("n"),
                (keyed, rows, _) ->
                        keyed.window("recent", rows, MINUTE.complete()).count("n"),
                (keyed, rows, value) -> keyed.window("recent", rows, MINUTE).max("n", value),
                (keyed, rows, _) -> keyed.window("renamed", rows, MINUTE).count("n"),
                (_, rows, _) -> rows.integer("n"));
        try (var job = send(new JobTester(COUNTS), 1)) {
            for (Body other : others)
                assertThatThrownBy(() -> job.deploy(job(other), Map.of()))
                        .hasMessageContainingAll(
                                "field 'n' of table 'rows' is a count over", "give the field a new name");
        }
        try (var job = new JobTester(job((_, rows, _) -> rows.integer("n")))) {
            assertThatThrownBy(() -> job.deploy(COUNTS, Map.of())).hasMessageContaining("is an ordinary field");
        }
    }

    @Test
    void aWindowCannotChangeItsKindOfTime() {
        Job timed = job -> {
            var events = job.source("events");
            var key = events.key("key");
            var at = events.integer("value");
            events.keyBy(key)
                    .inEventTime(events.eventTime(at, Duration.ZERO), at)
                    .window("recent", job.table("rows"), MINUTE)
                    .count("other");
        };
        try (var job = new JobTester(COUNTS)) {
            assertThatThrownBy(() -> job.deploy(timed, Map.of()))
                    .hasMessageContaining("between batch time and event time");
        }
    }

    @Test
    void aWindowMayTakeAnotherSpanIfItsFieldsTakeOtherNames() {
        try (var job = send(new JobTester(COUNTS), 1)) {
            job.deploy(
                    job((keyed, rows, _) -> keyed.window("recent", rows, Span.tumbling(ofDays(1)))
                            .count("today")),
                    Map.of());
            send(job, 1).advance(ofMinutes(5)).runEpoch();
            assertThat(List.of(read(job, "n"), read(job, "today"))).containsExactly(0L, 1L);
        }
    }

    @Test
    void anUpdateMayTestTheFieldButNotChangeItAndADeleteEmptiesTheWindow() {
        try (var job = send(send(new JobTester(COUNTS), 1), 1)) {
            assertThatThrownBy(() -> job.update(Update.of("rows", "k").set("n", 0)))
                    .hasMessageContaining("worked out by window 'recent'");
            assertThatThrownBy(() ->
                            job.update(Update.of("rows:window:recent", "k").set("next", 1)))
                    .hasMessageContaining("only its window");
            assertThat(read(
                            job.update(Update.of("rows", "k").onlyIf("n", 2).set("ever", 9))
                                    .runEpoch(),
                            "ever"))
                    .isEqualTo(9);

            job.update(Update.of("rows", "k").delete()).runEpoch();
            assertThat(job.rows("rows:window:recent")).isEmpty();
            assertThat(job.advance(ofMinutes(1)).runEpoch().rows("rows")).isEmpty();
            assertThat(read(send(job, 1), "n")).isEqualTo(1);
        }
    }

    @Test
    void aRowThatAFoldHasDeletedComesBackWithAllItsWindowsFieldsWhoeverMakesIt() {
        List<UnaryOperator<JobTester>> makers = List.of(
                job -> job.advance(ofMinutes(2)),
                job -> job.update(Update.of("rows", "k").set("ever", 1)),
                job -> order(job, WRITE),
                job -> order(job, DELETE + WRITE));
        for (var maker : makers) {
            try (var job = send(send(new JobTester(ORDERED), 1), 1)) {
                assertThat(order(job, DELETE).runEpoch().rows("rows")).isEmpty();
                assertThat(read(maker.apply(job).runEpoch(), "in_hour")).isEqualTo(2);
            }
        }
    }

    private static JobTester order(JobTester job, long what) {
        return job.send("orders", Map.of("key", "k", "what", what));
    }

    @Test
    void aWindowAfterAStageIsShownInTheSameEpochAndItsFallIsAChange() {
        Job alerts = job -> {
            var events = job.source("events");
            var key = events.key("key");
            events.integer("value");
            Table rows = job.table("rows");
            IntegerField n = events.keyBy(key)
                    .lookUp("pass", job.table("bans"), (event, _, context) -> context.emit(event))
                    .keyBy(key)
                    .window("recent", rows, MINUTE)
                    .count("n");
            var out = job.output("counts", ofDays(1));
            IntegerField told = out.integer("n");
            var changes = rows.changes();
            IntegerField after = changes.after(n);
            changes.sendTo(out, (change, record) -> {
                record.set(out.key(), change, changes.key());
                record.set(told, change.get(after));
            });
        };
        try (var job = send(new JobTester(alerts), 1)) {
            assertThat(read(job, "n")).isEqualTo(1);
            send(job.advance(ofSeconds(30)), 1).runFor(ofMinutes(1));
            assertThat(job.output("counts"))
                    .map(record -> record.fields().getLong("n"))
                    .containsExactly(1L, 2L, 1L, 0L);
        }
    }

    @Test
    void aKeyThatNeedsTooMuchRoomMakesDeadLettersUntilItsWindowHasMovedOn() {
        Job wide = job((keyed, rows, value) -> {
            Window window = keyed.window("recent", rows, Span.sliding(ofSeconds(100), ofSeconds(1)));
            for (int i = 0; i < 4; i++) window.quantile("q" + i, value, i / 4.0);
        });
        try (var job = new JobTester(wide)) {
            while (job.deadLetters().isEmpty()) {
                for (int i = 0; i < 1800; i++)
                    job.send("events", Map.of("key", "k", "value", (32L + i % 32) << (i / 32)));
                job.advance(ofMillis(500)).runEpoch();
            }
            assertThat(job.deadLetters())
                    .allMatch(letter -> letter.getString("cause").contains("would keep over 480000 bytes for one key"));
            job.advance(ofMinutes(2));
            assertThat(read(send(job, 7), "q3")).isEqualTo(7);
        }
    }

    @Test
    void mistakesAreRefusedByName() {
        assertThatThrownBy(() -> Span.sliding(ofMinutes(1), ofSeconds(7)))
                .hasMessageContaining("whole number of steps");
        assertThatThrownBy(() -> Span.tumbling(Duration.ZERO)).hasMessageContaining("whole number of seconds");
        assertThatThrownBy(() -> Span.sliding(ofDays(1), ofSeconds(1))).hasMessageContaining("1440 steps at most");
        Map<String, Body> mistakes = Map.of(
                "has no field", (keyed, rows, _) -> keyed.window("w", rows, MINUTE),
                "share from 0 to 1",
                        (keyed, rows, value) -> keyed.window("w", rows, MINUTE).quantile("q", value, 95),
                "was not declared by source",
                        (keyed, rows, _) -> keyed.window("w", rows, MINUTE).sum("s", rows.integer("own")),
                "leave out combine",
                        (keyed, rows, _) -> keyed.combine((_, _) -> {}).window("w", rows, MINUTE),
                "would expire",
                        (keyed, rows, _) -> keyed.window("w", rows.expireAfter(ofSeconds(30)), MINUTE)
                                .count("n"),
                "declared twice",
                        (keyed, rows, _) -> keyed.window("w", rows, MINUTE).count("ever"),
                "16 fields at most",
                        (keyed, rows, _) -> {
                            Window window = keyed.window("w", rows, MINUTE);
                            IntStream.range(0, 17).forEach(i -> window.count("n" + i));
                        });
        mistakes.forEach((message, body) ->
                assertThatThrownBy(() -> new JobTester(job(body)).close()).hasMessageContaining(message));
    }
}
