package io.tidetable.testkit;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidetable.api.EventTime;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Span;
import io.tidetable.api.Window;
import io.tidetable.client.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a window's fields hold, against a naive twin that keeps every event. */
class WindowsTest {
    private static final long NOON = 1_740_830_400_000L;

    private record Event(String key, long at, long value, long who) {}

    private static Job job(Span span, boolean inEventTime, Duration idle) {
        return job -> {
            var events = job.source("events");
            var key = events.key("key");
            var at = events.integer("at");
            var value = events.integer("value");
            var who = events.integer("who");
            KeyedFlow keyed = events.keyBy(key);
            if (inEventTime) {
                EventTime clock = events.eventTime(at, ofSeconds(10)).waitForStreams(Duration.ZERO);
                keyed = keyed.inEventTime(idle.isZero() ? clock : clock.advanceWhenIdle(idle), at);
            }
            Window window = keyed.window("recent", job.table("rows"), span);
            window.count("count");
            window.sum("sum", value);
            window.min("min", value);
            window.max("max", value);
            window.distinct("distinct", who);
            window.where(event -> event.get(who) % 2 == 0).quantile("p90", value, 0.9);
        };
    }

    @ParameterizedTest
    @CsvSource({
        "60, 5, false, true", "60, 5, true, true", "20, 20, false, true", "20, 20, true, true",
        "60, 5, false, false", "60, 5, true, false", "20, 20, false, false", "20, 20, true, false"
    })
    void everyEpochHasTheEventsOfItsSteps(int length, int step, boolean complete, boolean inEventTime) {
        var span = new Span(ofSeconds(length), ofSeconds(step), complete);
        var random = new SplittableRandom(length + step);
        List<Event> all = new ArrayList<>();
        // The keys and steps that got events after the window had left them, in each epoch.
        Set<List<Object>> late = new HashSet<>();
        try (var job = new JobTester(job(span, inEventTime, Duration.ZERO))) {
            long now = NOON;
            for (int epoch = 0; epoch < 120; epoch++) {
                long passed = random.nextInt(40) == 0 ? 90_000 : random.nextInt(3000);
                now += passed;
                job.advance(Duration.ofMillis(passed));
                long clock = inEventTime && !all.isEmpty() ? watermark(job) : 0;
                long firstStep = clock / (step * 1000L) - length / step + (complete ? 0 : 1);
                for (int i = random.nextInt(5) == 0 ? 0 : random.nextInt(400); i > 0; i--) {
                    // A few are far later than the lateness allows.
                    long at = inEventTime
                            ? now - random.nextInt(random.nextInt(30) == 0 ? 80_000 : 10_000)
                            : job.timeMillis() + 500;
                    String key = "k" + (random.nextBoolean() ? 0 : (int) StrictMath.pow(300, random.nextDouble()));
                    if (at / (step * 1000L) < firstStep) late.add(List.of(epoch, key, at / (step * 1000L)));
                    all.add(send(
                            job,
                            new Event(
                                    key,
                                    at,
                                    random.nextLong(-500, 60_000) >> random.nextInt(8),
                                    random.nextInt(5000))));
                }
                job.runEpoch();
                if (!all.isEmpty()) assertCovers(job, all, span, inEventTime ? watermark(job) : job.timeMillis());
            }
            assertThat(late.isEmpty()).isEqualTo(!inEventTime);
            assertThat(job.deadLetters())
                    .hasSameSizeAs(late)
                    .allMatch(letter -> letter.getString("cause").startsWith("the record is late"));
        }
    }

