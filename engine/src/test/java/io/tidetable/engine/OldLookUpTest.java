package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Flow;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A look-up in event time that feeds a fold on its own table: an earlier release took it, and a new job may not have one. */
class OldLookUpTest {
    private enum LookUp {
        NONE,
        AT_ONCE,
        IN_EVENT_TIME
    }

    @Test
    void aClusterRollsBackToItAfterAJobWithoutIt() {
        try (Rig rig = new Rig(job(LookUp.AT_ONCE), 1, 1)) {
            // That release planned the look-up as if it did not wait, and set no mark.
            rig.catalog = rig.catalog.declaring(draft -> draft.sharedRoundsFrom = 0);
            rig.deploy(job(LookUp.NONE));

            rig.deploy(job(LookUp.IN_EVENT_TIME));

            assertThat(rig.catalog.tableIndex("viewers:held:check")).isPositive();
        }
    }

    @Test
    void aLookUpOfThisReleaseCannotBecomeOne() {
        try (Rig rig = new Rig(job(LookUp.AT_ONCE), 1, 1)) {
            assertThatThrownBy(() -> rig.deploy(job(LookUp.IN_EVENT_TIME))).hasMessageContaining("share a table");
        }
    }

    private static Job job(LookUp lookUp) {
        return job -> {
            var plays = job.source("plays");
            var viewer = plays.key("viewer");
            var at = plays.integer("at");
            var clock = plays.eventTime(at, Duration.ZERO);
            var viewers = job.table("viewers");
            var count = viewers.integer("count");
            Flow allowed = plays.filter(_ -> true);
            if (lookUp != LookUp.NONE) {
                KeyedFlow keyed = allowed.keyBy(viewer);
                allowed = (lookUp == LookUp.AT_ONCE ? keyed : keyed.inEventTime(clock, at))
                        .lookUp("check", viewers, (play, _, context) -> context.emit(play));
            }
            allowed.keyBy(viewer).inEventTime(clock, at).fold("count", viewers, (_, row, _) -> row.add(count, 1));
        };
    }
}
