package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.input.Sources;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProgressTest {
    private final Progress progress = new Progress(0, millis(1000));

    private static long millis(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    @Test
    void isStaleUntilItKnowsBetter() {
        progress.onCaughtUp(0);
        assertThat(progress.backlogNanos(0)).isEqualTo(millis(1000));
    }

    /** Each silence costs a fetch of the last record read, during which nothing else is read. */
    @Test
    void aDistantBrokerThatKeepsAnsweringIsNotSilent() {
        for (long heard = 0; heard <= 2000; heard += 1000) progress.onHeard(millis(heard));
        long before = progress.silences(millis(2000));
        for (long heard = 3000; heard <= 6000; heard += 1000) {
            assertThat(progress.silences(millis(heard - 1))).isEqualTo(before);
            progress.onEnd(0, millis(heard - 900));
            progress.onHeard(millis(heard));
        }
        assertThat(progress.silences(millis(8000))).isEqualTo(before + 1);
    }

    @Test
    void aNearBrokerIsSilentAfterThreeProbesAndSoonAgainAfterAnOutage() {
        for (long heard : List.of(0L, 250L, 60_000L, 60_250L)) progress.onHeard(millis(heard));
        assertThat(progress.silences(millis(61_000))).isEqualTo(progress.silences(millis(60_999)) + 1);
    }

    @Test
    void anIdlePartitionHasNoBacklog() {
        progress.onRewound(7, 0);
        progress.onEnd(7, millis(5000));
        progress.onCaughtUp(millis(5100));
        assertThat(progress.backlogNanos(millis(5100))).isZero();
        assertThat(progress.lagOffsets()).isZero();
    }

    @Test
    void aBacklogIsAsOldAsTheLastEndThatWasReached() {
        progress.onRewound(0, 0);
        for (int second = 1; second <= 5; second++) progress.onEnd(second * 100L, millis(second * 1000L));
        progress.onHanded(250, millis(5000));
        progress.onCaughtUp(millis(5000));
        assertThat(progress.backlogNanos(millis(5000))).isEqualTo(millis(3000));
        progress.onCommitted(250);
        assertThat(progress.lagOffsets()).isEqualTo(250);
    }

    @Test
    void aSilentBrokerIsNotAnIdleOne() {
        progress.onRewound(0, 0);
        progress.onEnd(0, 0);
        progress.onCaughtUp(millis(3000));
        assertThat(progress.backlogNanos(millis(3000))).isEqualTo(millis(3000));
    }

    @Test
    void aBacklogKeepsItsAgeUntilItIsCommitted() {
        progress.onRewound(0, 0);
        progress.onEnd(0, 0);
        progress.onEnd(10, millis(3000));
        progress.onHanded(10, millis(3000));
        for (int batch = 1; batch <= 100; batch++) {
            progress.onHanded(10 + batch, millis(3000 + 4 * batch));
            progress.onCaughtUp(millis(3000 + 4 * batch));
        }
        List<Sources.Step> steps = new ArrayList<>();
        assertThat(progress.lag(millis(3400), steps)).isZero();
        assertThat(steps)
                .hasSize(6)
                .startsWith(new Sources.Step(46, millis(3400)))
                .endsWith(new Sources.Step(110, millis(16)));

        progress.onCommitted(109);
        steps.clear();
        progress.lag(millis(3400), steps);
        assertThat(steps).containsExactly(new Sources.Step(110, millis(4)));
    }

    @Test
    void whatIsHandedOverIsABacklogOnlyOnceItIsLateOrTakenBack() {
        progress.onRewound(0, 0);
        progress.onEnd(0, 0);
        progress.onHanded(10, 0);
        progress.onEnd(10, millis(600));
        assertThat(progress.backlogNanos(millis(600))).isZero();
        progress.onEnd(10, millis(1500));
        assertThat(progress.backlogNanos(millis(1500))).isEqualTo(millis(1500));
        progress.onRewound(0, 0);
        assertThat(progress.backlogNanos(millis(1600))).isEqualTo(millis(1600));
    }

    @Test
    void aBackfillExcusesLagOnlyIfThatWasAskedForAndThereIsHistory() {
        var history = new Backfill.History(0, 100);
        var usual = new Progress(0, 1, Backfill.Phase.UNKNOWN, false);
        assertThat(usual.resume(0, history, 0)).as("bulk").isTrue();
        assertThat(usual.isExcused()).isFalse();

        var asked = new Progress(0, 1, Backfill.Phase.STARTING, true);
        asked.resume(0, history, 0);
        assertThat(asked.isExcused()).isTrue();

        var empty = new Progress(0, 1, Backfill.Phase.STARTING, true);
        empty.onEnd(50, 3000);
        empty.resume(0, Backfill.History.NONE, 3000);
        assertThat(empty.backlogNanos(3000)).isGreaterThan(3000);
    }
}