    /** The key's cells outgrow a record, and then its row, before the watermark lets any go. */
    @Test
    void aViralKeyMayRunHoursAheadOfTheWatermark() {
        Span span = Span.sliding(ofMinutes(10), ofMinutes(1));
        var random = new SplittableRandom(1);
        List<Event> all = new ArrayList<>();
        try (var job = new JobTester(job(span, true, Duration.ZERO))) {
            for (int epoch = 0; epoch < 2; epoch++) {
                for (int i = 0; i < 150_000; i++)
                    all.add(send(
                            job,
                            new Event(
                                    "viral",
                                    NOON + all.size() * 60L,
                                    random.nextInt(60_000),
                                    random.nextLong(1L << 40))));
                assertCovers(job.runEpoch(), all, span, watermark(job));
            }
            // The row is small again, since the watermark has followed.
            assertThat(job.row("rows:window:recent", "viral").getBytes("panes")).hasSizeLessThan(100_000);
            assertThat(job.deadLetters()).isEmpty();
        }
    }

    @Test
    void aLargeAudienceIsCountedWithinAFewPercent() {
        Span span = Span.sliding(ofSeconds(8), ofSeconds(1));
        List<Event> all = new ArrayList<>();
        try (var job = new JobTester(job(span, false, Duration.ZERO))) {
            for (int epoch = 0; epoch < 40; epoch++) {
                for (int i = 0; epoch < 22 && i < 8000; i++)
                    all.add(send(job, new Event("k", job.timeMillis() + 500, i, all.size() / 2)));
                assertCovers(job.runEpoch(), all, span, job.timeMillis());
            }
            assertThat(job.rows("rows:window:recent")).isEmpty();
        }
    }

    @Test
    void aSumIsExactWheneverItFitsAndStopsAtTheLimitsOtherwise() {
        try (var job = new JobTester(job(Span.tumbling(ofHours(1)), false, Duration.ZERO))) {
            for (long value : List.of(Long.MAX_VALUE, Long.MAX_VALUE, 3L)) send(job, new Event("k", 0, value, 0));
            assertThat(job.runEpoch().row("rows", "k").getLong("sum")).isEqualTo(Long.MAX_VALUE);
            for (int i = 0; i < 2; i++) send(job, new Event("k", 0, Long.MIN_VALUE, 0));
            Row row = job.runEpoch().row("rows", "k");
            assertThat(row.getLong("sum")).isEqualTo(1);
            assertThat(row.getLong("min")).isEqualTo(Long.MIN_VALUE);
            assertThat(row.getLong("p90")).isGreaterThan(Long.MAX_VALUE / 64 * 63);
        }
    }

    @Test
    void anIdleClockStartsAtADeployThoughItsSourceIsQuietAlready() {
        Span span = Span.sliding(ofSeconds(30), ofSeconds(1));
        try (var job = new JobTester(job(span, true, Duration.ZERO))) {
            send(job, new Event("k", NOON, 1, 1));
            long before = watermark(job.runEpoch().runFor(ofSeconds(20)));

            job.deploy(job(span, true, ofSeconds(5)), Map.of()).runFor(ofSeconds(4));
            assertThat(watermark(job)).isEqualTo(before);

            assertThat(watermark(job.runFor(ofSeconds(16)))).isBetween(before + 19_000, before + 20_000);
        }
    }

    @Test
    void idlenessThatComesBackCountsNoTimeFromBeforeAndAnyOtherDeployLeavesItAlone() {
        Span span = Span.sliding(ofSeconds(30), ofSeconds(1));
        for (int quietSeconds : new int[] {0, 20})
            try (var job = new JobTester(job(span, true, ofSeconds(30)))) {
                send(job, new Event("k", NOON, 1, 1));
                job.deploy(job(span, true, Duration.ZERO), Map.of());
                for (int second = 1; second <= 40; second++) {
                    send(job, new Event("k", NOON + second * 1000L, 1, 1));
                    job.runFor(ofSeconds(1));
                }
                long before = watermark(job.runFor(ofSeconds(quietSeconds + 1)));

                job.deploy(job(span, true, ofSeconds(30)), Map.of());
                assertThat(watermark(job.runFor(ofSeconds(5)))).isEqualTo(before);
                assertThat(watermark(job.runFor(ofSeconds(35)))).isBetween(before + 39_000, before + 40_000);

                job.deploy(job(span, true, ofSeconds(30)), Map.of());
                assertThat(watermark(job.runFor(ofSeconds(5)))).isBetween(before + 44_000, before + 45_000);

                // An outage starts the wait anew, and a deploy meanwhile must not forget the last event.
                job.advance(ofSeconds(60)).runEpoch().deploy(job(span, true, ofSeconds(30)), Map.of());
                assertThat(watermark(job.runFor(ofSeconds(35)))).isGreaterThan(before + 135_000);
            }
    }

