package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidetable.api.Job;
import io.tidetable.client.Update;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deploy, or a rollback, that would stop some of the job's work for good. */
class DroppedDutiesTest {
    /** The parameter "without" names a part that it leaves out. Carts last 10 s, and fall idle after 5. */
    private static final Job SHOP = job -> {
        String without = job.parameter("without", "");
        var clicks = job.source("clicks");
        var user = clicks.key("user");
        var at = clicks.integer("at");
        var carts = job.table("carts").expireAfter(Duration.ofSeconds(10));
        var items = carts.integer("items");
        var byUser = clicks.keyBy(user);
        if (without.equals("fold"))
            byUser.lookUp("fill", carts, (_, _, _) -> {}).keyBy(user).fold("note", job.table("notes"), (_, _, _) -> {});
        else byUser.fold(without.equals("name") ? "load" : "fill", carts, (_, row, _) -> row.add(items, 1));
        if (without.equals("timer")) carts.integer("idle_at");
        else carts.timer("idle_at").onFire("abandon", (_, _, _) -> {});

        var counts = job.table("counts");
        var count = counts.integer("count");
        var clock = clicks.eventTime(at, Duration.ofMinutes(1)).waitForStreams(Duration.ZERO);
        byUser.inEventTime(clock, at)
                .fold(without.equals("stage") ? "tally" : "count", counts, (_, row, _) -> row.add(count, 1));
        if (without.equals("changes")) return;
        var changes = carts.changes();
        changes.filter(change -> !change.get(changes.exists()))
                .keyBy(changes.key())
                .fold("end", counts, (_, row, _) -> row.add(count, 100));
    };

    @ParameterizedTest
    @CsvSource({
        "fold, writers:carts",
        "timer, timer:carts.idle_at",
        "changes, changes:carts",
        "stage, stage:counts.count"
    })
    void itIsRefusedUnlessItNamesWhatItDrops(String without, String duty) {
        try (var job = new JobTester(SHOP)) {
            job.send("clicks", Map.of("user", "ann", "at", job.timeMillis())).runEpoch();

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> job.deploy(SHOP, Map.of("without", without)))
                    .withMessageEndingWith("deploy with --drop " + duty);

            job.deploy(SHOP, Map.of("without", without), Set.of(duty)).runEpoch();
        }
    }

    @Test
    void aTableBecomesACopyOnlyIfItsRowsAreGivenUp() {
        Job copying = job -> job.copyOf("viewers", "bans").bool("banned");
        try (var job = new JobTester(own -> own.table("bans").bool("banned"))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> job.deploy(copying, Map.of()))
                    .withMessageEndingWith("deploy with --drop rows:bans");
            job.deploy(copying, Map.of(), Set.of("rows:bans")).deploy(copying, Map.of());
        }
    }

    @Test
    void aCopyIsLeftWithoutItsFeedOnlyIfThatIsNamed() {
        Job idle = job -> job.table("bans").bool("banned");
        try (var job = new JobTester(own -> own.copyOf("viewers", "bans").bool("banned"))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> job.deploy(idle, Map.of()))
                    .withMessageEndingWith("deploy with --drop writers:bans");
            job.deploy(idle, Map.of(), Set.of("writers:bans"));
        }
    }

    @Test
    void publishingATableDoesNotStandInForItsChanges() {
        Job publishing = job -> {
            var counts = job.table("counts");
            counts.publish(Duration.ofMinutes(1), counts.integer("n"));
            if (job.intParameter("reports", 1) == 0) return;
            var made = job.output("made", Duration.ofMinutes(1));
            var key = counts.changes().key();
            counts.changes().sendTo(made, (change, record) -> record.set(made.key(), change, key));
        };
        try (var job = new JobTester(publishing)) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> job.deploy(publishing, Map.of("reports", "0")))
                    .withMessageEndingWith("deploy with --drop changes:counts");
            job.deploy(publishing, Map.of("reports", "0"), Set.of("changes:counts"));
        }
    }

    @Test
    void aRefusedDeployLosesNoRowThatATimerKeeps() {
        Map<String, String> paused = Map.of("timers.paused", "true");
        try (var job = new JobTester(SHOP, paused)) {
            job.update(Update.of("carts", "ann").set("idle_at", job.timeMillis() + 5000))
                    .runEpoch();
            job.advance(Duration.ofMinutes(1)).runEpoch();

            assertThatIllegalArgumentException().isThrownBy(() -> job.deploy(SHOP, Map.of("without", "timer")));

            assertThat(job.deploy(SHOP, paused).runEpoch().rows("carts")).containsOnlyKeys("ann");
        }
    }

    @Test
    void aRefusedDeployLosesNoPendingExpiry() {
        try (var job = new JobTester(SHOP)) {
            job.update(Update.of("carts", "ann").set("items", 1)).runEpoch();
            job.advance(Duration.ofMinutes(1));

            assertThatIllegalArgumentException().isThrownBy(() -> job.deploy(SHOP, Map.of("without", "changes")));

            job.deploy(SHOP, Map.of()).runFor(Duration.ofSeconds(2));
            assertThat(job.row("counts", "ann").getLong("count")).isEqualTo(100);
        }
    }

    @Test
    void aStageMayBeRenamedIfNoRecordWaitsForIt() {
        try (var job = new JobTester(SHOP)) {
            job.deploy(SHOP, Map.of("without", "stage")).deploy(SHOP, Map.of("without", "name"));

            assertThat(job.send("clicks", Map.of("user", "ann")).runEpoch().rows("carts"))
                    .containsOnlyKeys("ann");
        }
    }
}
