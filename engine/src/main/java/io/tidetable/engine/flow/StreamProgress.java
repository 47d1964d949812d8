package io.tidetable.engine.flow;

import io.tidetable.api.IntegerField;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.engine.watermark.TimeReport;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the newest event time in one thread's read task, and reports it to the source's {@link SourceWatermark}. Times in the
 * future count only if there is no other, since one of them in a backlog would make the rest of it late.
 *
 * <p>Only the epoch's batch time says what the future is, and a read task does not know it. So it reports a time that is past if
 * any is, and offers newer ones, which the clock takes if they turn out to be past too. The last epoch's batch time and this
 * machine's calendar only help to choose those. If they are wrong, the clock may wait for the next events, but never runs ahead.
 *
 * <p>A Kafka record's timestamp also shows that its date is {@linkplain FutureDates in the future}, however late the record is read. Such
 * a date still takes part in finding the jumps and leaps among its neighbours. It is lowered or left out only as times are reported.
 */
public final class StreamProgress {
    public static final byte[] CLOCK_KEY = SourceWatermark.KEY.getBytes(StandardCharsets.UTF_8);

    private static final int NO_CLOCK = -1;

    /** Bounds the reports of a read task in which every step is a jump. */
    private static final int LAST_RUNS = 3;

    /** No wrong time zone puts most of a task's times this far ahead of the right ones. */
    private static final long STRAGGLER_MILLIS = Duration.ofDays(1).toMillis();

    private final Plan plan;
    private final LongSupplier lastTimeMillis;
    private final List<Timing.Clock> clocks;
    private final List<Slots> reports;

    /** A read task has one source, and so one clock at most. */
    private int clock = NO_CLOCK;

    private final Longs times = new Longs();

    /** How many of the times belong to batches that have ended. */
    private int ended;

    /** The timestamp of the Kafka record that is being read. */
    private long present = KafkaEntry.NO_STAMP;

    /** One for each of the times, up to the last that has a timestamp. */
    private final Longs timestamps = new Longs();

    private final FutureDates futureDates;

    /** As {@link FutureDates#standIns} has them, for the task that is being reported. */
    private Map<Long, Long> standIns = Map.of();

    public StreamProgress(Plan plan, LongSupplier lastTimeMillis, FutureDates futureDates) {
        this.futureDates = futureDates;
        this.plan = plan;
        this.lastTimeMillis = lastTimeMillis;
        clocks = plan.timing().clocks();
        reports = clocks.stream()
                .map(each -> new Slots(plan.stages().get(each.stage()).input()))
                .toList();
    }

    /** The field that gives a source's events their time, if some stage waits for that source's clock. */
    public Optional<IntegerField> awaitedTimeOf(int source) {
        for (int number = 0; number < clocks.size(); number++)
            if (clocks.get(number).inlet() == source && plan.timing().awaits(number))
                return Optional.of(clocks.get(number).row().eventTime());
        return Optional.empty();
    }

    /** Call before the events of each Kafka record. */
    public void setPresent(long timestampMillis) {
        present = timestampMillis;
    }

    void saw(int clock, long time) {
        this.clock = clock;
        if (present != KafkaEntry.NO_STAMP) {
            padTimestamps();
            timestamps.add(Math.max(0, present));
        }
        times.add(Math.max(0, time));
    }

    private void padTimestamps() {
        while (timestamps.size() < times.size()) timestamps.add(KafkaEntry.NO_STAMP);
    }

    int count() {
        return times.size();
    }

    void keepFirst(int count) {
        times.truncate(count);
        timestamps.truncate(Math.min(count, timestamps.size()));
    }

    /** The times that have been seen since the last batch ended. */
    public long[] endBatch() {
        long[] batch = new long[times.size() - ended];
        for (int i = 0; i < batch.length; i++) batch[i] = times.get(ended++);
        return batch;
    }

    /** At the end of a read task. */
    public void report(Program.Input input, Shuffle shuffle) {
        present = KafkaEntry.NO_STAMP;
        if (clock == NO_CLOCK) return;
        Timing.Clock own = clocks.get(clock);
        Plan.Stage stage = plan.stages().get(own.stageOf(SourceWatermark.Report.PROGRESS));
        // Kafka's backlog is always known, and resent dead letters are no stream that goes on.
        boolean fromSender = input.source() == own.inlet() && input.kind() != BatchKind.KAFKA_RECORDS;
        Plan.Stage first = fromSender ? plan.stages().get(own.stageOf(SourceWatermark.Report.SENT)) : stage;
        Slots report = reports.get(clock);
        long stream = EpochRun.StreamHash.hash(input.stream());
        long latenessMillis = own.row().latenessMillis();
        long jumpMillis = Math.max(latenessMillis, SourceWatermark.JUMP_MILLIS);
        if (!timestamps.isEmpty()) {
            padTimestamps();
            standIns = futureDates.standIns(
                    EpochRun.StreamHash.of(input.source(), input.stream()), times, timestamps, latenessMillis);
        }
        LongConsumer progress = number -> shuffle.send(stage, fill(report, stream, number));
        if (own.row().isRevised())
            standIns.keySet().stream()
                    .filter(date -> standIns.getOrDefault(date, 1L) == 0)
                    .min(Long::compare)
                    .ifPresent(date -> progress.accept(TimeReport.UNCOUNTED.of(date)));
        if (input.kind() == BatchKind.KAFKA_RECORDS && own.row().waits())
            reportRuns(progress, latenessMillis, jumpMillis);
        else
            reportWhole(
                    number -> shuffle.send(first, fill(report, stream, number)), progress, latenessMillis, jumpMillis);
        clock = NO_CLOCK;
        ended = 0;
        times.trim();
        times.truncate(0);
        timestamps.trim();
        timestamps.truncate(0);
        standIns = Map.of();
    }

