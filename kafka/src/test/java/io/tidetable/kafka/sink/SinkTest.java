package io.tidetable.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class SinkTest {
    private static final SinkProgress START = SinkProgress.at(OutputCursor.fromEpoch(7), 0);

    @Test
    void aGapOfUnknownSizeIsReportedByEveryLaterWriter() {
        var gap = new OutputPage.Missed(7, 9, OptionalLong.empty());
        SinkProgress after = START.after(new OutputPage(List.of(), Optional.of(gap), START.cursor(), 0, false));
        var meters = new SimpleMeterRegistry();
        try (var backlog = new SinkBacklog("out", meters)) {
            backlog.moved(SinkProgress.parse(after.toOffset()).orElseThrow());
            assertThat(backlog.note()).get().asString().startsWith("an unknown number of records were dropped");
            assertThat(meters.get("tidetable.kafka.sink.missed.records").gauge().value())
                    .isNaN();
        }
    }

    @Test
    void anOffsetThatKafkasToolsHaveSetIsNoCursorAndThatOfAnEarlierReleaseIs() {
        assertThat(SinkProgress.parse(new OffsetAndMetadata(0))).isEmpty();
        assertThat(SinkProgress.parse(new OffsetAndMetadata(6, START.cursor() + " 0")))
                .hasValue(START);
    }

    @Test
    void pagesGrowAgainThoughEvenOneRecordTakesSeconds() {
        var size = new PageSize();
        size.onFailed();
        for (int page = 0; page < 10; page++) size.onWritten(size.records(), true, Duration.ofSeconds(5));
        assertThat(size.records()).isEqualTo(1024);
    }

    @Test
    void pagesComeToFitBrokersOfAnySpeed() {
        for (int perSecond : List.of(1, 200, 1_000_000)) {
            var size = new PageSize();
            int failures = 0;
            for (int page = 0; page < 50; page++) {
                Duration took = Duration.ofSeconds(size.records()).dividedBy(perSecond);
                if (took.toSeconds() < 60) size.onWritten(size.records(), true, took);
                else {
                    size.onFailed();
                    failures++;
                }
            }
            assertThat(failures).isLessThanOrEqualTo(1);
            assertThat(size.records()).isGreaterThanOrEqualTo(Math.min(perSecond, OutputPage.MOST_RECORDS));
        }
    }
}
