package io.tidetable.engine.watermark;

import static io.tidetable.engine.watermark.WatermarkStreams.OUTAGE;
import static io.tidetable.engine.watermark.WatermarkStreams.pack;

import io.tidetable.api.BytesField;
import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.RowView;
import io.tidetable.api.Timer;
import io.tidetable.api.Tuple;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.watermark.PartitionJumps.Jump;
import io.tidetable.engine.watermark.WatermarkStreams.Entry;
import io.tidetable.engine.window.Idleness;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A source's watermark. It is the one row of a table, {@code SOURCE_time}, so it is saved, recovered and read as any row
 * is. Each read task reports its newest time to that row. A timer then works out the clock, once the epoch's reports are
 * all in: after the first of them alone, a slower stream would not be known yet.
 */
public final class SourceWatermark {
    /** The key of the row. */
    public static final String KEY = Catalog.CLOCK_KEY;

    /** Stands for the time in the report of a stream that has a backlog. No event is reported with a negative time. */
    public static final long BACKLOG = -1;

    /** A stream holds the clock this long after the last word of its backlog, since no node speaks for it while it changes nodes. */
    private static final long AFTER_BACKLOG_MILLIS = 3000;

    /**
     * A tick counts as no more silence than this, or than two intervals, so that an outage does not make every stream look idle. The rest
     * of a longer gap between two ticks is time in which the cluster stood still.
     */
    private static final long MAX_TICK_MILLIS = 1000;

    /** A gap of so many of the longest ticks is an outage to the senders of a source that advances when idle. */
    private static final int TICKS_OF_SHORT_OUTAGE = 3;

    /** A stream is ahead once it leads the slowest by this much. Live streams are closer, so they do not wait for each other. */
    public static final long AHEAD_MILLIS = 10_000;

    /** The size of the field that lists the streams. */
    public static final int MAX_BYTES = WatermarkStreams.MAX_ENTRIES * Entry.BYTES;

    /** A longer step in event time is a jump, which a wrong time zone may have caused. Zones differ by a quarter of an hour or more. */
    public static final long JUMP_MILLIS = Duration.ofMinutes(14).toMillis();

    /** For how long a leap waits for the next events of a stream that has a backlog. A bulk producer may have been left open. */
    private static final long LEAP_PATIENCE_MILLIS = 10_000;

    /** Holds the clock back when input starts, for the streams that have not been heard from yet. */
    public static final long UNHEARD_STREAM = 0;

    private static final Entry UNHEARD = new Entry(UNHEARD_STREAM, 0, 0);

    /** Stands for the stream in the report that the clock has not ticked for a long time. */
    public static final long OUTAGE_STREAM = 1;

    /** A gap between two ticks from which producers may have given up, as in a stop of the cluster or before a restore. */
    private static final long OUTAGE_MILLIS = 10_000;

    /** For how long the clock waits for a sender's silent stream, unless the job says otherwise. */
    private static final long SENDERS_PATIENCE_MILLIS = 60_000;

    /** The kinds of report. Each has a stage of its own, in this order, and lineage stores the stages' ids. */
    public enum Report {
        /** A sender's stream has given events. Nothing may be known of its next ones, so the clock is patient with it. */
        SENT,

        /** Any other stream has given events, or a stream has a backlog, an offer or a leap, or there has been an outage. */
        PROGRESS,

        /** A stream's sender has said that nothing follows. */
        FINISHED
    }

    /** The fields of the watermark's row, and the two that a report has beside its key. */
    public record Fields(
            IntegerField time,
            IntegerField newest,
            BytesField streams,
            Timer tick,
            IntegerField reportedTime,
            IntegerField reportedStream) {}

    private final long latenessMillis;
    private final IntegerField eventTime;

    /** For how long the clock waits for other streams to start, and for a silent stream that is not a sender's. */
    private long patienceMillis = Duration.ofSeconds(10).toMillis();

    /** For how much longer it waits for a sender's. */
    private long extraMillis = SENDERS_PATIENCE_MILLIS - patienceMillis;

    private final IntegerField reportedTime;
    private final IntegerField reportedStream;

    private final IntegerField time;
    private final IntegerField newest;
    private final BytesField streams;
    private final Timer tick;
    private @Nullable Idleness idleness;
    private boolean revised;
    private int heardAtPosition = -1;