    /** What those times count as, without the ones that count as nothing. */
    private long[] counted(long[] dates) {
        if (standIns.isEmpty()) return dates;
        return LongStream.of(dates)
                .filter(time -> standIns.getOrDefault(time, 1L) > 0)
                .map(time -> standIns.getOrDefault(time, time))
                .toArray();
    }

    /** A future date votes with its timestamp, so it can outvote a wrong clock and cannot win with its own. */
    private long[] votes(long latenessMillis) {
        long[] votes = allTimes();
        for (int i = 0; i < timestamps.size(); i++)
            if (FutureDates.isFuture(votes[i], timestamps.get(i), latenessMillis)) votes[i] = timestamps.get(i);
        return votes;
    }

    private void setTimes(long[] others) {
        times.truncate(0);
        for (long time : others) times.add(time);
    }

    private void reportWhole(LongConsumer first, LongConsumer progress, long latenessMillis, long jumpMillis) {
        dropJumps(latenessMillis, jumpMillis);
        int jump = jumps(jumpMillis).getLast();
        long lone = loneTime(jump, latenessMillis);
        if (jump == 0) first.accept(TimeReport.LONE.of(lone));
        long[] leaps = takeLastLeap(latenessMillis, jump);
        boolean leaptEarlier = times.size() < jump;
        dropLeaps(latenessMillis);
        reportNewest(first, time -> progress.accept(SourceWatermark.offer(time)));
        if (jump > 0) progress.accept(TimeReport.LONE_END.of(leaptEarlier ? 0 : lone));
        for (long leap : leaps) progress.accept(TimeReport.LEAP.of(leap));
    }

    /**
     * Many senders share a Kafka partition, so only later records tell whether a jump is real. The watermark gets the runs between the
     * jumps, and then the votes of all records, also of those that are in no run.
     */
    private void reportRuns(LongConsumer progress, long latenessMillis, long jumpMillis) {
        LongConsumer offer = time -> progress.accept(TimeReport.RUN_OFFER.of(time));
        LongConsumer first = time -> progress.accept(TimeReport.RUN_TIME.of(time));
        List<TimeGroup> groups = TimeGroup.of(votes(latenessMillis), latenessMillis, jumpMillis);
        dropJumps(latenessMillis, jumpMillis);
        for (long[] run : runs(jumpMillis)) {
            setTimes(run);
            long[] counted = counted(run);
            if (counted.length > 0) progress.accept(TimeReport.RUN.of(counted[0]));
            progress.accept(TimeReport.RUN_END.of(newestUpTo(Long.MAX_VALUE)));
            if (counted.length == 0) continue;
            long[] leaps = takeLastLeap(latenessMillis, 0);
            dropLeaps(latenessMillis);
            reportNewest(first, offer);
            // Or a slow clock's would be the only times that count, if the other senders' clocks are a little fast.
            long now = lastTimeMillis.getAsLong();
            if (newestUpTo(now + latenessMillis) > now) offer.accept(now);
            for (long leap : leaps) progress.accept(TimeReport.LEAP.of(leap));
            first = offer;
        }
        for (TimeGroup group : groups) {
            progress.accept(TimeReport.GROUP.of(group.time()));
            progress.accept(TimeReport.GROUP_SIZE.of(group.size()));
        }
    }

    /** The first run and the longest, which may return from a jump, and the last few. Stragglers at the task's start are no such return. */
    private List<long[]> runs(long jumpMillis) {
        long[] all = allTimes();
        List<Integer> starts = jumps(jumpMillis);
        if (starts.size() == 1) return List.of(all);
        long usual = median(all) - STRAGGLER_MILLIS;
        List<long[]> runs = IntStream.range(0, starts.size())
                .mapToObj(i ->
                        Arrays.copyOfRange(all, starts.get(i), i + 1 < starts.size() ? starts.get(i + 1) : all.length))
                .dropWhile(run -> LongStream.of(run).allMatch(time -> time < usual))
                .toList();
        int longest = runs.indexOf(Collections.max(runs, Comparator.comparingInt(run -> run.length)));
        return IntStream.range(0, runs.size())
                .filter(i -> i == 0 || i == longest || runs.size() - i <= LAST_RUNS)
                .mapToObj(runs::get)
                .toList();
    }

