package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Kafka partitions with real gaps and wrong dates. The watermark has its default waits, and each epoch takes a second. */
class PartitionJumpsTest {
    private static final long LATENESS = 30_000, MINUTE = 60_000, HOUR = 60 * MINUTE;
    private static final long NOON = 108 * HOUR, PRESENT = 10_000 * HOUR;
    private static final int WAIT_SECONDS = 10, SECONDS = 60;

    private final Rig rig = new Rig(PartitionJumpsTest::declare, 2, 1);

    private final List<String> reads = new ArrayList<>();

    private static void declare(JobBuilder job) {
        Source events = job.source("events");
        StringField key = events.key("key");
        IntegerField at = events.integer("at");
        EventTime clock = events.eventTime(at, Duration.ofMillis(LATENESS));
        events.keyBy(key).inEventTime(clock, at).fold("note", job.table("notes"), (_, _, _) -> {});
    }

    @BeforeEach
    void begin() {
        rig.opened = PRESENT / 1000;
    }

    @AfterEach
    void close() {
        rig.recoverAll();
        rig.close();
    }

    /** Gives ordered records at least every third second, and now and then a single wrong date. Only it knows which is which. */
    private final class Partition {
        final String name;
        final SplittableRandom random;
        long rightTime;
        boolean wasWrong;

        Partition(int number, SplittableRandom random) {
            name = "partition" + number;
            this.random = random;
            rightTime = NOON + random.nextLong(3) * 8 * HOUR;
        }

        void run(int second) {
            if (second % 3 == 0 || random.nextBoolean())
                read(
                        name,
                        LongStream.range(0, random.nextInt(1, 4))
                                .map(_ -> next(second))
                                .toArray());
        }

        long next(int second) {
            wasWrong = !wasWrong && random.nextInt(6) == 0;
            if (!wasWrong) return nextRight();
            return switch (random.nextInt(5)) {
                // Input that begins with the present is taken to be live.
                case 0 -> Rig.time(rig.opened) - (second > WAIT_SECONDS + 3 ? 0 : HOUR);
                case 1 -> Rig.time(rig.opened) + 2 * HOUR;
                default -> rightTime + random.nextLong(HOUR, 12 * HOUR);
            };
        }

