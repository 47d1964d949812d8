package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The interval counts as silence of a source and its streams, and time in which the cluster stood still does not. */
class GapsBetweenEpochsTest {
    private static final long SLOW = 100, FAST = 900;

    private Duration idle = Duration.ofHours(1);
    private Duration patience = Duration.ZERO;
    private final Rig rig = new Rig(this::job, 2, 1);

    private void job(JobBuilder job) {
        Source events = job.source("events");
        StringField key = events.key("key");
        IntegerField at = events.integer("at");
        EventTime clock =
                events.eventTime(at, Duration.ZERO).waitForStreams(patience).advanceWhenIdle(idle);
        events.keyBy(key).inEventTime(clock, at).fold("note", job.table("notes"), (_, _, _) -> {});
    }

    @BeforeEach
    void begin() {
        rig.opened = 1000;
    }

    @AfterEach
    void close() {
        rig.recoverAll();
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 11, 60})
    void anIdleSourceAdvancesAtAnyInterval(int interval) {
        idle = Duration.ofSeconds(5L * interval);
        start(interval);

        assertThat(after(4, interval)).isEqualTo(FAST);
        assertThat(after(1, interval)).isEqualTo(FAST + idle.toMillis());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 15, 60})
    void theWaitForASilentStreamIsInSecondsAndNotInEpochs(int interval) {
        patience = Duration.ofSeconds(4L * interval);
        start(interval);
        send("slow", SLOW);

        assertThat(after(3, interval)).isLessThanOrEqualTo(SLOW);
        assertThat(after(2, interval)).isEqualTo(FAST);
    }

    @Test
    void aStreamWithEventsInEveryEpochIsWaitedForAlthoughTheIntervalIsLongerThanTheWait() {
        patience = Duration.ofSeconds(5);
        rig.intervalMillis = 15_000;
        rig.deploy(this::job);
        long watermark = 0;
        for (int epoch = 0; epoch < 4; epoch++) {
            send("slow", SLOW + epoch);
            send("fast", FAST + epoch);
            watermark = after(1, 15);
        }

        assertThat(watermark).isEqualTo(SLOW + 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 9, 14})
    void afterAnOutageTheWaitStartsAnew(int seconds) {
        idle = Duration.ofSeconds(5);
        start(0);
        after(3, 1);
        after(1, seconds);

        assertThat(after(4, 1)).isEqualTo(FAST);
        assertThat(after(1, 1)).isGreaterThan(FAST);
    }

    @Test
    void slowEpochsPutTheAdvanceOffButDoNotPreventIt() {
        idle = Duration.ofSeconds(5);
        start(0);

        assertThat(after(4, 3)).isEqualTo(FAST);
        assertThat(after(1, 3)).isGreaterThan(FAST);
    }

    private void start(int intervalSeconds) {
        rig.intervalMillis = 1000L * intervalSeconds;
        rig.deploy(this::job);
        send("fast", FAST);
        rig.commit();
    }

    private void send(String stream, long time) {
        rig.sendBatch("events", stream, Packing.batch(List.of(Packing.pack("a", time))));
    }

    /** The watermark after so many epochs, which lie that far apart. */
    private long after(int epochs, int secondsApart) {
        for (int i = 0; i < epochs; i++) {
            rig.opened += secondsApart - 1;
            rig.commit();
        }
        return (long) rig.read("events_time", "now").getFirst();
    }
}
