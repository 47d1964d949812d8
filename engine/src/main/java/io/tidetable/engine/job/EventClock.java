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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    private static final long AHEAD_MILLIS = 10_000;

    private static final int STREAM_BYTES = 3 * Long.BYTES;
    private static final int MOST_BYTES = 40_000 * STREAM_BYTES;

    /** Holds the clock back when input starts, for the streams that have not been heard from yet. */
    private static final Stream UNHEARD = new Stream(0, 0, 0);

    /** Stands for the stream in the report that the clock has not ticked for a long time. */
    public static final long OUTAGE_STREAM = 1;

    /** A gap between two ticks from which producers may have given up, as in a stop of the cluster or before a restore. */
    private static final long OUTAGE_MILLIS = 10_000;

    /** Comes first among the streams from an outage until the next event. No other's newest time is negative. */
    private static final Stream OUTAGE = new Stream(OUTAGE_STREAM, -1, 0);

    /** @param id a hash of its name */
    private record Stream(long id, long newest, long silentMillis) {
        Stream and(Stream other) {
            return new Stream(id, Math.max(newest, other.newest), Math.min(silentMillis, other.silentMillis));
        }

        Stream silentFor(long moreMillis) {
            return new Stream(id, newest, silentMillis + moreMillis);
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

    private void report(Tuple report, Row row, Context context) {
        long reported = report.get(reportedTime);
        if (reported < BACKLOG) {
            reported = offer(reported);
            if (reported > context.timeMillis()) return;
        }
        if (reported == BACKLOG && report.get(reportedStream) == OUTAGE_STREAM) {
            List<Stream> known = new ArrayList<>(unpack(row));
            known.addFirst(OUTAGE);
            row.set(streams, pack(known));
            return;
        }
        if (reported != BACKLOG && awaitsInput(row)) row.set(streams, pack(unpack(row)));
        long given = Math.clamp(reported, 0, context.timeMillis());
        long silent = reported == BACKLOG ? patienceMillis - AFTER_BACKLOG_MILLIS : 0;
        if (given > row.get(newest)) row.set(newest, given);
        if (row.length(streams) == 0) row.set(streams, pack(List.of(UNHEARD)));
        // Reports pile up while timers are paused.
        if (row.length(streams) == MOST_BYTES) row.set(streams, pack(unpack(row)));
        ((RowEditor) row).append(streams, pack(List.of(new Stream(report.get(reportedStream), given, silent))));
        if (row.timer(tick) == 0) row.setTimer(tick, context.timeMillis());
    }

    private void tick(Tuple firing, Row row, Context context) {
        long passed = Math.min(context.timeMillis() - firing.get(tick.time()), LONGEST_TICK_MILLIS);
        boolean awaitsInput = awaitsInput(row);
        List<Stream> heard = unpack(row).stream()
                .map(stream -> awaitsInput && stream.newest > 0 ? stream : stream.silentFor(passed))
                .filter(stream -> stream.silentMillis < patienceMillis)
                .collect(Collectors.toCollection(ArrayList::new));
        long slowest = heard.stream().mapToLong(Stream::newest).min().orElse(row.get(newest));
        if (slowest > latenessMillis) row.set(time, Math.max(row.get(time), slowest - latenessMillis));
        if (awaitsInput && !heard.isEmpty()) heard.addFirst(OUTAGE);
        row.set(streams, pack(heard));
        if (!heard.isEmpty()) row.setTimer(tick, context.timeMillis());
    }

    /** One for each stream, out of all its reports. */
    private Collection<Stream> unpack(RowView row) {
        Map<Long, Stream> byId = new LinkedHashMap<>();
        for (ByteBuffer in = ByteBuffer.wrap(row.get(streams)); in.remaining() >= STREAM_BYTES; ) {
            Stream stream = new Stream(in.getLong(), in.getLong(), in.getLong());
            if (!stream.equals(OUTAGE)) byId.merge(stream.id, stream, Stream::and);
        }
        return byId.values();
    }

    private static byte[] pack(Collection<Stream> all) {
        ByteBuffer out = ByteBuffer.allocate(all.size() * STREAM_BYTES);
        for (Stream stream : all) out.putLong(stream.id).putLong(stream.newest).putLong(stream.silentMillis);
        return out.array();
    }
}
