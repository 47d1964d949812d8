package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** For how long the clock waits for a silent stream, if the job does not say. An epoch takes a second. */
class SilentStreamsTest {
    private static final long SLOW = 100, FAST = 900;

    private final Rig rig = new Rig(SilentStreamsTest::job, 2, 1);

    private static void job(JobBuilder job) {
        Source events = job.source("events");
        StringField key = events.key("key");
        IntegerField at = events.integer("at");
        EventTime clock = events.eventTime(at, Duration.ZERO);
        events.filter(event -> !event.get(key).equals("heartbeat"))
                .keyBy(key)
                .inEventTime(clock, at)
                .fold("note", job.table("notes"), (_, _, _) -> {});
    }

    @BeforeEach
    void begin() {
        rig.opened = 1000;
    }

    @AfterEach
    void close() {
        rig.recoverAll();
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
        rig.close();
    }

    @Test
    void itWaitsAMinuteForASendersStream() {
        sendBoth("slow");
        assertThat(eventTimeAfter(59)).isEqualTo(SLOW);
        assertThat(eventTimeAfter(2)).isEqualTo(FAST);
    }

    @Test
    void itWaitsTenSecondsForAKafkaPartitionThatHasBeenReadToItsEnd() {
        byte[] entry = KafkaEntry.EVENT.of(Packing.pack("a", SLOW));
        rig.sendBatch("events", "partition", BatchKind.KAFKA_RECORDS, Packing.batch(List.of(entry)));
        send("fast", FAST);
        rig.commit();
        assertThat(eventTimeAfter(11)).isEqualTo(FAST);
    }

    @Test
    void itDoesNotWaitForAStreamThatHasFinishedUnlessThatGoesOn() {
        sendBoth("slow");
        assertThat(eventTimeAfter(11)).isEqualTo(SLOW);
        rig.finished = List.of(EpochRun.StreamHash.of(rig.catalog.sourceIndex("events"), "slow"));
        assertThat(eventTimeAfter(1)).isEqualTo(FAST);

        rig.finished = List.of();
        send("slow", FAST + 1);
        send("fast", 2 * FAST);
        assertThat(eventTimeAfter(30)).isEqualTo(FAST + 1);
    }

    @Test
    void afterAStopThatBatchTimeDoesNotShowNoSilenceCountsUntilAnEventComes() {
        sendBoth("slow");
        eventTimeAfter(11);
        rig.afterStop = true;
        rig.commit();
        rig.afterStop = false;
        assertThat(eventTimeAfter(100)).isEqualTo(SLOW);

        send("fast", FAST);
        assertThat(eventTimeAfter(60)).isEqualTo(FAST);
    }

    @Test
    void moreStreamsThanItsRowHoldsAreAllWaitedFor() {
        int streams = 50_000;
        for (int round = 1; round <= 2; round++) {
            // In the second round, the stream that was the fastest is silent.
            for (int i = 0; i <= streams - round; i++) send("s" + i, round * 100_000L + i);
            rig.commit();
        }
        assertThat(eventTimeAfter(50)).isBetween(100_000L, 100_000L + streams - 1);
        assertThat(eventTimeAfter(15)).isEqualTo(200_000L + streams - 2);
    }

    private void sendBoth(String slow) {
        send(slow, SLOW);
        send("fast", FAST);
        rig.commit();
    }

    private void send(String stream, long time) {
        rig.sendBatch("events", stream, Packing.batch(List.of(Packing.pack(time < 100_000 ? "a" : "heartbeat", time))));
    }

    private long eventTimeAfter(int seconds) {
        for (int epoch = 0; epoch < seconds; epoch++) rig.commit();
        return (long) rig.read("events_time", "now").getFirst();
    }
}
