package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Table;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job without a timer or a watch is deployed, and is rolled back before it has committed an epoch. */
class RollbackDatesTest {
    private static final int ROWS = 9000;

    private static final Job PLAIN =
            job -> job.table("carts").expireAfter(Duration.ofSeconds(10)).integer("idle_at");

    private static final Job TIMED = job -> job.table("carts")
            .expireAfter(Duration.ofSeconds(10))
            .timer("idle_at")
            .onFire("abandon", (_, _, _) -> {});

    private static final Job WATCHED = job -> {
        Table carts = job.table("carts").expireAfter(Duration.ofSeconds(10));
        carts.integer("idle_at");
        Table ended = job.table("ended");
        IntegerField times = ended.integer("times");
        Changes changes = carts.changes();
        changes.keyBy(changes.key()).fold("count", ended, (_, row, _) -> row.add(times, 1));
    };

    /** All rows should stay either way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expectedToFailRowsThatTimersKeepOutliveARollback(boolean rollsBack) {
        try (Rig rig = new Rig(TIMED, 1, 1)) {
            rig.program = rig.engine.load(TimersTest.PAUSED, rig.catalog, 1);
            passDeadlines(rig);
            assertThat(rig.scan("carts", rig.committed)).hasSize(ROWS);
            if (rollsBack) rig.deploy(PLAIN);
            rig.deploy(TIMED);
            assertThat(rig.scan("carts", rig.commit())).hasSize(rollsBack ? 0 : ROWS);
        }
    }

    /** All expiries should be reported either way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expectedToFailPendingExpiriesOutliveARollback(boolean rollsBack) {
        try (Rig rig = new Rig(WATCHED, 1, 1)) {
            passDeadlines(rig);
            int reported = rig.scan("ended", rig.committed).size();
            assertThat(reported).isLessThan(ROWS);
            if (rollsBack) rig.deploy(PLAIN);
            rig.deploy(WATCHED);
            for (int epoch = 0; epoch < 300; epoch++) rig.commit();
            assertThat(rig.scan("ended", rig.committed)).hasSize(rollsBack ? reported : ROWS);
        }
    }

    private static void passDeadlines(Rig rig) {
        for (int row = 0; row < ROWS; row++) rig.send("import:carts", Packing.pack("k" + row, 5L));
        rig.commit();
        rig.opened += 60;
        rig.commit();
    }
}