    public SourceWatermark(IntegerField eventTime, long latenessMillis, Fields fields) {
        this.eventTime = eventTime;
        this.latenessMillis = latenessMillis;
        time = fields.time;
        newest = fields.newest;
        streams = fields.streams;
        tick = fields.tick;
        reportedTime = fields.reportedTime;
        reportedStream = fields.reportedStream;
    }

    /** Has it wait that long for any stream, a sender's too. Only while the job is being declared. */
    public void waitForStreams(long millis) {
        patienceMillis = millis;
        extraMillis = 0;
    }

    /** Only while the job is being declared. */
    public void advanceWhenIdle(Idleness rule) {
        idleness = rule;
    }

    /**
     * Only while the job is being planned.
     *
     * @param heardAtPosition where the row has {@link Idleness#HEARD_AT}, from this job or an earlier one, or -1
     */
    public void revise(int heardAtPosition) {
        this.heardAtPosition = heardAtPosition;
        revised = true;
    }

    /** Whether every node knows the reports that came with the revised rules. */
    public boolean isRevised() {
        return revised;
    }

    public boolean advancesWhenIdle() {
        return idleness != null;
    }

    public long latenessMillis() {
        return latenessMillis;
    }

    /** Whether it ever waits for a silent stream, or after a jump. */
    public boolean waits() {
        return patienceMillis > 0;
    }

    /** The field of the source that gives an event its time. */
    public IntegerField eventTime() {
        return eventTime;
    }

    public long timeIn(RowView row) {
        return row.get(time);
    }

    /** The newest time of each stream, by the hash of its name. Call before the tick, which forgets the silent ones. */
    public Map<Long, Long> streamsIn(RowView row) {
        Map<Long, Long> times = new LinkedHashMap<>();
        for (Entry stream : unpack(row)) times.put(stream.id(), stream.newest());
        return times;
    }

    /** Whether a stream with that newest time is well ahead of a clock that has just ticked. */
    public boolean isAhead(long newestMillis, long clockMillis) {
        return newestMillis - latenessMillis - AHEAD_MILLIS > Math.max(0, clockMillis);
    }

    /**
     * Whether the clock is about to tick for the first time after an outage, and no stream has given an event since. The silence
     * of all then says nothing of which streams have ended, so it must not count until one of them is back. A clock that is to advance when
     * idle always ticks. If it has stopped under an earlier job, it starts again as after an outage.
     *
     * @param afterStop whether there has been an outage that batch time may not show
     */
    public boolean endsOutage(RowView row, long timeMillis, long intervalMillis, boolean afterStop) {
        if (row.timer(tick) == 0) return idleness != null && row.get(newest) > 0;
        if (awaitsInput(row)) return false;
        if (afterStop) return true;
        return timeMillis - row.timer(tick) > OUTAGE_MILLIS - MAX_TICK_MILLIS + longestTick(intervalMillis)
                && unpack(row).stream()
                        .noneMatch(stream -> stream.silentMillis() == 0 || stream.silentMillis() == -extraMillis);
    }

    /** What the clock must be told before it ticks at that time, if its last tick is longer ago than a tick may count. */
    public OptionalLong gapReport(RowView row, long timeMillis, long intervalMillis) {
        long longest = longestTick(intervalMillis);
        return revised && row.timer(tick) != 0 && timeMillis - row.timer(tick) > longest
                ? OptionalLong.of(TimeReport.GAP.of(longest))
                : OptionalLong.empty();
    }

    private static long longestTick(long intervalMillis) {
        return Math.max(MAX_TICK_MILLIS, 2 * intervalMillis);
    }

    /** Takes the time in which the cluster stood still off every wait. A tick counts all time since its timer. */
    private void skipGap(Row row, long longestTickMillis, long now) {
        long gap = now - row.timer(tick);
        row.setTimer(tick, now - longestTickMillis);
        if (idleness == null) return;
        if (gap > TICKS_OF_SHORT_OUTAGE * longestTickMillis) idleness.waitAgain(row, now);
        else idleness.waitLonger(row, gap - longestTickMillis, now);
    }

    /** Whether input has just started with one stream, and the clock waits only in case others follow. */
    public boolean awaitsStart(RowView row) {
        Collection<Entry> known = unpack(row);
        return known.size() == 2 && known.stream().anyMatch(stream -> stream.id() == UNHEARD.id());
    }

    /** Whether no stream has given an event since an outage. */
    public boolean awaitsInput(RowView row) {
        return row.byteAt(streams, Long.BYTES) < 0;
    }