    private void reportNewest(LongConsumer first, LongConsumer offer) {
        if (!standIns.isEmpty()) setTimes(counted(allTimes()));
        if (times.isEmpty()) return;
        long newest = newestUpTo(Long.MAX_VALUE);
        long newestByCalendar = newestUpTo(System.currentTimeMillis());
        long reported = Math.max(oldest(), newestUpTo(lastTimeMillis.getAsLong()));
        first.accept(reported);
        if (newestByCalendar > reported) offer.accept(newestByCalendar);
        if (newest > Math.max(reported, newestByCalendar)) offer.accept(newest);
    }

    private long[] allTimes() {
        return IntStream.range(0, times.size()).mapToLong(times::get).toArray();
    }

    private static long median(long[] all) {
        return LongStream.of(all).sorted().toArray()[(all.length - 1) / 2];
    }

    /**
     * Leaves out each time that is a jump ahead of a later event's, however much time the task covers. A later event that is older than
     * most does not count, since it may be a straggler.
     */
    private void dropJumps(long latenessMillis, long jumpMillis) {
        if (!stepsBackByOver(jumpMillis)) return;
        long[] all = allTimes();
        long usual = median(all) - latenessMillis;
        long least = Long.MAX_VALUE;
        int kept = all.length;
        for (int i = all.length - 1; i >= 0; i--) {
            if (all[i] >= usual) least = Math.min(least, all[i]);
            if (all[i] - least <= jumpMillis) times.set(--kept, all[i]);
        }
        times.removeFirst(kept);
    }

    private boolean stepsBackByOver(long millis) {
        long newest = 0;
        for (int i = 0; i < times.size(); i++) {
            newest = Math.max(newest, times.get(i));
            if (newest - times.get(i) > millis) return true;
        }
        return false;
    }

    /** 0, and then the place of each time that is a jump ahead of all before it. */
    private List<Integer> jumps(long jumpMillis) {
        List<Integer> jumps = new ArrayList<>(List.of(0));
        long newest = times.get(0);
        for (int i = 1; i < times.size(); i++) {
            if (times.get(i) - newest > jumpMillis) jumps.add(i);
            newest = Math.max(newest, times.get(i));
        }
        return jumps;
    }

    /** As {@link TimeReport#LONE} has it. */
    private long loneTime(int jump, long latenessMillis) {
        return newestUpTo(Long.MAX_VALUE) - times.get(jump) <= latenessMillis ? times.get(jump) : 0;
    }

    /**
     * Leaves out the few times that the stream has leapt to and come back from, such as those of a device with a wrong date.
     * A leap is longer than the lateness, and than the span of all the times before it. A gap from which it does not come back is real.
     */
    private void dropLeaps(long latenessMillis) {
        long last = times.get(times.size() - 1);
        if (newestUpTo(Long.MAX_VALUE) - last <= latenessMillis) return;
        times.sort();
        for (int above = times.size() / 2 + 1; above < times.size(); above++) {
            long below = times.get(above - 1);
            if (below >= last && times.get(above) - below > Math.max(latenessMillis, below - times.get(0)))
                times.truncate(above);
        }
    }

    /**
     * Takes away the few times at the end that follow a leap, since only later events can tell whether the stream comes back.
     * Returns the newest of them, and the newest that seem to be past.
     *
     * @param jump the place of a step that is a leap however many times follow it, or 0
     */
    private long[] takeLastLeap(long latenessMillis, int jump) {
        long oldest = oldest();
        int start = 0;
        long least = Long.MAX_VALUE;
        for (int i = times.size() - 1; i > times.size() / 2; i--) {
            least = Math.min(least, times.get(i));
            long before = times.get(i - 1);
            if (least - before > Math.max(latenessMillis, before - oldest)) start = i;
        }
        if (jump > 0 && (start == 0 || jump < start)) start = jump;
        if (start == 0) return new long[0];
        long[] after = counted(
                IntStream.range(start, times.size()).mapToLong(times::get).toArray());
        times.truncate(start);
        return LongStream.of(lastTimeMillis.getAsLong(), System.currentTimeMillis(), Long.MAX_VALUE)
                .flatMap(limit -> LongStream.of(after).filter(time -> time <= limit).max().stream())
                .distinct()
                .toArray();
    }

    /** 0 if there is none. */
    private long newestUpTo(long limit) {
        long newest = 0;
        for (int i = 0; i < times.size(); i++) if (times.get(i) <= limit) newest = Math.max(newest, times.get(i));
        return newest;
    }

    private long oldest() {
        long oldest = Long.MAX_VALUE;
        for (int i = 0; i < times.size(); i++) oldest = Math.min(oldest, times.get(i));
        return oldest;
    }

    /** Makes a record for a clock's stage. */
    public static Slots fill(Slots report, long stream, long time) {
        report.clear();
        report.setRun(report.shape().slot(Timing.KEY), CLOCK_KEY, 0, CLOCK_KEY.length);
        report.setNumber(report.shape().slot(Timing.TIME), time);
        report.setNumber(report.shape().slot(Timing.STREAM), stream);
        return report;
    }
}
