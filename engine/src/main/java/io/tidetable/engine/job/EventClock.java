package io.tidetable.engine.job;

import io.tidetable.api.BytesField;
import io.tidetable.api.Context;
import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.api.RowView;
import io.tidetable.api.StringField;
import io.tidetable.api.Tuple;
import io.tidetable.engine.table.RowEditor;
import io.tidetable.wire.Catalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A source's event time. It is the one row of a table, {@code SOURCE_time}, so it is saved, recovered and read as any row
 * is. Each read task reports its newest time to that row. A timer then works out the clock, once the epoch's reports are
 * all in: after the first of them alone, a slower stream would not be known yet.
 */
public final class EventClock implements EventTime {
    /** The key of the row. */
    public static final String KEY = "now";

    /** Stands for the time in the report of a stream that has a backlog. No event is reported with a negative time. */
    public static final long BACKLOG = -1;

    /** A stream holds the clock this long after the last word of its backlog, since no node speaks for it while it changes nodes. */
    private static final long AFTER_BACKLOG_MILLIS = 3000;

    /** A tick counts as no more silence than this, so that an outage does not make every stream look idle. */
    private static final long LONGEST_TICK_MILLIS = 1000;

    /** A stream is ahead once it leads the slowest by this much. Live streams are closer, so they do not wait for each other. */
    public static final long AHEAD_MILLIS = 10_000;

    private static final int MOST_BYTES = 40_000 * Stream.BYTES;

    /** The report of a leap has its time added to this, which is far below the offer of any time that a calendar shows. */
    private static final long LEAP = -(3L << 61);

    private static final long MOST_LEAP = 1L << 50;

    /** For how long a leap waits for the next events of a stream that has a backlog. A bulk producer may have been left open. */
    private static final long LEAP_PATIENCE_MILLIS = 10_000;

    /** Holds the clock back when input starts, for the streams that have not been heard from yet. */
    public static final long UNHEARD_STREAM = 0;

    private static final Stream UNHEARD = new Stream(UNHEARD_STREAM, 0, 0);

    /** Stands for the stream in the report that the clock has not ticked for a long time. */
    public static final long OUTAGE_STREAM = 1;

    /** A gap between two ticks from which producers may have given up, as in a stop of the cluster or before a restore. */
    private static final long OUTAGE_MILLIS = 10_000;

    /** Comes first among the streams from an outage until the next event. Only a leap's newest time is negative too, and none is first. */
    private static final Stream OUTAGE = new Stream(OUTAGE_STREAM, -1, 0);

    /**
     * @param id a hash of its name
     * @param newest an {@link #offer} if this stands for a leap that the clock has yet to believe
     */
    private record Stream(long id, long newest, long silentMillis) {
        static final int BYTES = 3 * Long.BYTES;

        boolean isLeap() {
            return newest < BACKLOG;
        }

        Stream and(Stream other) {
            return new Stream(id, Math.max(newest, other.newest), Math.min(silentMillis, other.silentMillis));
        }

        Stream silentFor(long moreMillis) {
            return new Stream(id, newest, silentMillis + moreMillis);
        }
    }

    /**
     * What the row's reports come to.
     *
     * @param leaps those that no later report of their stream has settled
     * @param backlogs the streams that have been said to have one since the last tick
     * @param believed the times of the leaps that have turned out to be real
     */
    private record Known(Map<Long, Stream> streams, Map<Long, Stream> leaps, Set<Long> backlogs, List<Long> believed) {
        void believe(Stream leap) {
            believed.add(offer(leap.newest));
            streams.computeIfPresent(
                    leap.id, (_, stream) -> stream.and(new Stream(leap.id, offer(leap.newest), stream.silentMillis)));
        }

        List<Stream> all() {
            List<Stream> all = new ArrayList<>(streams.values());
            all.addAll(leaps.values());
            return all;
        }
    }

    final DeclaredSource source;

    /** The place of the reports' stage among those that the job declared. */
    final int stage;