        long nextRight() {
            rightTime += random.nextInt(25) == 0 ? random.nextLong(15 * MINUTE, 45 * MINUTE) : random.nextLong(MINUTE);
            return rightTime;
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 60));
    }

    /** The model is the manual's: the slowest stream's newest right time, less the lateness, once the waits are over. */
    @ParameterizedTest
    @MethodSource("seeds")
    void theWatermarkFollowsTheRightTimesOfTheSlowestPartition(int seed) {
        var random = new SplittableRandom(seed);
        List<Partition> partitions = IntStream.rangeClosed(0, seed % 3)
                .mapToObj(number -> new Partition(number, random))
                .toList();
        if (random.nextBoolean())
            rig.holds = partitions.stream()
                    .map(each -> EpochRun.StreamHash.of(rig.catalog.sourceIndex("events"), each.name))
                    .toList();
        List<Long> due = new ArrayList<>();
        boolean awaitsInput = false;
        for (int second = 0; second < SECONDS; second++) {
            int readsBefore = reads.size();
            for (Partition partition : partitions) partition.run(second);
            long model =
                    partitions.stream().mapToLong(each -> each.rightTime).min().orElseThrow() - LATENESS;
            // No wait counts from a restart until the next record.
            awaitsInput = rig.afterStop || (awaitsInput && reads.size() == readsBefore);
            if (!awaitsInput) due.add(model);
            // A read's last step may wait for the next read, and then with a jump in that one.
            int lag = WAIT_SECONDS + 3;
            long least = due.size() <= lag ? 0 : due.get(due.size() - 1 - lag);
            assertThat(watermarkAfter(1))
                    .as("second %d, after %s", second, reads)
                    .isBetween(least, model);
            rig.afterStop = random.nextInt(20) == 0;
            if (rig.afterStop) rig.recoverAll();
        }
        rig.afterStop = false;
        rig.holds = List.of();
        for (Partition partition : partitions)
            read(partition.name, partition.nextRight(), partition.rightTime + MINUTE);
        long newest =
                partitions.stream().mapToLong(each -> each.rightTime).max().orElseThrow() + MINUTE;
        assertThat(watermarkAfter(WAIT_SECONDS + 1)).isEqualTo(newest - LATENESS);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
    }

    @Test
    void aWrongDateIsIgnoredBehindAFasterPartition() {
        for (int second = 0; second < 40; second++) {
            read("fast", NOON + 8 * HOUR);
            read("slow", second == 20 ? NOON + 6 * HOUR : NOON);
            rig.commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(NOON - LATENESS);
    }

    @Test
    void andRightAfterARealGap() {
        for (long minute : new long[] {0, 1, 60, 360, 61})
            read("only", NOON + minute * MINUTE).commit();
        assertThat(watermarkAfter(30)).isEqualTo(NOON + 61 * MINUTE - LATENESS);
    }

    @Test
    void andIfItIsThePresentInAReplay() {
        for (long at : new long[] {NOON, NOON + MINUTE, PRESENT, NOON + 2 * MINUTE})
            read("only", at).commit();
        assertThat(watermarkAfter(30)).isEqualTo(NOON + 2 * MINUTE - LATENESS);
    }

    @Test
    void stragglersDoNotRenewTheWaitAfterARealGap() {
        read("only", NOON, NOON + MINUTE).commit();
        for (long minute = 60; minute < 70; minute++) {
            read("only", NOON + minute * MINUTE).commit();
            read("only", NOON - 10 * HOUR).commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(NOON + 69 * MINUTE - LATENESS);
    }

    @Test
    void aPartitionThatEndsInAWrongDatePassesNoOtherThatHasJustHadAGap() {
        read("right", NOON, NOON + MINUTE).commit();
        read("wrong", NOON + 6 * HOUR).commit();
        read("right", NOON + HOUR).commit();
        assertThat(watermarkAfter(30)).isEqualTo(NOON + HOUR - LATENESS);
    }

    @Test
    void aSenderWithoutAClockDoesNotHoldAReplayBack() {
        for (long at = NOON; at <= NOON + 20 * MINUTE; at += MINUTE)
            read("only", 5, at - 1, at).commit();
        assertThat(watermarkAfter(0)).isEqualTo(NOON + 20 * MINUTE - LATENESS);
    }

    @Test
    void readsThatCoverHoursWithoutAGapCountAtOnce() {
        for (long from = 0; from < 3000; from += 200)
            read(
                            "only",
                            LongStream.range(from, from + 200)
                                    .map(i -> NOON + i * MINUTE)
                                    .toArray())
                    .commit();
        assertThat(watermarkAfter(0)).isEqualTo(NOON + 2999 * MINUTE - LATENESS);
    }

    /** The right record is just like a straggler after a real gap. */
    @Test
    void expectedToFailAPartitionReturnsFromWrongDatesThatAreMostOfItsLastRead() {
        read("only", NOON, NOON + MINUTE).commit();
        read("only", NOON + 6 * HOUR, NOON + 6 * HOUR, NOON + 2 * MINUTE).commit();
        long watermark = watermarkAfter(30);
        assertThatThrownBy(() -> assertThat(watermark).isLessThan(NOON + HOUR)).isInstanceOf(AssertionError.class);
    }

    private Rig read(String partition, long... times) {
        List<byte[]> records = LongStream.of(times)
                .mapToObj(at -> KafkaEntry.EVENT.of(Packing.pack("a", at)))
                .toList();
        reads.add(rig.opened - PRESENT / 1000 + " s, " + partition + ": " + Arrays.toString(times));
        return rig.sendBatch("events", partition, BatchKind.KAFKA_RECORDS, Packing.batch(records));
    }

    private long watermarkAfter(int seconds) {
        for (int epoch = 0; epoch < seconds; epoch++) rig.commit();
        return (long) rig.read("events_time", "now").getFirst();
    }
}