    @Test
    void aClockGoesOnWhileItsSourceIsIdleOnlyIfItIsToldTo() {
        Span span = Span.sliding(ofSeconds(30), ofSeconds(1));
        try (var still = new JobTester(job(span, true, Duration.ZERO));
                var job = new JobTester(job(span, true, ofSeconds(5)))) {
            for (JobTester each : List.of(still, job)) {
                send(each, new Event("k", NOON, 1, 1));
                send(each, new Event("k", NOON + 15_000, 1, 1));
                assertThat(watermark(each.runEpoch().runFor(ofSeconds(4)))).isEqualTo(NOON + 5000);
                each.runFor(ofSeconds(8));
            }
            assertThat(still.row("rows", "k").getLong("count")).isEqualTo(1);
            assertThat(watermark(job)).isEqualTo(NOON + 17_000);
            assertThat(job.row("rows", "k").getLong("count")).isEqualTo(2);

            job.advance(ofHours(1)).runFor(ofSeconds(4));
            assertThat(watermark(job))
                    .as("senders get time to return from an outage")
                    .isEqualTo(NOON + 17_000);
            assertThat(job.runFor(ofSeconds(2)).row("rows", "k").getLong("count"))
                    .isZero();
            assertThat(watermark(job)).isEqualTo(NOON + 3_623_000);
        }
    }

    private static long watermark(JobTester job) {
        return job.row("events_time", "now").getLong("time");
    }

    private static Event send(JobTester job, Event event) {
        job.send("events", Map.of("key", event.key, "at", event.at, "value", event.value, "who", event.who));
        return event;
    }

    private static void assertCovers(JobTester job, List<Event> all, Span span, long clock) {
        long step = span.step().toMillis();
        long end = (clock / step + (span.onlyComplete() ? 0 : 1)) * step;
        Map<String, List<Event>> covered = all.stream()
                .filter(event ->
                        event.at < end && event.at >= end - span.length().toMillis())
                .collect(Collectors.groupingBy(Event::key));
        Map<String, Row> rows = job.rows("rows");
        assertThat(rows.keySet()).containsAll(covered.keySet());
        rows.forEach((key, row) -> {
            List<Event> events = covered.getOrDefault(key, List.of());
            LongSummaryStatistics values =
                    events.stream().mapToLong(Event::value).summaryStatistics();
            assertThat(List.of(row.getLong("count"), row.getLong("sum"), row.getLong("min"), row.getLong("max")))
                    .as("%s at %d", key, clock)
                    .isEqualTo(
                            events.isEmpty()
                                    ? List.of(0L, 0L, 0L, 0L)
                                    : List.of(values.getCount(), values.getSum(), values.getMin(), values.getMax()));
            long distinct = events.stream().mapToLong(Event::who).distinct().count();
            assertThat(row.getLong("distinct")).isCloseTo(distinct, within(distinct <= 1000 ? 0 : distinct / 25));
            long[] even = events.stream()
                    .filter(event -> event.who % 2 == 0)
                    .mapToLong(Event::value)
                    .sorted()
                    .toArray();
            long p90 = even.length == 0 ? 0 : even[Math.ceilDiv(even.length * 9, 10) - 1];
            assertThat(row.getLong("p90")).isCloseTo(p90, within(Math.abs(p90) / 63));
        });
    }
}