    private final long latenessMillis;
    private long patienceMillis = Duration.ofSeconds(10).toMillis();

    private final IntegerField reportedTime;
    private final IntegerField reportedStream;

    private final IntegerField time;
    private final IntegerField newest;
    private final BytesField streams;
    private final DeclaredTimer tick;

    EventClock(DeclaredSource source, Duration lateness) {
        Definition.require(!lateness.isNegative(), "the lateness of " + source + " cannot be negative");
        Definition job = source.job;
        this.source = source;
        latenessMillis = lateness.toMillis();
        DeclaredTable table = (DeclaredTable) job.table(source.name + "_time");
        time = table.integer("time");
        newest = table.integer("newest");
        streams = table.bytes("streams", MOST_BYTES);
        tick = new DeclaredTimer(table, "tick", false, true);

        DeclaredSchema reports = job.addBuiltIn(new DeclaredSchema(job, "clock", source.name));
        StringField key = reports.string("key");
        reportedTime = reports.integer("time");
        reportedStream = reports.integer("stream");
        stage = job.stages.size();
        new DeclaredFlow(reports, reports.toString(), 0).keyBy(key).fold(table.name, table, this::report);
        tick.onFire(source.name + Catalog.TICK_SUFFIX, this::tick);
    }

    @Override
    public EventTime waitForStreams(Duration patience) {
        Definition.require(!patience.isNegative(), source + " cannot wait for its streams for a negative time");
        patienceMillis = patience.toMillis();
        return this;
    }

    public long latenessMillis() {
        return latenessMillis;
    }

    public long timeIn(RowView row) {
        return row.get(time);
    }

    /** The newest time of each stream, by the hash of its name. Call before the tick, which forgets the silent ones. */
    public Map<Long, Long> streamsIn(RowView row) {
        Map<Long, Long> times = new LinkedHashMap<>();
        for (Stream stream : unpack(row)) times.put(stream.id, stream.newest);
        return times;
    }

    /** Whether a stream with that newest time is well ahead of a clock that has just ticked. */
    public boolean isAhead(long newestMillis, long clockMillis) {
        return newestMillis - latenessMillis - AHEAD_MILLIS > Math.max(0, clockMillis);
    }

    /**
     * Whether the clock is about to tick for the first time after an outage, and no stream has given an event since. The silence
     * of all then says nothing of which streams have ended, so it must not count until one of them is back.
     */
    public boolean endsOutage(RowView row, long timeMillis) {
        return row.timer(tick) != 0
                && timeMillis - row.timer(tick) > OUTAGE_MILLIS
                && !awaitsInput(row)
                && unpack(row).stream().noneMatch(stream -> stream.silentMillis == 0);
    }

    /** Whether input has just started with one stream, and the clock waits only in case others follow. */
    public boolean awaitsStart(RowView row) {
        Collection<Stream> known = unpack(row);
        return known.size() == 2 && known.stream().anyMatch(stream -> stream.id == UNHEARD.id);
    }

    /** Whether no stream has given an event since an outage. */
    public boolean awaitsInput(RowView row) {
        return row.byteAt(streams, Long.BYTES) < 0;
    }

    /** Stands in a report for a time above 0 that counts only if it is not in the future. Applied twice, it gives that time. */
    public static long offer(long time) {
        return BACKLOG - time;
    }

    /**
     * Stands in a report for a time to which a stream has leapt at the end of a read task. It counts at once, unless the stream
     * has a backlog. Its next events then show whether the gap was real or the date was wrong.
     */
    public static long leap(long time) {
        return LEAP + Math.min(time, MOST_LEAP);
    }

