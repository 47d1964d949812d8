package io.tidetable.examples.trending;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.testkit.JobTester;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrendingTest {
    @Test
    void playsCountForAnHourAndQuietVideosExpire() {
        try (JobTester job = new JobTester(new Trending())) {
            for (int i = 0; i < 8; i++) play(job, "cats", "ann");
            job.runEpoch().advance(Duration.ofMinutes(20));
            play(job, "cats", "bob").runEpoch();
            assertThat(job.row("trends", "cats").getLong("plays")).isEqualTo(9);
            assertThat(job.row("trends", "cats").getLong("viewers")).isEqualTo(2);

            job.advance(Duration.ofMinutes(40)).runEpoch();
            assertThat(job.row("trends", "cats").getLong("plays")).isOne();
            job.advance(Duration.ofMinutes(20)).runEpoch();
            assertThat(job.advance(Duration.ofDays(1)).runEpoch().rows("trends"))
                    .isEmpty();
        }
    }

    @Test
    void estimatesALargeAudience() {
        try (JobTester job = new JobTester(new Trending())) {
            for (int i = 0; i < 10_000; i++) play(job, "cats", "viewer-" + i % 5000);
            assertThat(job.runEpoch().row("trends", "cats").getLong("viewers")).isBetween(4800L, 5200L);
        }
    }

    @Test
    void rollsUpTheVideosThatStillHaveACreator() {
        try (JobTester job = new JobTester(new Trending())) {
            List<String> videos = List.of("cats", "dogs", "removed");
            for (String video : videos) job.send("uploads", Map.of("video", video, "creator", "cleo"));
            job.send("uploads", Map.of("video", "removed")).runEpoch();
            for (String video : videos) play(job, video, "ann");
            assertThat(job.runEpoch().row("creators", "cleo").getLong("plays")).isEqualTo(2);
            assertThat(job.deadLetters()).isEmpty();
        }
    }

    private static JobTester play(JobTester job, String video, String viewer) {
        return job.send("plays", Map.of("video", video, "viewer", viewer));
    }
}
