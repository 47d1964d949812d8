package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What was read of a stream with a backlog ends with times that are far newer than the rest. */
class LastLeapTest {
    private static final long LATENESS = 50, LEAP = 50_000;

    private final Rig rig = new Rig(LastLeapTest::job, 2, 1);

    private static void job(JobBuilder job) {
        Source events = job.source("events");
        StringField key = events.key("key");
        IntegerField at = events.integer("at");
        EventTime clock = events.eventTime(at, Duration.ofMillis(LATENESS)).waitForStreams(Duration.ZERO);
        events.keyBy(key).inEventTime(clock, at).fold("note", job.table("notes"), (_, _, _) -> {});
    }

    @BeforeEach
    void leap() {
        rig.opened = 100;
        rig.holds = List.of(EpochRun.StreamHash.of(rig.catalog.sourceIndex("events"), "stream"));
        send(100, 150, 200, 250, LEAP - 1, LEAP);
        rig.commit();
        rig.recoverAll();
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void theEventsAfterAWrongDateAreNotLate() {
        send(300);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
        rig.holds = List.of();
        for (int epoch = 0; epoch < 15; epoch++) rig.commit();
        assertThat(eventTime()).isEqualTo(300 - LATENESS);
    }

    @Test
    void theNextEventsShowThatAGapWasReal() {
        send(LEAP - LATENESS);
        assertThat(eventTime()).isEqualTo(LEAP - LATENESS);
    }

    @Test
    void soDoesTheEndOfTheBacklog() {
        rig.holds = List.of();
        rig.commit();
        assertThat(eventTime()).isEqualTo(LEAP - LATENESS);
    }

    @Test
    void aProducerThatIsLeftOpenHoldsItForTenSeconds() {
        for (int epoch = 0; epoch < 10; epoch++) rig.commit();
        assertThat(eventTime()).isEqualTo(LEAP - LATENESS);
    }

    private void send(long... times) {
        rig.send(
                        "events",
                        LongStream.of(times)
                                .mapToObj(at -> Packing.pack("a", at))
                                .toArray(byte[][]::new))
                .commit();
    }

    private long eventTime() {
        return (long) rig.read("events_time", "now").getFirst();
    }
}
