package io.tidetable.examples.windows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Row;
import io.tidetable.testkit.JobTester;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WindowsTest {
    @Test
    void eachFieldCoversItsOwnEventsAndTimes() {
        try (JobTester job = new JobTester(new Windows())) {
            send(job, "ann", "cats", "view", 0, "12:00:05");
            send(job, "bob", "cats", "watch", 40, "12:00:09");
            send(job, "ann", "cats", "watch", 20, "12:00:01");
            send(job, "eve", "dogs", "view", 0, "12:00:30");
            assertThat(cats(job)).containsExactly(1L, 60L, 2L, 40L);

            send(job, "eve", "dogs", "view", 0, "12:05:10");
            assertThat(cats(job)).containsExactly(0L, 60L, 2L, 40L);

            send(job, "eve", "dogs", "view", 0, "13:00:10");
            assertThat(cats(job)).containsExactly(0L, 0L, 0L, 0L);
        }
    }

    private static void send(JobTester job, String viewer, String video, String type, long watchMs, String time) {
        long ts = Instant.parse("2025-03-01T" + time + "Z").toEpochMilli();
        job.send("events", Map.of("viewer", viewer, "video", video, "type", type, "watch_ms", watchMs, "ts", ts));
    }

    private static List<Long> cats(JobTester job) {
        Row row = job.runEpoch().row("videos", "cats");
        return Stream.of("views_5m", "watch_ms_1h", "viewers_1h", "watch_ms_p95_1h")
                .map(row::getLong)
                .toList();
    }
}
