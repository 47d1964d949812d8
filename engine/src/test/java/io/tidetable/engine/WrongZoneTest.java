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
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some events are dated two hours too new. The watermark has its default waits, and each epoch takes a second. */
class WrongZoneTest {
    private static final long LATENESS = 30_000, MINUTE = 60_000, HOUR = 60 * MINUTE, ZONE = 2 * HOUR;
    private static final long NOON = 12 * HOUR, PRESENT = 100 * HOUR;

    private Rig rig = new Rig(WrongZoneTest::declare, 2, 1);

    private static EventTime declare(JobBuilder job) {
        Source events = job.source("events");
        StringField key = events.key("key");
        IntegerField at = events.integer("at");
        EventTime clock = events.eventTime(at, Duration.ofMillis(LATENESS));
        events.keyBy(key).inEventTime(clock, at).fold("note", job.table("notes"), (_, _, _) -> {});
        return clock;
    }

    @BeforeEach
    void begin() {
        rig.opened = PRESENT / 1000;
    }

    @AfterEach
    void close() {
        rig.recoverAll();
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
        rig.close();
    }

    @Test
    void aSilentStreamIsNotPassedOnTheWordOfOneEvent() {
        post("right", NOON - MINUTE, NOON);
        watermarkAfter(70);
        post("wrong", NOON + ZONE);
        assertThat(watermarkAfter(200)).isEqualTo(NOON - LATENESS);
        post("right", NOON + MINUTE);
        assertThat(watermarkAfter(200)).isEqualTo(NOON + MINUTE - LATENESS);
    }

    @Test
    void norIfTheWrongDateCameFirst() {
        post("wrong", NOON + ZONE);
        post("right", NOON);
        assertThat(watermarkAfter(200)).isEqualTo(NOON - LATENESS);
    }

    @Test
    void norIfItLiesInTheFutureOfAReplay() {
        post("right", NOON);
        post("wrong", NOON + 1);
        post("wrong", PRESENT + ZONE);
        assertThat(watermarkAfter(200)).isEqualTo(NOON + 1 - LATENESS);
    }

    @Test
    void norIfItsStreamWasTheFirstToGiveAnEvent() {
        post("wrong", NOON);
        aSilentStreamIsLeftBehind();
    }

    @Test
    void norIfEachOfItsBatchesEndsInAWrongDateUntilTheRightOnesPassThatStream() {
        post("right", NOON);
        for (long at = NOON; at <= NOON + 10_000; at += 5000) post("gateway", at, at + 1, at + 2, at + ZONE);
        assertThat(watermarkAfter(200)).isEqualTo(NOON + 10_002 - LATENESS);
        post("gateway", NOON + MINUTE, NOON + MINUTE + ZONE);
        assertThat(watermarkAfter(11)).isGreaterThan(NOON);
    }