    /** Stands in a report for a time above 0 that counts only if it is not in the future. Applied twice, it gives that time. */
    public static long offer(long time) {
        return BACKLOG - time;
    }

    /** The time at which the watermark waits for a silent stream, because only one other stream's jump would pass it. */
    public OptionalLong leftBehind(RowView row) {
        return read(row).leading.leftBehind(row.get(time), latenessMillis);
    }

    /** As {@link ContestedJumps#times}. */
    public Map<Long, Long> contestedIn(RowView row) {
        return read(row).contested.times();
    }

    /** The fold of the stage that the catalog knows. It takes the reports in the lineage of 0.6.0 and earlier. */
    public KeyedFlow.Fold foldOfEarlierReports() {
        return (report, row, context) -> report(report, row, context, 0);
    }

    public KeyedFlow.Fold foldOf(Report kind) {
        return (report, row, context) -> {
            long number = report.get(reportedTime);
            if (TimeReport.GAP.isKindOf(number)) {
                skipGap(row, TimeReport.GAP.timeIn(number), context.timeMillis());
                return;
            }
            makeRoom(row);
            if (idleness != null && kind != Report.FINISHED) {
                if (report.get(reportedStream) == OUTAGE_STREAM) idleness.waitAgain(row, context.timeMillis());
                else idleness.heard(row, context.timeMillis());
            }
            switch (kind) {
                case SENT -> report(report, row, context, -extraMillis);
                case PROGRESS -> report(report, row, context, 0);
                case FINISHED -> finish(report.get(reportedStream), row, context);
            }
        };
    }

    private void finish(long stream, Row row, Context context) {
        if (row.length(streams) == 0) return;
        boolean idle = isIdle(row);
        if (idle && leftBehind(row).isPresent()) row.setTimer(tick, context.timeMillis());
        append(row, Entry.finished(stream));
        if (idle) rewrite(row, read(row).all());
    }

    private void makeRoom(Row row) {
        if (row.length(streams) >= MAX_BYTES) rewrite(row, read(row).thinned());
    }

    private void rewrite(Row row, List<Entry> entries) {
        if (awaitsInput(row)) entries.addFirst(OUTAGE);
        row.set(streams, pack(entries));
    }

    private boolean isLeading(RowView row, int entry) {
        long silence = 0;
        for (int i = 2 * Long.BYTES; i < Entry.BYTES; i++)
            silence = silence << Byte.SIZE | (row.byteAt(streams, entry * Entry.BYTES + i) & 0xff);
        return LeadingStreams.owns(silence);
    }

    private void keepLeaders(Row row) {
        if (isLeading(row, awaitsInput(row) ? 1 : 0)) return;
        List<Entry> entries = read(row).thinned();
        entries.addFirst(LeadingStreams.NO_JUMP);
        rewrite(row, entries);
    }

    /** Whether it has forgotten every stream. */
    private boolean isIdle(RowView row) {
        int leading = 0;
        while (isLeading(row, leading)) leading++;
        return row.length(streams) == leading * Entry.BYTES;
    }

    /** Whether that time is far ahead of all earlier ones, and is not about the present. */
    private boolean isJump(long reported, Row row, Context context) {
        long step = Math.min(reported, context.timeMillis()) - row.get(newest);
        return Tense.of(reported, context.timeMillis()).leads(step, latenessMillis);
    }

    /** @param silenceMillis the silence that a stream which has given events starts with */
    private void report(Tuple report, Row row, Context context, long silenceMillis) {
        long stream = report.get(reportedStream);
        long number = report.get(reportedTime);
        TimeReport.kindOf(number)
                .ifPresentOrElse(
                        kind -> report(kind, stream, kind.timeIn(number), row, context),
                        () -> report(stream, number, row, context, silenceMillis));
    }

