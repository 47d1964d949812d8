package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Events that are sent again from their dead letters are one more stream to the clock. */
class ResentEventClockTest {
    private static final int PATIENCE_SECONDS = 3;

    private static Job counting(boolean mended) {
        return job -> {
            var events = job.source("events");
            var key = events.key("key");
            var at = events.integer("at");
            var clock =
                    events.eventTime(at, Duration.ofMillis(50)).waitForStreams(Duration.ofSeconds(PATIENCE_SECONDS));
            var counts = job.table("counts");
            var seen = counts.integer("seen");
            events.filter(event -> {
                        if (!mended) throw new IllegalStateException();
                        return true;
                    })
                    .keyBy(key)
                    .inEventTime(clock, at)
                    .fold("count", counts, (_, row, _) -> row.add(seen, 1));
        };
    }

    @Test
    void theyHoldItNoLongerThanAnySilentStream() {
        try (Rig rig = new Rig(counting(false), 2, 1)) {
            rig.opened = 100;
            rig.send("events", Packing.pack("old", 100L)).commit();
            rig.deploy(counting(true));
            long at = 1000;
            for (int second = 0; second <= PATIENCE_SECONDS; second++)
                rig.sendBatch("events", "live", Packing.batch(List.of(Packing.pack("live", at += 1000))))
                        .commit();

            DeadLetterTest.resend(rig);
            for (int second = 0; second < PATIENCE_SECONDS; second++) {
                rig.sendBatch("events", "live", Packing.batch(List.of(Packing.pack("live", at += 1000))))
                        .commit();
            }
            assertThat(rig.read("events_time", "now").getFirst()).isEqualTo(at - 50);
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                    .singleElement()
                    .satisfies(letter -> assertThat(letter.get(1)).isEqualTo("count_wait"));
        }
    }
}