    @Test
    void aGapAtTheEndHoldsNothingBackIfTheEventsBeforeItHavePassedTheSilentStream() {
        post("first", NOON);
        post(
                "file",
                LongStream.rangeClosed(0, 600)
                        .map(i -> NOON + i * MINUTE + i / 600 * HOUR)
                        .toArray());
        assertThat(watermarkAfter(70)).isEqualTo(NOON + 11 * HOUR - LATENESS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void norDoesASparseKafkaPartition(int recordsInARead) {
        post("first", NOON);
        for (long from = 0; from < 6; from += recordsInARead)
            read(LongStream.range(from, from + recordsInARead)
                    .map(i -> NOON + i * 20 * MINUTE)
                    .toArray());
        assertThat(watermarkAfter(70)).isEqualTo(NOON + 100 * MINUTE - LATENESS);
    }

    @Test
    void aStreamThatComesBackFromItsJumpCountsAgain() {
        aSilentStreamIsLeftBehind();
        post("wrong", NOON + 10 * MINUTE);
        assertThat(watermarkAfter(200)).isEqualTo(NOON + 10 * MINUTE - LATENESS);
    }

    @Test
    void aJumpIsRealOnceItsStreamGoesOn() {
        aSilentStreamIsLeftBehind();
        post("wrong", NOON + 2 * ZONE);
        assertThat(watermarkAfter(11)).isEqualTo(NOON + 2 * ZONE - LATENESS);
    }

    @Test
    void orOnceAnotherStreamGetsThere() {
        aSilentStreamIsLeftBehind();
        post("third", NOON + ZONE);
        assertThat(watermarkAfter(11)).isEqualTo(NOON + ZONE - LATENESS);
    }

    @Test
    void orOnceTheSilentStreamHasFinished() {
        aSilentStreamIsLeftBehind();
        rig.finished = List.of(EpochRun.StreamHash.of(rig.catalog.sourceIndex("events"), "right"));
        assertThat(watermarkAfter(2)).isEqualTo(NOON + ZONE - LATENESS);
    }

    @Test
    void aJobThatWaitsForNoStreamFollowsAJumpAtOnce() {
        rig.close();
        rig = new Rig(job -> declare(job).waitForStreams(Duration.ZERO), 2, 1);
        begin();
        post("silent", NOON);
        post("last", NOON + ZONE);
        assertThat(watermarkAfter(0)).isEqualTo(NOON + ZONE - LATENESS);
    }

    @Test
    void aJumpToThePresentIsReal() {
        post("replay", NOON);
        post("live", PRESENT);
        assertThat(watermarkAfter(61)).isEqualTo(PRESENT - LATENESS);
    }

    @Test
    void aKafkaPartitionMayComeBackFromARecordThatWasReadAloneOrLast() {
        read(NOON);
        watermarkAfter(20);
        read(NOON + ZONE);
        read(NOON + ZONE + 1);
        watermarkAfter(5);
        read(NOON + 1, NOON + 2, NOON + ZONE + 3);
        watermarkAfter(5);
        read(NOON + 4);
        assertThat(watermarkAfter(30)).isEqualTo(NOON + 4 - LATENESS);
    }

    @Test
    void soMayALiveOneWhoseRecordsTakeTwoMinutesToArrive() {
        for (int second = 0; second < 40; second++)
            read(PRESENT - 2 * MINUTE + 1000L * second + (second % 4 == 2 ? ZONE : 0));
        assertThat(watermarkAfter(30)).isEqualTo(PRESENT - 2 * MINUTE + 39_000 - LATENESS);
    }

    @Test
    void aPartitionThatStaysThereIsFollowedAfterTenSeconds() {
        read(NOON);
        read(NOON + ZONE);
        assertThat(watermarkAfter(12)).isEqualTo(NOON + ZONE - LATENESS);
        for (int second = 0; second < 15; second++) read(PRESENT + ZONE + 1000L * second);
        assertThat(watermarkAfter(0)).isGreaterThan(PRESENT - LATENESS);
    }

    @Test
    void aReplayWhoseReadsCoverHoursIgnoresOneProducerInThree() {
        for (long from = 0; from < 1000; from += 200) {
            read(LongStream.range(from, from + 200)
                    .map(i -> NOON + i * MINUTE + (i % 3 == 1 ? ZONE : 0))
                    .toArray());
            watermarkAfter(5);
        }
        assertThat(watermarkAfter(30)).isEqualTo(NOON + 999 * MINUTE - LATENESS);
    }

    /** Part of the definition of lateness. The events are just those of a stream that has ended, and of another that begins two hours later. */
    @Test
    void aSilentStreamIsPassedByOneThatStaysAhead() {
        aSilentStreamIsLeftBehind();
        post("wrong", NOON + ZONE + MINUTE);
        assertThat(watermarkAfter(11)).isEqualTo(NOON + ZONE + MINUTE - LATENESS);
    }

    private void aSilentStreamIsLeftBehind() {
        post("right", NOON);
        post("wrong", NOON + ZONE);
        assertThat(watermarkAfter(70)).isEqualTo(NOON - LATENESS);
    }

    private void post(String stream, long... times) {
        rig.sendBatch(
                        "events",
                        stream,
                        Packing.batch(LongStream.of(times)
                                .mapToObj(at -> Packing.pack("a", at))
                                .toList()))
                .commit();
    }

    private void read(long... times) {
        List<byte[]> records = LongStream.of(times)
                .mapToObj(at -> KafkaEntry.EVENT.of(Packing.pack("a", at)))
                .toList();
        rig.sendBatch("events", "partition", BatchKind.KAFKA_RECORDS, Packing.batch(records))
                .commit();
    }

    private long watermarkAfter(int seconds) {
        for (int epoch = 0; epoch < seconds; epoch++) rig.commit();
        return (long) rig.read("events_time", "now").getFirst();
    }
}
