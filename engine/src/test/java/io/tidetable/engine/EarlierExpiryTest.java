package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.upgrade.EarlierExpiry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job as 0.6.0 deployed it, before and after its upgrade. */
class EarlierExpiryTest {
    private final Rig rig = new Rig(EarlierExpiryTest::plays, 1, 1);

    private static void plays(JobBuilder job) {
        var plays = job.source("plays");
        var key = plays.key("key");
        var at = plays.integer("at");
        var reach = job.table("reach").expireAfter(Duration.ofSeconds(10));
        var viewers = reach.distinctCount("viewers");
        plays.keyBy(key).fold("count", reach, (_, row, _) -> viewers.add(row, 7));

        var sessions = job.table("sessions").expireAfter(Duration.ofSeconds(10));
        var closes = sessions.eventTimer("closes_at");
        plays.keyBy(key)
                .inEventTime(plays.eventTime(at, Duration.ofSeconds(1)), at)
                .fold("watch", sessions, (_, _, _) -> {});
        closes.onFire("close", (_, row, _) -> row.delete());
    }

    @BeforeEach
    void goBack() {
        rig.catalog = TimerDates.with(rig.catalog, Map.of())
                .withDuties(List.of())
                .declaring(draft -> draft.everyCallWrites = false);
        rig.program = rig.engine.load(Rig.NO_PARAMETERS, rig.catalog, 1);
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aRepeatedValueRenewsItsRowFromTheUpgradeOnAndEachEpochReplaysByItsOwnRule() {
        playTwice("before");
        upgrade();
        rig.recoverAll();
        rig.opened += 5;
        assertThat(rig.scan("reach", rig.commit())).isEmpty();

        playTwice("after");
        rig.recoverAll();
        rig.opened += 5;
        assertThat(rig.scan("reach", rig.commit())).containsOnlyKeys("after");
    }

    @Test
    void anEventTimerKeepsTheRowsThatTheEarlierReleaseStillHad() {
        rig.send("import:sessions", Packing.pack("gone", 5L)).commit();
        rig.opened += 20;
        rig.send("import:sessions", Packing.pack("live", 5L)).commit();

        upgrade();
        rig.recoverAll();
        rig.opened += 60;
        assertThat(rig.scan("sessions", rig.commit())).containsOnlyKeys("live");
        rig.deploy(EarlierExpiryTest::plays);
        assertThat(rig.scan("sessions", rig.commit())).containsOnlyKeys("live");
    }

    private void playTwice(String key) {
        rig.send("plays", Packing.pack(key, 1L)).commit();
        rig.opened += 5;
        rig.send("plays", Packing.pack(key, 1L)).commit();
    }

    private void upgrade() {
        assertThat(EarlierExpiry.holdsIn(rig.catalog)).isTrue();
        rig.catalog = TimerDates.dated(EarlierExpiry.ended(rig.catalog.nextVersion()), Rig.time(rig.committed));
        rig.program = rig.engine.load(Rig.NO_PARAMETERS, rig.catalog, 1);
    }
}
