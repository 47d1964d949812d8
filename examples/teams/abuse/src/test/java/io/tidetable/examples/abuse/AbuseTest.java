package io.tidetable.examples.abuse;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.testkit.JobTester;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AbuseTest {
    @Test
    void weighsReportsAgainstTheCopiedViews() {
        try (JobTester job = new JobTester(new Abuse())) {
            job.feed("abuse_counts", "popular", Map.of("views", 1000))
                    .feed("abuse_counts", "obscure", Map.of("views", 20))
                    .runEpoch();
            for (int i = 0; i < 3; i++)
                job.send("reports", Map.of("video", "popular")).send("reports", Map.of("video", "obscure"));
            job.runEpoch();
            assertThat(job.row("abuse_scores", "popular").getBoolean("flagged")).isFalse();
            assertThat(job.row("abuse_scores", "obscure").getBoolean("flagged")).isTrue();
        }
    }
}
