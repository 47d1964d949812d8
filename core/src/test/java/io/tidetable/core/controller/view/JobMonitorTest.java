package io.tidetable.core.controller.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.JobActivity;
import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.core.spi.meter.ReadTimes.Bucket;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.TopicProgress;
import io.tidetable.wire.view.TopicProgress.Backfill;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobMonitorTest {
    private static final long SECOND = 1_000_000_000;

    private final JobMonitor monitor = new JobMonitor(0);

    @Test
    void aStageFailsOnceAllOfItsLatestRecordsHaveAndUntilOneSucceeds() {
        report(1, 1_000_000, 0, 0);
        report(1, 9, 9, 1);
        assertThat(isFailing(1, 10)).isFalse();
        report(1, 1, 1, 10);
        assertThat(isFailing(1, 10)).isTrue();
        report(1, 2, 1, 11);
        assertThat(isFailing(1, 11)).isFalse();
    }

    @Test
    void oneBadKeyOnOneNodeIsNoFailingStage() {
        for (int second = 0; second < 10; second++) {
            report(1, 100, 0, second);
            report(1, 100, 100, second);
            assertThat(isFailing(1, second + 1)).isFalse();
        }
    }

    @Test
    void aDeployOrAMinuteWithoutFailuresEndsTheFault() {
        report(1, 50, 50, 0);
        assertThat(isFailing(1, 5)).isTrue();
        assertThat(isFailing(1, 61)).isFalse();
        assertThat(isFailing(2, 5)).isFalse();
        report(2, 1, 1, 5);
        report(1, 50, 50, 5);
        assertThat(isFailing(2, 10)).isFalse();
    }

    @Test
    void readTimesCoverAllNodesAndOnlyTheLastSeconds() {
        monitor.heard(new JobActivity(List.of(), List.of(new Bucket(250, 97)), List.of()), 0);
        monitor.heard(new JobActivity(List.of(), List.of(new Bucket(250, 1), new Bucket(5000, 2)), List.of()), 0);
        assertThat(view(1, 2).reads()).isEqualTo(new JobView.Reads(50, 250, 5000));
        monitor.heard(JobActivity.NONE, 6 * SECOND);
        monitor.heard(JobActivity.NONE, 12 * SECOND);
        assertThat(view(1, 12).reads()).isEqualTo(new JobView.Reads(0, 0, 0));
    }

    @Test
    void theSharesOfATopicAddUp() {
        Stream<JobActivity> shares = Stream.of(
                        new TopicProgress("s", "t", 300, 0, Backfill.of(2, 700, 300, 100)),
                        new TopicProgress("s", "t", 4, 30, Backfill.of(0, 500, 0, 0)))
                .map(share -> new JobActivity(List.of(), List.of(), List.of(share)));
        assertThat(monitor.view(shares, 2, 1, SECOND, 0).topics())
                .containsExactly(new TopicProgress("s", "t", 304, 30, new Backfill(2, 1200, 300, 100, 3000)));
    }

    @Test
    void aTopicIsNotLiveUntilEveryNodeHasReportedItsShare() {
        var done = new JobActivity(List.of(), List.of(), List.of(new TopicProgress("s", "t", 0, 0, Backfill.NONE)));
        assertThat(monitor.view(Stream.of(done), 2, 1, SECOND, 0).topics())
                .singleElement()
                .matches(topic -> !topic.isLive());
        assertThat(monitor.view(Stream.of(done, done), 2, 1, SECOND, 0).topics())
                .singleElement()
                .matches(TopicProgress::isLive);
    }

    private void report(int version, long records, long deadLetters, int second) {
        monitor.heard(
                new JobActivity(
                        List.of(new StageWork(version, "count", records, 0, deadLetters)), List.of(), List.of()),
                second * SECOND);
    }

    private JobView view(int version, int second) {
        return monitor.view(Stream.of(), 0, version, SECOND / 2, second * SECOND);
    }

    private boolean isFailing(int version, int second) {
        return view(version, second).stages().getFirst().failing();
    }
}