    private void report(TimeReport kind, long stream, long reported, Row row, Context context) {
        if (kind == TimeReport.START) {
            row.set(time, Math.max(row.get(time), reported));
            return;
        }
        if (kind == TimeReport.UNCOUNTED) {
            // The dates may be right and the timestamps early. Only those far ahead of all others cannot turn late
            // soon.
            if (row.get(newest) == 0 || reported - row.get(newest) <= Math.max(JUMP_MILLIS, latenessMillis))
                report(stream, 0, row, context, 0);
            return;
        }
        // A task whose dates all lie in the future reports no run. It can only take back or outvote a jump that is in
        // doubt.
        boolean witness = kind == TimeReport.RUN_END || kind == TimeReport.GROUP || kind == TimeReport.GROUP_SIZE;
        if (witness && isIdle(row)) return;
        if (kind == TimeReport.GROUP_SIZE) {
            append(row, ContestedJumps.size(stream, reported));
            return;
        }
        long given = Math.min(reported, context.timeMillis());
        if (kind == TimeReport.GROUP) {
            append(row, ContestedJumps.group(stream, given));
            return;
        }
        if (kind == TimeReport.RUN_END) {
            append(row, PartitionJumps.end(stream, given));
            return;
        }
        if (kind == TimeReport.RUN) {
            keepLeaders(row);
            report(stream, 0, row, context, 0);
            makeRoom(row);
            append(row, PartitionJumps.run(stream, given, Tense.of(reported, context.timeMillis())));
            return;
        }
        if (kind == TimeReport.RUN_TIME || kind == TimeReport.RUN_OFFER) {
            if (kind == TimeReport.RUN_TIME || reported == given) append(row, PartitionJumps.time(stream, given));
            return;
        }
        if (kind == TimeReport.LONE || kind == TimeReport.LONE_END) {
            keepLeaders(row);
            if (patienceMillis == 0) return; // The job has asked not to wait for silent streams.
            if (isJump(reported, row, context)) {
                append(row, LeadingStreams.before(row.get(newest)));
                makeRoom(row);
                append(row, LeadingStreams.jump(stream, given));
            } else if (kind == TimeReport.LONE_END && given > 0) {
                append(row, LeadingStreams.again(stream, given));
            }
            return;
        }
        if (reported > given && kind != TimeReport.SHARED_TIME) return;
        if (kind != TimeReport.LEAP && patienceMillis > 0 && row.get(newest) > 0 && isJump(reported, row, context)) {
            report(stream, 0, row, context, 0);
            makeRoom(row);
            append(row, new Entry(stream, offer(given), -patienceMillis));
        } else if (kind == TimeReport.SHARED_TIME || kind == TimeReport.SHARED_OFFER) {
            report(stream, reported, row, context, 0);
        } else if (!isIdle(row)) {
            append(row, new Entry(stream, offer(reported), 0));
        }
    }

    private void report(long stream, long reported, Row row, Context context, long silenceMillis) {
        if (reported < BACKLOG) {
            reported = offer(reported);
            if (reported > context.timeMillis()) return;
        }
        if (reported == BACKLOG && stream == OUTAGE_STREAM) {
            List<Entry> known = read(row).all();
            known.addFirst(OUTAGE);
            row.set(streams, pack(known));
            if (idleness != null && row.timer(tick) == 0) row.setTimer(tick, context.timeMillis());
            return;
        }
        if (reported != BACKLOG && awaitsInput(row))
            row.set(streams, pack(read(row).all()));
        long given = Math.clamp(reported, 0, context.timeMillis());
        long silent = reported == BACKLOG ? patienceMillis - AFTER_BACKLOG_MILLIS : silenceMillis;
        if (given > row.get(newest)) row.set(newest, given);
        if (row.length(streams) == 0) row.set(streams, pack(List.of(UNHEARD)));
        else if (isIdle(row)) append(row, UNHEARD);
        append(row, new Entry(stream, given, silent));
        if (row.timer(tick) == 0) row.setTimer(tick, context.timeMillis());
    }

    private void append(Row row, Entry entry) {
        // Only the lineage of 0.6.0 and earlier finds the row full, since later reports make room first.
        if (row.length(streams) == MAX_BYTES) row.set(streams, pack(read(row).all()));
        ((RowEditor) row).append(streams, pack(List.of(entry)));
    }

