package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.distinctcount.MartingaleEstimator;
import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.api.Job;
import io.tidetable.client.Row;
import io.tidetable.client.Update;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildingBlocksTest {
    private static final Job JOB = job -> {
        var events = job.source("events");
        var key = events.key("key");
        var value = events.integer("value");
        var table = job.table("rows");
        var last = table.cappedList("last", job.intParameter("items", 3), job.intParameter("bytes", 8));
        var distinct = table.distinctCount("distinct", job.intParameter("sketch", 256));
        events.keyBy(key).fold("add", table, (event, row, _) -> {
            last.add(row, Long.toString(event.get(value)));
            distinct.add(row, event.get(value));
        });
    };

    /** The estimate is pinned, since lineage must replay to the same rows under a later version of the library. */
    @Test
    void aCountIsThatOfTheLibrarysWholeSketchAlsoAfterADeployChangesTheSize() {
        var whole = UltraLogLog.create(8);
        var estimator = new MartingaleEstimator();
        try (var job = new JobTester(JOB)) {
            for (long value = 0; value < 20_000; value++) {
                if (value == 5000) job.runEpoch().deploy(JOB, Map.of("sketch", "1024"));
                job.send("events", Map.of("key", "k", "value", value));
                job.send("events", Map.of("key", "other", "value", -value));
                whole.add(Hashing.komihash5_0().hashLongToLong(value), estimator);
            }
            Row row = job.runEpoch().row("rows", "k");
            assertThat(row.getBytes("distinct_sketch")).endsWith(whole.getState());
            assertThat(row.getLong("distinct"))
                    .isEqualTo(Math.round(estimator.getDistinctCountEstimate()))
                    .isEqualTo(20_344);
        }
    }

    @ParameterizedTest
    @CsvSource({"count, 16", "count, 4096", "remove, 16", "cancel, 16"})
    void aCallThatChangesNothingRenewsTheRow(String call, int sketchBytes) {
        Job idle = job -> {
            var events = job.source("events");
            var table = job.table("rows").expireAfter(Duration.ofSeconds(10));
            var born = table.integer("born");
            var distinct = table.distinctCount("distinct", sketchBytes);
            var last = table.cappedList("last", 3, 8);
            var due = table.timer("due");
            due.onFire("fire", (_, _, _) -> {});
            events.keyBy(events.key("key")).fold("call", table, (_, row, context) -> {
                if (!row.exists()) row.set(born, context.epoch());
                switch (call) {
                    case "count" -> distinct.add(row, 7);
                    case "remove" -> last.remove(row, "absent");
                    default -> row.cancelTimer(due);
                }
            });
        };
        try (var job = new JobTester(idle)) {
            for (int turn = 0; turn < 5; turn++)
                job.advance(Duration.ofSeconds(6))
                        .send("events", Map.of("key", "k"))
                        .runEpoch();
            assertThat(job.row("rows", "k").getLong("born")).isOne();
            assertThat(job.advance(Duration.ofSeconds(10)).runEpoch().rows("rows"))
                    .isEmpty();
        }
    }

    @Test
    void aDeployMayChangeAListsLength() {
        try (var job = new JobTester(JOB)) {
            job.update(Update.of("rows", "k").set("last", "[ \"c\", \"b\", \"a\" ]"))
                    .runEpoch();
            job.deploy(JOB, Map.of("items", "4"))
                    .send("events", Map.of("key", "k", "value", 1))
                    .runEpoch();
            assertThat(job.row("rows", "k").getList("last")).containsExactly("1", "c", "b", "a");
            job.deploy(JOB, Map.of("items", "2"))
                    .send("events", Map.of("key", "k", "value", 2))
                    .runEpoch();
            assertThat(job.row("rows", "k").getList("last")).containsExactly("2", "1");
        }
    }

    /** Such an item could fill the field, and so make a dead letter of every later add. */
    @Test
    void anUpdateCannotGiveAListAnItemThatIsTooLong() {
        try (var job = new JobTester(JOB)) {
            job.update(Update.of("rows", "k").set("last", "[\"éééé\"]")).runEpoch();
            job.deploy(JOB, Map.of("items", "4"));
            assertThatThrownBy(() -> job.update(Update.of("rows", "k").set("last", "[\"éééé!\"]"))
                            .runEpoch())
                    .hasMessageContaining("an item of 9 bytes");
        }
    }

    @Test
    void aListHasRoomForTheLargerOfEachLimitThatItHasHad() {
        try (var job = new JobTester(JOB, Map.of("items", "1", "bytes", "100"))) {
            job.deploy(JOB, Map.of("items", "20", "bytes", "1"))
                    .update(Update.of("rows", "k").set("last", Collections.nCopies(20, "x".repeat(100))))
                    .send("events", Map.of("key", "k", "value", 1))
                    .runEpoch();
            assertThat(job.row("rows", "k").getList("last")).hasSize(20).startsWith("1");
        }
    }

    @Test
    void impossibleSizesAreRefused() {
        assertThatThrownBy(() -> new JobTester(JOB, Map.of("items", "0")))
                .hasMessageContaining("list 'last' needs limits above 0");
        assertThatThrownBy(() -> new JobTester(JOB, Map.of("sketch", "100"))).hasMessageContaining("a power of two");
        try (var job = new JobTester(JOB, Map.of("items", "1", "bytes", "100000"))) {
            assertThatThrownBy(() -> job.deploy(JOB, Map.of("items", "100000", "bytes", "1")))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("bytes");
        }
    }
}
