package io.tidetable.testkit;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Flow;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Within;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy sends the records of a join, or of an earlier stage in event time, to a table in event time. */
class AddedFeederTest {
    private static void declare(JobBuilder job) {
        String feeder = job.parameter("feeder", "");
        String target = job.parameter("target", "");
        var shown = job.source("shown");
        var user = shown.key("user");
        var at = shown.integer("at");
        var clock = shown.eventTime(at, ZERO).waitForStreams(ZERO);
        var clicks = job.source("clicks");
        var clicker = clicks.key("user");
        var clickedAt = clicks.integer("at");
        var clickClock = clicks.eventTime(clickedAt, ZERO).waitForStreams(ZERO);
        clicks.keyBy(clicker).fold("click", job.table("clickers"), (_, _, _) -> {});
        var users = job.table("users");
        shown.keyBy(user).inEventTime(clock, at).fold("see", users, (_, _, _) -> {});
        if (feeder.isEmpty()) return;

        var outcome = job.schema("outcome");
        var who = outcome.string("user");
        var when = outcome.integer("at");
        var clicked = clicks.keyBy(clicker).inEventTime(clickClock, clickedAt);
        Flow outcomes = feeder.equals("join")
                ? clicked.leftJoin(
                        "recent",
                        shown.keyBy(user).inEventTime(clock, at),
                        Within.after(ofMinutes(10)),
                        outcome,
                        (left, _, to) -> to.set(who, left, clicker))
                : clicked.fold("earlier", job.table("earlier"), outcome, (_, _, _) -> {});
        outcomes.keyBy(who).fold("total", job.table("totals"), (_, _, _) -> {});
        if (!target.isEmpty())
            outcomes.keyBy(who)
                    .inEventTime(clickClock, when)
                    .fold("judge", target.equals("users") ? users : job.table(target), (_, _, _) -> {});
    }

    @ParameterizedTest
    @ValueSource(strings = {"join", "stage"})
    void aRunningFeederOfARunningTableIsRefusedUnlessTheDeployAcceptsThat(String feeder) {
        try (var job = new JobTester(AddedFeederTest::declare, Map.of("feeder", feeder))) {
            assertThatThrownBy(() -> deploy(job, feeder, "users")).hasMessageEndingWith("--drop order:users");

            deploy(job, feeder, "users", "order:users");
            assertKeepsRunning(job, feeder, "users");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"join", "stage"})
    void aNewFeederNeedsNoFlag(String feeder) {
        try (var job = new JobTester(AddedFeederTest::declare, Map.of())) {
            deploy(job, feeder, "users");
            assertKeepsRunning(job, feeder, "users");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"join", "stage"})
    void aNewTableNeedsNoFlag(String feeder) {
        try (var job = new JobTester(AddedFeederTest::declare, Map.of("feeder", feeder))) {
            deploy(job, feeder, "verdicts");
            assertKeepsRunning(job, feeder, "verdicts");
        }
    }

    private static void assertKeepsRunning(JobTester job, String feeder, String target) {
        deploy(job, feeder, target);
        job.send("shown", Map.of("user", "ann", "at", 5L)).runEpoch();
        assertThat(job.rows("dead_letters")).isEmpty();
    }

    private static void deploy(JobTester job, String feeder, String target, String... dropped) {
        job.deploy(AddedFeederTest::declare, Map.of("feeder", feeder, "target", target), Set.of(dropped));
    }
}