    private void report(Tuple report, Row row, Context context) {
        long reported = report.get(reportedTime);
        if (reported > LEAP && reported <= LEAP + MOST_LEAP) {
            if (reported - LEAP <= context.timeMillis() && row.length(streams) > 0)
                append(row, new Stream(report.get(reportedStream), offer(reported - LEAP), 0));
            return;
        }
        if (reported < BACKLOG) {
            reported = offer(reported);
            if (reported > context.timeMillis()) return;
        }
        if (reported == BACKLOG && report.get(reportedStream) == OUTAGE_STREAM) {
            List<Stream> known = read(row).all();
            known.addFirst(OUTAGE);
            row.set(streams, pack(known));
            return;
        }
        if (reported != BACKLOG && awaitsInput(row))
            row.set(streams, pack(read(row).all()));
        long given = Math.clamp(reported, 0, context.timeMillis());
        long silent = reported == BACKLOG ? patienceMillis - AFTER_BACKLOG_MILLIS : 0;
        if (given > row.get(newest)) row.set(newest, given);
        if (row.length(streams) == 0) row.set(streams, pack(List.of(UNHEARD)));
        append(row, new Stream(report.get(reportedStream), given, silent));
        if (row.timer(tick) == 0) row.setTimer(tick, context.timeMillis());
    }

    private void append(Row row, Stream entry) {
        // Reports pile up while timers are paused.
        if (row.length(streams) == MOST_BYTES) row.set(streams, pack(read(row).all()));
        ((RowEditor) row).append(streams, pack(List.of(entry)));
    }

    private void tick(Tuple firing, Row row, Context context) {
        long passed = Math.min(context.timeMillis() - firing.get(tick.time()), LONGEST_TICK_MILLIS);
        boolean awaitsInput = awaitsInput(row);
        Known known = read(row);
        List<Stream> doubted = new ArrayList<>();
        for (Stream leap : known.leaps.values()) {
            if (known.backlogs.contains(leap.id) && leap.silentMillis < LEAP_PATIENCE_MILLIS)
                doubted.add(leap.silentFor(passed));
            else known.believe(leap);
        }
        for (long leap : known.believed) if (leap > row.get(newest)) row.set(newest, leap);
        List<Stream> heard = known.streams.values().stream()
                .map(stream -> awaitsInput && stream.newest > 0 ? stream : stream.silentFor(passed))
                .filter(stream -> stream.silentMillis < patienceMillis)
                .collect(Collectors.toCollection(ArrayList::new));
        long slowest = heard.stream().mapToLong(Stream::newest).min().orElse(row.get(newest));
        if (slowest > latenessMillis) row.set(time, Math.max(row.get(time), slowest - latenessMillis));
        if (awaitsInput && !heard.isEmpty()) heard.addFirst(OUTAGE);
        heard.addAll(doubted);
        row.set(streams, pack(heard));
        if (!heard.isEmpty()) row.setTimer(tick, context.timeMillis());
    }

    /** One for each stream, out of all its reports. */
    private Collection<Stream> unpack(RowView row) {
        return read(row).streams.values();
    }

    private Known read(RowView row) {
        var known = new Known(new LinkedHashMap<>(), new LinkedHashMap<>(), new HashSet<>(), new ArrayList<>());
        for (ByteBuffer in = ByteBuffer.wrap(row.get(streams)); in.remaining() >= Stream.BYTES; ) {
            Stream entry = new Stream(in.getLong(), in.getLong(), in.getLong());
            if (entry.isLeap()) {
                known.leaps.merge(entry.id, entry, (one, other) -> one.newest < other.newest ? one : other);
            } else if (!entry.equals(OUTAGE)) {
                known.streams.merge(entry.id, entry, Stream::and);
                if (entry.newest == 0 && entry.silentMillis == patienceMillis - AFTER_BACKLOG_MILLIS)
                    known.backlogs.add(entry.id);
                Stream leap = entry.newest > 0 ? known.leaps.remove(entry.id) : null;
                if (leap != null && entry.newest >= offer(leap.newest) - latenessMillis) known.believe(leap);
            }
        }
        return known;
    }

    private static byte[] pack(Collection<Stream> all) {
        ByteBuffer out = ByteBuffer.allocate(all.size() * Stream.BYTES);
        for (Stream stream : all) out.putLong(stream.id).putLong(stream.newest).putLong(stream.silentMillis);
        return out.array();
    }
}
