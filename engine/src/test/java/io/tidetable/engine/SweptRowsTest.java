package io.tidetable.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.catalog.WatchDates;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sweeping is not in lineage, so a recovery brings back rows that expired long ago. */
class SweptRowsTest {
    private static final RowUpdate.Edit ONE_MORE = new RowUpdate.Edit(0, true, Packing.pack(1L));

    /** Sessions last 10 s. If they are watched, each expiry is counted. */
    private static Job sessions(boolean watched) {
        return job -> {
            Table sessions = job.table("sessions").expireAfter(Duration.ofSeconds(10));
            sessions.integer("seen");
            Table ended = job.table("ended");
            IntegerField times = ended.integer("times");
            if (!watched) return;
            Changes changes = sessions.changes();
            changes.filter(change -> !change.get(changes.exists()))
                    .keyBy(changes.key())
                    .fold("count", ended, (_, row, _) -> row.add(times, 1));
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyRowsThatExpireAfterTheDeployAreReported(boolean recovers) {
        try (Rig rig = new Rig(sessions(false), 1, 1)) {
            open(rig, "old", "returns");
            run(rig, 14);
            open(rig, "live");
            rig.deploy(sessions(true));
            if (recovers) rig.recoverAll();
            rig.update("sessions", "returns", ONE_MORE).commit();
            // A later deploy keeps the date, although both rows have expired unreported by then.
            rig.opened += 20;
            open(rig, "last");
            rig.deploy(sessions(true));
            run(rig, 3);

            Map<String, List<Object>> once = Map.of("live", List.of(1L), "returns", List.of(1L));
            assertThat(rig.scan("ended", rig.committed)).isEqualTo(once);
            rig.recoverAll();
            run(rig, 2);
            assertThat(rig.scan("ended", rig.committed)).isEqualTo(once);
        }
    }

    @Test
    void aWatchThatIsBroughtBackCountsFromThen() {
        try (Rig rig = new Rig(sessions(false), 1, 1)) {
            rig.deploy(sessions(true));
            open(rig, "old");
            rig.deploy(sessions(false));
            run(rig, 14);
            rig.deploy(sessions(true));
            rig.recoverAll();
            run(rig, 3);
            assertThat(rig.scan("ended", rig.committed)).isEmpty();
        }
    }

    /** Such a catalog does not say when the watch began, so an operator does. */
    @Test
    void aWatchThatAnEarlierReleaseAddedReportsNoRowFromBeforeItsDate() {
        try (Rig rig = new Rig(sessions(false), 1, 1)) {
            open(rig, "old");
            run(rig, 14);
            long added = Rig.time(rig.committed);
            rig.deploy(sessions(true));
            open(rig, "new");
            rig.catalog = rig.catalog.withTimes(rig.catalog.times().withWatches(Map.of()));
            rig.opened += 20;

            rig.catalog = WatchDates.withDate(rig.catalog, "sessions", added);
            rig.deploy(sessions(true));
            rig.recoverAll();
            run(rig, 3);

            assertThat(rig.scan("ended", rig.committed)).containsOnlyKeys("new");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBaseHasExpiredRowsOnlyIfTheyAreStillToBeReported(boolean watched) {
        try (Rig rig = new Rig(sessions(watched), 1, 1)) {
            open(rig, many("gone"));
            long early = rig.committed;
            rig.opened += 20;
            open(rig, "live");
            assertThat(base(rig, early).split("gone")).hasSize(2001);
            rig.recoverAll();
            rig.commit();

            String base = base(rig, rig.committed);
            assertThat(base.contains("live")).isTrue();
            if (watched) assertThat(base.split("gone")).hasSize(2001); // Each key is in one of the two tables.
            else assertThat(base.split("gone").length).isOne();
        }
    }

    @Test
    void anAbortedEpochTakesNoRowFromABase() {
        try (Rig rig = new Rig(sessions(false), 1, 1)) {
            open(rig, "live");
            rig.opened += 20;
            rig.abortAfter(1);
            assertThat(base(rig, rig.opened)).contains("live");
        }
    }

    @Test
    void aReplayFreesExpiredRowsAsItGoes() {
        try (Rig rig = new Rig(sessions(false), 1, 1)) {
            for (int burst = 0; burst < 8; burst++) {
                rig.opened += 20;
                open(rig, many("burst" + burst + "-"));
            }
            rig.recoverAll();
            assertThat(rig.rows[0].rowCount()).isLessThanOrEqualTo(4000);
            assertThat(rig.scan("sessions", rig.committed)).hasSize(2000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoadEndsWithExpiredRowsOnlyIfTheyAreStillToBeReported(boolean watched) {
        try (Rig rig = new Rig(sessions(watched), 1, 1)) {
            open(rig, many("gone"));
            rig.opened += 5;
            open(rig, "live");
            rig.recoverAll();
            long loadedBytes = rig.engine.memoryBytes();
            rig.opened += 6;
            rig.program.sweep(rig.rows[0], Rig.time(rig.opened));

            assertThat(rig.rows[0].rowCount()).isEqualTo(watched ? 2001 : 1);
            if (!watched) assertThat(rig.engine.memoryBytes()).isLessThan(loadedBytes / 4);
            rig.commit();
            assertThat(rig.scan("sessions", rig.committed)).containsOnlyKeys("live");
            run(rig, 300);
            Map<String, List<Object>> ended = rig.scan("ended", rig.committed);
            assertThat(ended).hasSize(watched ? 2001 : 0);
            assertThat(ended.values()).allMatch(List.of(1L)::equals);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatHasRunNoEpochLeavesTheSameOutOfItsBase(boolean watched) {
        try (Rig rig = new Rig(sessions(watched), 1, 1)) {
            open(rig, "gone");
            rig.recoverAll();
            long later = rig.committed + 20;
            rig.program.noteExpired(rig.rows[0], later, Rig.time(later));
            assertThat(base(rig, rig.committed)).contains("gone");
            assertThat(base(rig, later).contains("gone")).isEqualTo(watched);
        }
    }

    @Test
    void rowsFromBeforeAWatchAreInNoBaseAndOutlastNoLoad() {
        try (Rig rig = new Rig(sessions(false), 1, 1)) {
            open(rig, many("gone"));
            run(rig, 14);
            rig.deploy(sessions(true));
            rig.recoverAll();
            rig.commit();
            assertThat(base(rig, rig.committed)).doesNotContain("gone");

            rig.recoverAll();
            rig.program.sweep(rig.rows[0], Rig.time(rig.committed));
            assertThat(rig.rows[0].rowCount()).isZero();
        }
    }

    @Test
    void aBackupHasOnlyTheExpiredRowsThatAreToBeReported() {
        try (Rig rig = new Rig(sessions(false), 1, 1)) {
            open(rig, "gone");
            run(rig, 14);
            rig.deploy(sessions(true));
            open(rig, "unreported");
            rig.recoverAll();
            long later = Rig.time(rig.committed + 20);
            long since = WatchDates.since(rig.catalog, "sessions");
            int table = rig.catalog.tableIndex("sessions");
            assertThat(text(rig.rows[0].scan(table, rig.committed, later, true, since)))
                    .contains("unreported")
                    .doesNotContain("gone");
        }
    }

    private static String[] many(String prefix) {
        return IntStream.range(0, 2000).mapToObj(i -> prefix + i).toArray(String[]::new);
    }

    private static void open(Rig rig, String... users) {
        for (String user : users) rig.send("import:sessions", Packing.pack(user, 1L));
        rig.commit();
    }

    private static void run(Rig rig, int epochs) {
        for (int epoch = 0; epoch < epochs; epoch++) rig.commit();
    }

    private static String base(Rig rig, long epoch) {
        return text(rig.rows[0].checkpoint(0, epoch));
    }

    private static String text(Rows.Cursor rows) {
        return Rig.drain(rows, 1 << 20).stream()
                .map(chunk -> new String(chunk, ISO_8859_1))
                .collect(Collectors.joining());
    }
}
