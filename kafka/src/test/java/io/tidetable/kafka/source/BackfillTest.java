package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.kafka.source.Backfill.History;
import io.tidetable.kafka.source.Backfill.Phase;
import io.tidetable.wire.view.TopicProgress;
import org.junit.jupiter.api.Test;

class BackfillTest {
    private static final long SECOND = 1_000_000_000;

    private final Backfill backfill = new Backfill(Phase.UNKNOWN);

    @Test
    void passesGoOnWhileTheyGainOnTheProducers() {
        backfill.resume(new History(0, 1000), 0, -1, 0);
        assertThat(passEndsWith(1000, 1100)).isEqualTo(Phase.BULK);
        assertThat(passEndsWith(1100, 1110)).isEqualTo(Phase.BULK);
        assertThat(passEndsWith(1110, 1120)).isEqualTo(Phase.HANDOVER);

        backfill.resume(backfill.history(), 1110, 1120, 0);
        assertThat(backfill.isUnderWay()).isFalse();
        assertThat(backfill.progress(0).partitions()).isOne();
        passEndsWith(1120, 1130);
        assertThat(backfill.progress(0).partitions()).isZero();
    }

    @Test
    void aBackfillThatFallsBehindGoesLiveAndCountsAsLag() {
        backfill.resume(new History(0, 1000), 0, -1, 0);
        assertThat(passEndsWith(1000, 2500)).isEqualTo(Phase.HANDOVER);
    }

    @Test
    void theBacklogOfAPartitionThatWasLiveIsLag() {
        backfill.resume(new History(0, 1000), 1000, 9000, 0);
        assertThat(backfill.phase()).isEqualTo(Phase.LIVE);
        assertThat(backfill.progress(0).partitions()).isZero();
    }

    @Test
    void aLogThatLosesItsTailStillEndsItsBackfill() {
        backfill.resume(new History(0, 1000), 0, -1, 0);
        backfill.onCommitted(800);
        backfill.onEnd(800);
        assertThat(backfill.phase()).isEqualTo(Phase.HANDOVER);
    }

    @Test
    void theEstimateAllowsForWhatProducersAdd() {
        backfill.resume(new History(100, 1100), 300, -1, 0);
        passEndsWith(600, 1200);
        assertThat(backfill.progress(2 * SECOND)).isEqualTo(new TopicProgress.Backfill(1, 500, 600, 100, 6000));
    }

    private Phase passEndsWith(long committed, long end) {
        backfill.onEnd(end);
        backfill.onCommitted(committed);
        return backfill.phase();
    }
}
