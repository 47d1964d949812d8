package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.client.Update;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a cluster does outside the engine, and the tester must do too. */
class LikeAClusterTest {
    private static final Job CLICKS = job -> {
        int step = job.intParameter("step", 1);
        var clicks = job.source("clicks");
        var user = clicks.key("user");
        var at = clicks.integer("at");
        var counts = job.table("counts");
        var count = counts.integer("count");
        var clock = clicks.eventTime(at, Duration.ofSeconds(10)).waitForStreams(Duration.ZERO);
        clicks.keyBy(user).inEventTime(clock, at).fold("count", counts, (_, row, _) -> row.add(count, step));
    };

    private final JobTester job = new JobTester(CLICKS, Map.of("step", "10"));

    @AfterEach
    void close() {
        job.close();
    }

    @Test
    void anUpdateWithARepeatedKeyCountsOnce() {
        Update once = Update.of("counts", "ann").add("count", 1).withKey("k");
        job.update(once).update(once).runEpoch().update(once).runEpoch();
        assertThat(job.row("counts", "ann").getLong("count")).isOne();
    }

    @Test
    void parametersCarryOverADeployUnlessTheyAreDropped() {
        job.deploy(CLICKS, Map.of());
        click("ann", 100);
        click("bob", 200).runFor(Duration.ofSeconds(2));
        assertThat(job.row("counts", "ann").getLong("count")).isEqualTo(10);

        job.deploy(CLICKS, Map.of(), Set.of(), Set.of("step"));
        click("cy", 300).runFor(Duration.ofSeconds(2));
        assertThat(job.row("counts", "bob").getLong("count")).isOne();
    }

    @Test
    void oneWrongTimeMakesNoLaterEventLate() {
        for (long second : new long[] {100, 101, 102, 9000, 103, 104, 105}) click("ann", second);
        job.runFor(Duration.ofSeconds(2));
        click("ann", 106).runEpoch();
        assertThat(job.deadLetters()).isEmpty();
    }

    private JobTester click(String user, long second) {
        return job.send("clicks", Map.of("user", user, "at", 1000 * second));
    }
}
