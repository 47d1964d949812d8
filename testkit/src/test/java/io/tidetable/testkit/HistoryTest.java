package io.tidetable.testkit;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.Table;
import io.tidetable.client.History;
import io.tidetable.client.Row;
import io.tidetable.client.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What a history keeps, for how long, and what deploys make of it. */
class HistoryTest {
    /** Three strikes ban a viewer. */
    private static final Job BANS = job -> {
        var strikes = job.source("strikes");
        var key = strikes.key("key");
        Table viewers = job.table("viewers");
        var count = viewers.integer("strikes");
        var banned = viewers.bool("banned");
        var note = viewers.string("note", 30_000);
        Duration keepFor = ofHours(job.intParameter("hours", 24));
        int most = job.intParameter("most", 1000);
        switch (job.parameter("kept", "both")) {
            case "both" -> viewers.keepHistory(keepFor, most, banned, note);
            case "banned" -> viewers.keepHistory(keepFor, most, banned);
            default -> {}
        }
        if (job.intParameter("expires", 0) == 1) viewers.expireAfter(ofMinutes(10));
        strikes.keyBy(key).fold("strike", viewers, (_, row, _) -> {
            row.add(count, 1);
            if (row.get(count) == 3) row.set(banned, true);
        });
    };

    private static Update ann() {
        return Update.of("viewers", "ann");
    }

    private static JobTester strike(JobTester job) {
        return job.send("strikes", Map.of("key", "ann"));
    }

    private static List<String> story(JobTester job) {
        return job.history("viewers", "ann").stream()
                .map(change -> "%s %s %s>%s"
                        .formatted(
                                change.cause(),
                                change.account(),
                                change.before().getBoolean("banned"),
                                change.exists() ? change.after().getBoolean("banned") : "gone"))
                .toList();
    }

    @Test
    void eachChangeOfAKeptFieldIsListedInOrderWithItsCause() {
        try (var job = new JobTester(BANS)) {
            strike(job).runEpoch().update(ann().add("strikes", 1)).runEpoch();
            assertThat(story(job)).isEmpty();

            job.update(ann().set("banned", true)).update(ann().set("banned", false));
            strike(job).runEpoch().update(ann().delete()).runEpoch();

            assertThat(story(job))
                    .containsExactly(
                            "UPDATE test true>gone",
                            "FOLD null false>true",
                            "UPDATE test true>false",
                            "UPDATE test false>true");
            assertThat(job.history("viewers", "ann").getFirst().timeMillis()).isEqualTo(job.timeMillis());
        }
    }

    @Test
    void everyPastTimeGivesWhatAReadGaveThenAlsoAcrossExpiries() {
        var random = new Random(7);
        NavigableMap<Long, Optional<String>> seen = new TreeMap<>();
        try (var job = new JobTester(BANS, Map.of("expires", "1"))) {
            for (int epoch = 0; epoch < 150; epoch++) {
                switch (random.nextInt(7)) {
                    case 0 -> job.update(ann().delete());
                    case 1 -> job.update(ann().set("note", "n" + epoch));
                    case 2 -> job.advance(ofMinutes(11));
                    case 3 -> strike(job.advance(ofMinutes(11)));
                    default -> strike(job);
                }
                job.runEpoch();
                seen.put(
                        job.timeMillis(),
                        Optional.ofNullable(job.rows("viewers").get("ann")).map(HistoryTest::kept));
            }

            assertThat(job.history("viewers", "ann"))
                    .extracting(History.Change::cause)
                    .contains(History.Cause.EXPIRY);
            seen.forEach((time, row) -> {
                assertThat(job.rowAsOf("viewers", "ann", time).map(HistoryTest::kept))
                        .isEqualTo(row);
                if (time < job.timeMillis())
                    assertThat(job.rowAsOf("viewers", "ann", time + 499).map(HistoryTest::kept))
                            .isEqualTo(row);
            });
        }
    }

    @Test
    void anExpiryIsDatedByItsDeadlineHoweverLateItIsRecorded() {
        try (var job = new JobTester(BANS, Map.of("expires", "1"))) {
            long deadline = job.update(ann().set("banned", true)).runEpoch().timeMillis() + 600_000;
            job.advance(ofHours(1)).runEpoch();

            assertThat(job.rowAsOf("viewers", "ann", deadline - 1)).isPresent();
            assertThat(job.rowAsOf("viewers", "ann", deadline)).isEmpty();

            job.update(ann().set("banned", true)).runEpoch().advance(ofDays(2)).runEpoch();
            assertThat(story(job)).isEmpty();
            assertThat(job.deadLetters()).isEmpty();
        }
    }

    private static String kept(Row row) {
        return row.getBoolean("banned") + row.getString("note");
    }

    @Test
    void aTimeBeyondTheKeptTimeOrInTheFutureIsRefused() {
        try (var job = new JobTester(BANS)) {
            long banned = job.update(ann().set("banned", true)).runEpoch().timeMillis();
            job.advance(ofDays(1)).runEpoch();

            assertThat(story(job)).isEmpty();
            assertThat(job.rows("viewers:history:log")).isEmpty();
            assertThat(job.rowAsOf("viewers", "ann", banned + 500).orElseThrow().getBoolean("banned"))
                    .isTrue();
            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", banned - 1)).hasMessageContaining("is not kept");
            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", job.timeMillis() + 1))
                    .hasMessageContaining("yet to come");
        }
    }

