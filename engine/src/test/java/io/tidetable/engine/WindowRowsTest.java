package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.api.Span;
import io.tidetable.api.Table;
import io.tidetable.api.Window;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window's rows on several nodes, whose epochs are a second apart. */
class WindowRowsTest {
    private static void define(JobBuilder job) {
        var events = job.source("events");
        var key = events.key("key");
        var who = events.integer("who");
        Table rows = job.table("rows");
        rows.integer("label");
        Window window =
                events.keyBy(key).window("recent", rows, Span.sliding(Duration.ofSeconds(5), Duration.ofSeconds(1)));
        window.count("n");
        window.distinct("different", who);
    }

    private static Rig send(Rig rig, int from, int to) {
        return rig.send(
                "events",
                IntStream.range(from, to)
                        .mapToObj(who -> Packing.pack("k", (long) who))
                        .toArray(byte[][]::new));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fieldsFallThroughAbortsAndRecoveriesAlsoIfTheirRowsAreCold(boolean cold) {
        try (Rig rig = new Rig(WindowRowsTest::define, 4, 2)) {
            rig.spills = cold;
            send(rig, 0, 300).commit();
            send(rig, 1000, 1500).abortAfter(2);
            send(send(rig, 200, 400), 300, 500).commit();
            assertThat(rig.read("rows", "k")).containsExactly(0L, 700L, 500L);

            rig.recoverAll();
            rig.commit();
            rig.commit();
            rig.abortAfter(2);
            rig.commit();
            assertThat(rig.read("rows", "k")).containsExactly(0L, 400L, 300L);

            rig.commit();
            rig.recoverAll();
            assertThat(rig.read("rows", "k")).containsExactly(0L, 0L, 0L);
            assertThat(rig.read("rows:window:recent", "k")).isNull();
        }
    }

    @Test
    void anImportLeavesTheFieldsToTheirWindow() {
        try (Rig rig = new Rig(WindowRowsTest::define, 4, 2)) {
            send(rig, 0, 3).commit();
            rig.send("import:rows", Packing.pack("k", 7L, 50L, 50L));
            rig.send("import:rows", BatchKind.DATED_ROWS, Packing.pack("new", Deadlines.RENEWED, 8L, 50L, 50L))
                    .commit();
            rig.recoverAll();
            assertThat(rig.read("rows", "k")).containsExactly(7L, 3L, 3L);
            assertThat(rig.read("rows", "new")).containsExactly(8L, 0L, 0L);
        }
    }

    @Test
    void aDeleteThatEmptiesTheWindowIsReplayed() {
        try (Rig rig = new Rig(WindowRowsTest::define, 4, 2)) {
            send(rig, 0, 3).commit();
            send(rig.update("rows", "k"), 0, 1).commit();
            rig.recoverAll();
            assertThat(rig.read("rows", "k")).isEqualTo(List.<Object>of(0L, 1L, 1L));
        }
    }
}