    /** The fold of the timer, which works out the clock. */
    public void tick(Tuple firing, Row row, Context context) {
        long gap = context.timeMillis() - firing.get(tick.time());
        long passed = Math.min(gap, MAX_TICK_MILLIS);
        // The rest of a long interval counts only after this tick's decisions. Otherwise it could use up the whole wait
        // for a stream that has just given events.
        long rest = revised ? gap - passed : 0;
        boolean awaitsInput = awaitsInput(row);
        WatermarkStreams known = read(row);
        List<Entry> doubted = new ArrayList<>();
        for (Entry leap : known.leaps.values()) {
            if (leap.silentMillis() < (known.backlogs.contains(leap.id()) ? LEAP_PATIENCE_MILLIS : 0))
                doubted.add(leap.silentFor(passed + rest));
            else known.believe(leap);
        }
        // A partition cannot return from a jump before its reader is back from the outage.
        boolean awaitsReader = awaitsInput && !known.backlogs.isEmpty();
        List<Jump> real = known.believeJumps(
                awaitsReader ? 0 : Math.max(0, passed), jump -> jump.ageMillis() >= waitMillis(jump, known, row));
        if (rest > 0 && !awaitsReader) known.believeJumps(rest, _ -> false);
        if (known.jumps.newestCounted() > row.get(newest)) row.set(newest, known.jumps.newestCounted());
        if (known.tookJumpBack) row.set(newest, known.newest());
        for (long leap : known.believed) if (leap > row.get(newest)) row.set(newest, leap);
        for (Jump jump : real) follow(jump, known.leading, row);
        known.leading.update(known.streams.values(), row.get(newest), known.leaps.keySet(), latenessMillis);
        Predicate<Entry> isExcused = stream -> awaitsInput && stream.newest() > 0;
        List<Entry> heard = known.streams.values().stream()
                .map(stream -> isExcused.test(stream) ? stream : stream.silentFor(passed))
                .filter(stream -> stream.silentMillis() < patienceMillis)
                .collect(Collectors.toCollection(ArrayList::new));
        known.contested.keepOnly(heard.stream().map(Entry::id).collect(Collectors.toSet()));
        long slowest = known.joining.slowest(heard, known.jumps, known.backlogs, row.get(newest));
        slowest = Math.min(
                slowest, known.leading.leftBehind(row.get(time), latenessMillis).orElse(slowest));
        if (slowest > latenessMillis) row.set(time, Math.max(row.get(time), slowest - latenessMillis));
        if (rest > 0) heard.replaceAll(stream -> isExcused.test(stream) ? stream : stream.silentFor(rest));
        List<Entry> kept = new ArrayList<>(awaitsInput && !heard.isEmpty() ? List.of(OUTAGE) : List.of());
        kept.addAll(known.leading.entries());
        heard.addAll(known.jumps.entries());
        heard.addAll(doubted);
        heard.addAll(known.votesAndHolds());
        kept.addAll(heard);
        row.set(streams, pack(kept));
        if (idleness != null) {
            if (!revised && gap > OUTAGE_MILLIS) idleness.waitAgain(row, context.timeMillis());
            long presumed = idleness.presumedTime(row, row.get(newest), context.timeMillis()) - latenessMillis;
            if (presumed > row.get(time)) row.set(time, presumed);
        } else if (heardAtPosition >= 0) {
            // This job notes no events, so a later one with idleness must not count from the last that was noted.
            ((RowEditor) row).setIntegerAt(heardAtPosition, 0);
        }
        if (!heard.isEmpty() || idleness != null) row.setTimer(tick, context.timeMillis());
    }

    /**
     * For how long a partition may return from that jump. The first records of all have no time to jump from. They count as soon as
     * they are about the present, or cover more than the lateness, because a stream without a time cannot be paused for being ahead.
     */
    private long waitMillis(Jump jump, WatermarkStreams known, RowView row) {
        boolean present = jump.tense() == Tense.PRESENT;
        boolean opens = known.timeOf(jump.stream()) == 0
                && (present || (known.jumps.isFirst(jump) && (row.get(newest) == 0 || !leads(jump, row))));
        if (opens && (present || jump.newest() - jump.time() > latenessMillis)) return 0;
        if (opens || present) return Math.min(patienceMillis, LEAP_PATIENCE_MILLIS);
        return Math.max(patienceMillis, known.backlogs.contains(jump.stream()) ? LEAP_PATIENCE_MILLIS : 0);
    }

    private boolean leads(Jump jump, RowView row) {
        return jump.tense().leads(jump.time() - row.get(newest), latenessMillis);
    }

    /** From now on a partition's jump is like a sender's. */
    private void follow(Jump jump, LeadingStreams leading, Row row) {
        if (leads(jump, row)) {
            leading.read(LeadingStreams.before(row.get(newest)), latenessMillis);
            leading.read(LeadingStreams.jump(jump.stream(), jump.time()), latenessMillis);
        }
        if (jump.newest() > row.get(newest)) row.set(newest, jump.newest());
    }

    /** One for each stream, out of all its reports. */
    private Collection<Entry> unpack(RowView row) {
        return read(row).streams.values();
    }

    private WatermarkStreams read(RowView row) {
        return new WatermarkStreams(
                row.get(streams), row.get(time), latenessMillis, patienceMillis - AFTER_BACKLOG_MILLIS);
    }
}