    @Test
    void aRowKeepsItsNewestChangesAndRefusesTheTimesOfOlderOnes() {
        try (var job = new JobTester(BANS, Map.of("most", "8"))) {
            List<Long> times = new ArrayList<>();
            for (int change = 0; change < 30; change++) {
                times.add(job.update(ann().set("note", "n" + change)).runEpoch().timeMillis());
                assertThat(story(job)).hasSize(Math.min(8, change + 1));
                if (change < 8) continue;
                long oldest = times.get(change - 8);
                assertThat(job.rowAsOf("viewers", "ann", oldest).orElseThrow().getString("note"))
                        .isEqualTo("n" + (change - 8));
                assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", oldest - 1))
                        .hasMessageContaining("is not kept");
            }
        }
    }

    @Test
    void largeChangesAreBoundedByTheirBytes() {
        try (var job = new JobTester(BANS)) {
            long first = job.runEpoch().timeMillis();
            for (int change = 0; change < 40; change++) job.update(ann().set("note", change + "x".repeat(29_000)));
            job.runEpoch();

            assertThat(job.deadLetters()).isEmpty();
            assertThat(story(job)).hasSizeBetween(9, 11);
            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", first)).hasMessageContaining("is not kept");
        }
    }

    @Test
    void aHistoryBeginsAtItsDeployAndAgainAfterAGap() {
        try (var job = new JobTester(BANS, Map.of("kept", "none"))) {
            long before = job.runEpoch().timeMillis();
            long deployed = job.update(ann().set("banned", true)).runEpoch().timeMillis();
            job.deploy(BANS, Map.of("kept", "banned"))
                    .update(ann().set("banned", false))
                    .runEpoch();

            assertThat(job.rowAsOf("viewers", "ann", deployed).orElseThrow().getBoolean("banned"))
                    .isTrue();
            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", before)).hasMessageContaining("is not kept");
            assertThatThrownBy(() -> job.deploy(BANS, Map.of("kept", "none")))
                    .hasMessageEndingWith("--drop history:viewers.banned");

            job.deploy(BANS, Map.of("kept", "none"), Set.of("history:viewers.banned"));
            job.update(ann().set("banned", true))
                    .runEpoch()
                    .deploy(BANS, Map.of("kept", "both"))
                    .runEpoch();

            assertThat(story(job)).containsExactly("UPDATE test true>false");
            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", deployed)).hasMessageContaining("is not kept");
        }
    }

    @Test
    void aRowKeepsItsPastWhileABurstOfExpiriesIsRecorded() {
        try (var job = new JobTester(BANS, Map.of("expires", "1"))) {
            for (int epoch = 0; epoch < 6; epoch++) {
                for (int viewer = 0; viewer < 2000; viewer++) job.send("strikes", Map.of("key", epoch + "-" + viewer));
                job.advance(ofMinutes(1)).runEpoch();
            }
            long then = job.update(ann().set("banned", true))
                    .advance(ofMinutes(1))
                    .runEpoch()
                    .timeMillis();
            job.advance(ofHours(1)).runEpoch();

            assertThat(story(job)).as("the expiry has yet to be recorded").hasSize(1);
            assertThat(job.rowAsOf("viewers", "ann", then).map(HistoryTest::kept))
                    .hasValue("true");
        }
    }

    @Test
    void theDeletedHistoryOfADeletedRowRefusesEarlierTimesToo() {
        try (var job = new JobTester(BANS)) {
            long then = job.update(ann().set("banned", true)).runEpoch().timeMillis();
            job.update(ann().delete()).runEpoch();
            job.update(Update.of("viewers:history:log", "ann").delete()).runEpoch();

            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", then)).hasMessageContaining("is not kept");
        }
    }

    @Test
    void aDeletedHistoryRefusesEarlierTimesAndKeepsNoValueOfItsEpoch() {
        try (var job = new JobTester(BANS)) {
            long old = job.update(ann().set("note", "old")).runEpoch().timeMillis();
            job.update(ann().set("note", "new"))
                    .update(Update.of("viewers:history:log", "ann").delete());
            long deleted = job.runEpoch().timeMillis();
            job.update(ann().set("banned", true)).runEpoch();

            assertThat(story(job)).containsExactly("UPDATE test false>true");
            assertThat(job.rowAsOf("viewers", "ann", deleted).map(HistoryTest::kept))
                    .hasValue("falsenew");
            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", old)).hasMessageContaining("is not kept");
        }
    }

    @Test
    void aLongerTimeDoesNotClaimChangesThatTheShorterOneLetsGo() {
        try (var job = new JobTester(BANS, Map.of("hours", "1"))) {
            long before = job.runEpoch().timeMillis();
            long deployed = job.update(ann().set("banned", true)).runEpoch().timeMillis();
            job.deploy(BANS, Map.of("hours", "24")).runEpoch();
            assertThat(job.rowAsOf("viewers", "ann", before)).isEmpty();

            job.advance(ofHours(2)).runEpoch();

            assertThat(job.rowAsOf("viewers", "ann", deployed)).isPresent();
            assertThatThrownBy(() -> job.rowAsOf("viewers", "ann", before)).hasMessageContaining("is not kept");
        }
    }

    @Test
    void declarationsPastTheLimitsAndUpdatesOfTheLogAreRefused() {
        assertThatThrownBy(() -> new JobTester(BANS, Map.of("most", "10001")))
                .hasMessageContaining("1 to 10,000 changes");
        assertThatThrownBy(() -> new JobTester(BANS, Map.of("hours", "0")))
                .hasMessageContaining("a second to 3,660 days");
        assertThatThrownBy(() -> new JobTester(job -> {
                    Table wide = job.table("wide");
                    wide.keepHistory(ofDays(1), wide.bytes("blob", 40_000));
                }))
                .hasMessageContaining("the history of table 'wide'")
                .hasMessageContaining("32768");
        try (var job = new JobTester(BANS)) {
            assertThatThrownBy(() ->
                            job.update(Update.of("viewers:history:log", "ann").set("count", 0)))
                    .hasMessageContaining("only the cluster");
        }
    }
}
