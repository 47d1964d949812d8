package io.tidetable.examples.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Update;
import io.tidetable.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WatchingTest {
    private static final long MINUTE = 60_000;
    private static final long MORNING = Instant.parse("2025-12-24T08:00:00Z").toEpochMilli();

    /** Longer than event time waits for other streams. */
    private static final Duration QUIET = Duration.ofSeconds(11);

    private record Play(String viewer, String video, long at) {
        void send(JobTester job) {
            job.send("plays", Map.of("viewer", viewer, "video", video, "at", at));
        }
    }

    @Test
    void aSessionClosesAfterSilenceThoughItsViewerSendsNothingMore() {
        try (JobTester job = new JobTester(new Watching())) {
            new Play("ann", "cats", MORNING + 10_000).send(job);
            new Play("ann", "dogs", MORNING).send(job);
            new Play("bob", "cats", MORNING + 29 * MINUTE).send(job);
            assertThat(job.runFor(QUIET).row("sessions", "ann").getLong("started_at"))
                    .isEqualTo(MORNING);

            new Play("bob", "cats", MORNING + 31 * MINUTE).send(job);
            assertThat(job.runFor(QUIET).rows("sessions")).containsOnlyKeys("bob");
            assertThat(job.output("ended_sessions"))
                    .map(session -> session.fields().getString("key"))
                    .containsExactly("ann@" + MORNING);
            assertThat(job.row("past_sessions", "ann@" + MORNING).getLong("millis"))
                    .isEqualTo(10_000);
            assertThat(job.row("past_sessions", "ann@" + MORNING).getLong("plays"))
                    .isEqualTo(2);
        }
    }

    @Test
    void aPlayThatIsLaterThanTheBoundIsADeadLetter() {
        try (JobTester job = new JobTester(new Watching())) {
            new Play("ann", "cats", MORNING + 10 * MINUTE).send(job);
            new Play("bob", "cats", MORNING).send(job.runFor(QUIET));

            assertThat(job.runEpoch().deadLetters())
                    .allSatisfy(letter -> assertThat(letter.getString("cause")).startsWith("the record is late"))
                    .map(letter -> letter.getString("stage"))
                    .containsExactlyInAnyOrder("watch_wait", "count_ahead_wait");

            new Play("eve", "cats", MORNING + 8 * MINUTE).send(job);
            assertThat(column(job.runEpoch(), "recent_views", "views"))
                    .as("a window takes late plays")
                    .isEqualTo(Map.of("cats", 1L));
        }
    }

    @Test
    void latePlaysThatAreSentAgainCountWhereTheyBelong() {
        try (JobTester job = new JobTester(new Watching())) {
            for (long at = 5000; at < 60 * MINUTE; at += 10_000) new Play("ann", "cats", MORNING + at).send(job);
            new Play("zed", "other", MORNING + 60 * MINUTE + 31_000).send(job);
            long closesAt = job.runFor(QUIET).row("sessions", "ann").getLong("closes_at");

            for (long minute : List.of(20L, 58L)) {
                long at = MORNING + minute * MINUTE;
                job.send("retry:held:watch", Map.of("viewer", "ann", "video", "cats", "at", at));
            }
            job.runFor(QUIET);

            assertThat(column(job, "sessions", "plays")).containsEntry("ann", 362L);
            assertThat(column(job, "sessions", "closes_at")).containsEntry("ann", closesAt);
            assertThat(job.output("ended_sessions")).isEmpty();
        }
    }

    @Test
    void aMuteLiftsOnBatchTime() {
        try (JobTester job = new JobTester(new Watching())) {
            job.update(Update.of("mutes", "ann").set("muted", true).set("lifts_at", job.timeMillis() + 10 * MINUTE));
            job.runEpoch().advance(Duration.ofMinutes(9)).runEpoch();
            assertThat(job.row("mutes", "ann").getBoolean("muted")).isTrue();

            job.advance(Duration.ofMinutes(1)).runEpoch();
            assertThat(job.row("mutes", "ann").getBoolean("muted")).isFalse();
        }
    }

    @Test
    void aReplayedDayGivesTheWindowsOfTheLiveOne() {
        List<Play> day = day();
        long now = day.stream().mapToLong(Play::at).max().orElseThrow() - 30_000;
        for (int playsPerEpoch : List.of(7, day.size())) {
            try (JobTester job = new JobTester(new Watching(), Map.of("silence_seconds", "120"))) {
                for (int i = 0; i < day.size(); i++) day.get(i).send(i % playsPerEpoch == 0 ? job.runEpoch() : job);
                job.runFor(QUIET);

                assertThat(job.deadLetters()).isEmpty();
                assertThat(column(job, "past_sessions", "plays"))
                        .hasSizeGreaterThan(100)
                        .isEqualTo(closedSessions(day, now, 2 * MINUTE));
                Map<String, Long> views = column(job, "recent_views", "views");
                views.values().removeIf(count -> count == 0);
                assertThat(views).isNotEmpty().isEqualTo(recentViews(day, now));
            }
        }
    }

    /** Each play arrives up to 30 s late. */
    private static List<Play> day() {
        Random random = new Random(1);
        List<Play> plays = new ArrayList<>();
        for (long arrival = MORNING; plays.size() < 2000; arrival += random.nextInt(10_000))
            plays.add(new Play(
                    "viewer-" + random.nextInt(20), "video-" + random.nextInt(40), arrival - random.nextInt(30_000)));
        return plays;
    }

    private static Map<String, Long> closedSessions(List<Play> day, long now, long silence) {
        Map<String, Long> closed = new TreeMap<>();
        Map<String, List<Long>> open = new TreeMap<>();
        for (Play play : day.stream().sorted(Comparator.comparingLong(Play::at)).toList()) {
            if (play.at > now) break;
            close(open, play.at - silence, closed);
            open.computeIfAbsent(play.viewer, _ -> new ArrayList<>()).add(play.at);
        }
        close(open, now - silence, closed);
        return closed;
    }

    private static void close(Map<String, List<Long>> open, long silentSince, Map<String, Long> closed) {
        open.forEach((viewer, times) -> {
            if (times.getLast() <= silentSince) closed.put(viewer + "@" + times.getFirst(), (long) times.size());
        });
        open.values().removeIf(times -> times.getLast() <= silentSince);
    }

    private static Map<String, Long> recentViews(List<Play> day, long now) {
        long end = now / 10_000 * 10_000;
        Map<String, Long> views = new TreeMap<>();
        for (Play play : day) if (play.at >= end - 5 * MINUTE && play.at < end) views.merge(play.video, 1L, Long::sum);
        return views;
    }

    private static Map<String, Long> column(JobTester job, String table, String field) {
        Map<String, Long> values = new TreeMap<>();
        job.rows(table).forEach((key, row) -> values.put(key, row.getLong(field)));
        return values;
    }
}
