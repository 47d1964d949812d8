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
import io.tidetable.wire.Packed;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
            rig.holds = partitions.stream().map(each -> hashOf(each.name)).toList();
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
        assertThat(watermarkAfter(WAIT_SECONDS + 1)).as("after %s", reads).isEqualTo(newest - LATENESS);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
    }

    /** How the times of a topic's records go on from one second to the next. All partitions share them, give or take the lateness. */
    private enum Pace {
        LIVE(1000),
        REPLAY(MINUTE),
        /** Every record of a sparse partition is a jump. */
        FAST_REPLAY(5 * MINUTE);

        final long stepMillis;

        Pace(long stepMillis) {
            this.stepMillis = stepMillis;
        }
    }

    /**
     * After a gap, up to eight partitions get rightly dated records, from one a second to one in half a minute each. In half of the seeds
     * a few records of the dense partitions come from a device whose clock is off.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void theWatermarkKeepsUpWithRightTimesAndNeverPassesThem(int seed) {
        var random = new SplittableRandom(seed);
        Pace pace = Pace.values()[seed % 3];
        int partitions = random.nextInt(1, 9);
        int[] periods = random.ints(partitions, 0, 4)
                .map(kind -> kind == 0 ? 1 : random.nextInt(2, 30))
                .toArray();
        int[] phases = random.ints(partitions, 0, 30).toArray();
        boolean withDevice = random.nextBoolean();
        boolean inTransactions = random.nextInt(4) == 0;
        long deviceError = random.nextLong(20 * MINUTE, 3 * HOUR) * (random.nextInt(3) == 0 ? 1 : -1);
        long now = pace == Pace.LIVE ? PRESENT : NOON;
        for (int number = 0; number < partitions; number++) read("partition" + number, now - 2 * HOUR);
        watermarkAfter(WAIT_SECONDS + 2);
        List<Long> due = new ArrayList<>();
        long newest = 0;
        for (int second = 0; second < 2 * SECONDS; second++) {
            now = pace == Pace.LIVE ? Rig.time(rig.opened) : now + pace.stepMillis;
            if (pace != Pace.LIVE && random.nextInt(50) == 0) now += random.nextLong(15 * MINUTE, HOUR);
            rig.holds = new ArrayList<>();
            for (int number = 0; number < partitions; number++) {
                int beat = second + phases[number];
                // An open transaction is a backlog. One of the partitions has one before each of its records.
                if (inTransactions && number == 0 && (beat + 1) % periods[number] == 0)
                    rig.holds.add(hashOf("partition" + number));
                if (beat % periods[number] > 0) continue;
                boolean wrong = withDevice && periods[number] == 1 && beat % 6 == 0;
                long at = wrong ? now + deviceError : now - random.nextLong(LATENESS);
                read("partition" + number, at);
                if (!wrong) newest = Math.max(newest, at);
            }
            due.add(newest);
            int lag = withDevice ? 9 * WAIT_SECONDS : 6 * WAIT_SECONDS;
            long least = second < lag ? 0 : due.get(second - lag) - 2 * LATENESS;
            long watermark = watermarkAfter(1);
            long next = pace == Pace.LIVE ? Rig.time(rig.opened) : now + pace.stepMillis;
            assertThat(watermark).as("second %d, after %s", second, reads).isBetween(least, next - LATENESS);
            if (random.nextInt(40) == 0) rig.recoverAll();
        }
    }

    /** How a gateway orders a batch that it has collected from many devices. */
    private enum Order {
        OLDEST_FIRST,
        NEWEST_FIRST,
        SHUFFLED;

        long[] of(LongStream times, SplittableRandom random) {
            List<Long> batch = new ArrayList<>(times.sorted().boxed().toList());
            if (this == NEWEST_FIRST) Collections.reverse(batch);
            if (this == SHUFFLED) Collections.shuffle(batch, random);
            return batch.stream().mapToLong(Long::longValue).toArray();
        }
    }

    /**
     * Each read is a batch of right records, stragglers and dates that lie ahead. Wrong dates may be most of every other batch, but are
     * never most of a wait. Only the seeds without dates ahead have a real gap, in which the stragglers then lie.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void aMinorityOfWrongDatesNeitherMovesNorHoldsTheWatermarkInWhateverOrderItComes(int seed) {
        var random = new SplittableRandom(seed);
        Order order = Order.values()[seed % 3];
        long now = random.nextBoolean() ? NOON : PRESENT - 12 * HOUR;
        long step = random.nextBoolean() ? 1000 : MINUTE;
        long slowBy = random.nextBoolean() ? 2 * MINUTE : HOUR;
        int stragglers = random.nextInt(3);
        long[] errors = random.longs(random.nextInt(5), HOUR, 9 * HOUR).toArray();
        boolean stampsPresent = random.nextBoolean();
        read("only", now - MINUTE, now).commit();
        watermarkAfter(WAIT_SECONDS + 2);
        if (errors.length == 0) now += 2 * HOUR;
        List<Long> due = new ArrayList<>();
        for (int second = 0; second < 2 * SECONDS; second++) {
            long at = now += step;
            int ahead = errors.length == 0 ? 0 : second % 2 == 0 ? 8 + stragglers : seed % 2 * errors.length;
            LongStream wrong = IntStream.range(0, ahead)
                    .mapToLong(i -> stampsPresent ? Rig.time(rig.opened) : at + errors[i % errors.length]);
            LongStream others = LongStream.concat(
                    LongStream.range(0, stragglers).map(i -> at - slowBy - i),
                    LongStream.range(0, second % 2 == 0 ? 6 : 6 + ahead + 2 * stragglers)
                            .map(i -> at - i));
            read("only", order.of(LongStream.concat(wrong, others), random));
            due.add(at);
            int lag = (errors.length == 0 ? 9 : 2) * WAIT_SECONDS;
            long least = second < lag ? 0 : due.get(second - lag) - LATENESS;
            assertThat(watermarkAfter(1))
                    .as("second %d, after %s", second, reads)
                    .isBetween(least, at - LATENESS);
            if (random.nextInt(40) == 0) rig.recoverAll();
        }
    }

    @Test
    void rightRecordsThatFollowWrongDatesInAReadVoteAgainstThem() {
        read("only", NOON, NOON + MINUTE).commit();
        long right = NOON + MINUTE, wrong = NOON + 2 * HOUR;
        for (int second = 0; second < SECONDS; second += 2) {
            read("only", wrong, wrong, wrong, wrong, right, right, right).commit();
            read("only", right, right, right).commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(right - LATENESS);
    }

    @ParameterizedTest
    @CsvSource({"1, 9", "2, 1"})
    void stragglersAtTheStartOfEachReadDoNotHideAReturn(int stragglers, int rightRecords) {
        read("only", NOON, NOON + MINUTE).commit();
        read("only", NOON + 2 * HOUR).commit();
        long[] batch = LongStream.range(-stragglers, rightRecords)
                .map(i -> i < 0 ? NOON - MINUTE : NOON + MINUTE)
                .toArray();
        for (int second = 0; second < SECONDS; second++) read("only", batch).commit();
        assertThat(watermarkAfter(0)).isEqualTo(NOON + MINUTE - LATENESS);
    }

    @Test
    void norDoSeveralWrongDatesAtItsEnd() {
        read("only", NOON, NOON + MINUTE).commit();
        long[] batch = LongStream.of(-1, 0, 0, 0, 0, 0, 1, 2, 3)
                .map(hours -> NOON + MINUTE + hours * HOUR)
                .toArray();
        for (int second = 0; second < SECONDS; second++) read("only", batch).commit();
        assertThat(watermarkAfter(0)).isEqualTo(NOON + MINUTE - LATENESS);
    }

    @ParameterizedTest
    @CsvSource({"8, false", "8, true", "100, false"})
    void sparsePartitionsThatTakeTurnsDoNotFreezeTheWatermarkAfterAGap(int partitions, boolean inTransactions) {
        for (int number = 0; number < partitions; number++) read("partition" + number, PRESENT - 20 * MINUTE);
        watermarkAfter(WAIT_SECONDS + 2);
        for (int turn = 0; turn < 20; turn++) {
            String partition = "partition" + turn % partitions;
            if (inTransactions) rig.holds = List.of(hashOf(partition));
            rig.commit();
            rig.holds = List.of();
            read(partition, Rig.time(rig.opened)).commit();
        }
        assertThat(watermarkAfter(0)).isGreaterThan(PRESENT);
    }

    @Test
    void aPartitionThatStartsWithAWrongDateIsWaitedFor() {
        for (int second = 0; second < 30; second++) {
            read("fast", NOON + 8 * HOUR + second * MINUTE);
            if (second == 8) read("slow", NOON + 6 * HOUR);
            if (second > 14) read("slow", NOON);
            rig.commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(NOON - LATENESS);
    }

    @Test
    void alsoIfItHasHadABacklogForLong() {
        rig.holds = List.of(hashOf("slow"));
        for (int second = 0; second < 40; second++) {
            read("fast", NOON + 8 * HOUR + second * MINUTE);
            if (second == 20) read("slow", NOON + 6 * HOUR);
            if (second > 25) read("slow", NOON);
            rig.commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(NOON - LATENESS);
    }

    @Test
    void aSlowClockWithinAGapDoesNotHoldTheWatermark() {
        assertThat(watermarkWithSlowClockInEvery(6)).isGreaterThan(PRESENT);
    }

    /** The same records could be a right feed that is an hour behind, and a sender that stamps them with the present. */
    @Test
    void expectedToFailNorDoesOneThatGivesHalfOfThePartitionsRecords() {
        long watermark = watermarkWithSlowClockInEvery(2);
        assertThatThrownBy(() -> assertThat(watermark).isGreaterThan(PRESENT)).isInstanceOf(AssertionError.class);
    }

    /** The same records could be a right feed that is an hour behind, with bursts of wrong dates. */
    @Test
    void expectedToFailNorDoesARareOneIfTheRightRecordsComeInBatchesOverAWaitApart() {
        read("only", PRESENT - 2 * HOUR);
        watermarkAfter(WAIT_SECONDS + 2);
        for (int second = 0; second < 2 * SECONDS; second++) {
            long now = Rig.time(rig.opened);
            if (second % 5 == 0) read("only", now - HOUR);
            if (second % 20 == 1) read("only", LongStream.range(now - 100, now).toArray());
            rig.commit();
        }
        long watermark = watermarkAfter(0);
        assertThatThrownBy(() -> assertThat(watermark).isGreaterThan(PRESENT)).isInstanceOf(AssertionError.class);
    }

    private long watermarkWithSlowClockInEvery(int records) {
        read("only", PRESENT - 2 * HOUR);
        watermarkAfter(WAIT_SECONDS + 2);
        for (int second = 1; second <= SECONDS; second++)
            read("only", Rig.time(rig.opened) - (second % records == 0 ? HOUR : 0))
                    .commit();
        return watermarkAfter(0);
    }

    @Test
    void aReplayInFewLargeReadsOutweighsASenderThatStampsThePresent() {
        long at = NOON;
        for (int second = 0; second < SECONDS; second++) {
            if (second % 4 == 0) at += MINUTE;
            if (second % 4 == 0) read("only", LongStream.range(at - 20, at).toArray());
            else if (second > WAIT_SECONDS + 3) read("only", Rig.time(rig.opened));
            rig.commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(at - 1 - LATENESS);
    }

    @Test
    void burstsOfWrongDatesAreIgnoredIfThePartitionReturnsFromEach() {
        for (int second = 0; second < 2 * SECONDS; second++) {
            boolean burst = second > WAIT_SECONDS + 3 && second % 25 < 8;
            if (burst)
                read(
                        "only",
                        LongStream.range(0, 50).map(i -> NOON + 6 * HOUR + i).toArray());
            else read("only", NOON + second * MINUTE);
            rig.commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(NOON + (2 * SECONDS - 1) * MINUTE - LATENESS);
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

    /** Part of the definition of lateness. Without timestamps, the right record is just like a straggler after a real gap. */
    @Test
    void datesThatAreMostOfAPartitionsLastReadAreItsTime() {
        read("only", NOON, NOON + MINUTE).commit();
        read("only", NOON + 6 * HOUR, NOON + 6 * HOUR, NOON + 2 * MINUTE).commit();
        assertThat(watermarkAfter(30)).isEqualTo(NOON + 6 * HOUR - LATENESS);
    }

    @Test
    void unlessTheyLieAfterTheirRecordsTimestamps() {
        readStamped(NOON + MINUTE, NOON, NOON + MINUTE).commit();
        readStamped(NOON + 3 * MINUTE, NOON + 6 * HOUR, NOON + 6 * HOUR, NOON + 2 * MINUTE)
                .commit();
        assertThat(watermarkAfter(30)).isEqualTo(NOON + 2 * MINUTE - LATENESS);
    }

    @Test
    void aPartitionThatStaysInAWrongZoneGoesByItsTimestampsAfterAQuarterOfAnHour() {
        readStamped(NOON, NOON).commit();
        for (int minute = 1; minute <= 20; minute++) {
            readStamped(NOON + minute * MINUTE, NOON + minute * MINUTE + 6 * HOUR);
            assertThat(watermarkAfter(20)).isEqualTo(NOON + (minute < 15 ? 0 : minute) * MINUTE - LATENESS);
        }
        readStamped(NOON + 21 * MINUTE, NOON + 21 * MINUTE).commit();
        assertThat(rig.scan("dead_letters", rig.committed)).isEmpty();
    }

    /** The right events reach Kafka after a delay, so the wrong dates' timestamps would make them late. */
    @ParameterizedTest
    @CsvSource({"2, 360, 1, 0", "2, 360, 1, 20", "2, 5, 1, 20", "2, 360, 40, 20", "45, 360, 1, 20"})
    void datesAfterTheirTimestampsMoveNothingBetweenRightOnes(int delay, int lead, int count, int silentSeconds) {
        for (long at = NOON; at < NOON + 30 * MINUTE; at += 3 * MINUTE) {
            long timestamp = at + delay * MINUTE;
            readStamped(timestamp, at);
            watermarkAfter(20);
            long[] wrong = new long[count];
            Arrays.fill(wrong, timestamp + lead * MINUTE);
            readStamped(timestamp, wrong).commit();
            assertThat(watermarkAfter(silentSeconds)).isEqualTo(at - LATENESS);
        }
    }

    /** The timestamps' clock is behind that of the right events. One sender's clock is wrong in both date and timestamp. */
    @ParameterizedTest
    @CsvSource({"3, 6", "40000, 6", "1200000, 6", "3, -24", "40000, -24", "1200000, -24"})
    void rightDatesAfterTheirTimestampsOutweighAWrongOne(long skewMillis, int wrongHours) {
        long at = NOON;
        for (int read = 0; read < 40; read++) {
            List<byte[]> records = new ArrayList<>();
            for (int i = 0; i < 60; i++) {
                at += 1000;
                records.add(stamped(at - skewMillis, at));
                long wrong = at + wrongHours * HOUR;
                if (i == 30) records.add(stamped(Math.max(wrong, at - skewMillis), wrong));
            }
            rig.sendBatch("events", "only", BatchKind.KAFKA_RECORDS, Packing.batch(records));
            assertThat(watermarkAfter(1)).isLessThanOrEqualTo(at - LATENESS);
        }
        assertThat(watermarkAfter(30)).isBetween(at - skewMillis - LATENESS, at - LATENESS);
    }

    @Test
    void andShowThatThePartitionHasReturnedFromIt() {
        readStamped(NOON, NOON);
        watermarkAfter(20);
        readStamped(NOON + 6 * HOUR, NOON + 6 * HOUR).commit();
        readStamped(NOON, NOON + MINUTE);
        assertThat(watermarkAfter(30)).isEqualTo(NOON - LATENESS);
    }

    @Test
    void datesJustAheadOfThePresentOutweighASlowClock() {
        for (int second = 0; second < 30; second++) {
            long now = Rig.time(rig.opened), fast = now + 2000;
            readStamped(now, fast, fast, now - 24 * HOUR, fast).commit();
        }
        assertThat(watermarkAfter(0)).isGreaterThan(Rig.time(rig.opened) - 5000 - LATENESS);
    }

    @Test
    void aPartitionWithOnlySuchDatesHoldsNoOtherBack() {
        for (int second = 0; second < 20; second++) {
            readStamped(NOON, NOON + 6 * HOUR);
            read("right", NOON + second * 1000L).commit();
        }
        assertThat(watermarkAfter(0)).isEqualTo(NOON + 19_000 - LATENESS);
    }

    @Test
    void butOneWhoseTimestampsAreTooEarlyIsWaitedFor() {
        for (long at = NOON; at < NOON + 3 * MINUTE; at += 1000) {
            readStamped(at - 10 * MINUTE, at - MINUTE);
            read("right", at).commit();
            assertThat(watermarkAfter(0)).isLessThanOrEqualTo(at - MINUTE - LATENESS);
        }
        assertThat(rig.scan("dead_letters", rig.committed)).isEmpty();
    }

    @Test
    void anArraysEventsShareItsTimestamp() {
        readStamped(NOON, NOON).commit();
        byte[] array = KafkaEntry.BUNDLE.of(
                Packing.batch(List.of(Packing.pack("a", NOON + MINUTE), Packing.pack("a", NOON + 6 * HOUR))));
        rig.sendBatch(
                "events",
                "only",
                BatchKind.KAFKA_RECORDS,
                Packed.sized(Packed.concat(KafkaEntry.stamp(NOON + 2 * MINUTE), array)));
        assertThat(watermarkAfter(30)).isEqualTo(NOON + MINUTE - LATENESS);
    }

    @Test
    void aTimestampNeverMovesTheWatermarkPastTheEvents() {
        readStamped(PRESENT, NOON, NOON + MINUTE);
        assertThat(watermarkAfter(30)).isEqualTo(NOON + MINUTE - LATENESS);
    }

    private Rig readStamped(long timestamp, long... times) {
        List<byte[]> records =
                LongStream.of(times).mapToObj(at -> stamped(timestamp, at)).toList();
        return rig.sendBatch("events", "only", BatchKind.KAFKA_RECORDS, Packing.batch(records));
    }

    private static byte[] stamped(long timestamp, long at) {
        return Packed.concat(KafkaEntry.stamp(timestamp), KafkaEntry.EVENT.of(Packing.pack("a", at)));
    }

    private EpochRun.StreamHash hashOf(String partition) {
        return EpochRun.StreamHash.of(rig.catalog.sourceIndex("events"), partition);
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
        var row = rig.read("events_time", "now");
        return row == null ? 0 : (long) row.getFirst();
    }
}
