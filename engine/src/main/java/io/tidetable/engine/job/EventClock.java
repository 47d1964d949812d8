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
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

    /** @param id a hash of its name */
    private record Stream(long id, long newest, long silentMillis) {
        Stream and(Stream other) {
            return new Stream(id, Math.max(newest, other.newest), Math.min(silentMillis, other.silentMillis));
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
        List<Stream> heard = unpack(row).stream()
                .map(stream -> new Stream(stream.id, stream.newest, stream.silentMillis + passed))
                .filter(stream -> stream.silentMillis < patienceMillis)
                .toList();
        long slowest = heard.stream().mapToLong(Stream::newest).min().orElse(row.get(newest));
        if (slowest > latenessMillis) row.set(time, Math.max(row.get(time), slowest - latenessMillis));
        row.set(streams, pack(heard));
        if (!heard.isEmpty()) row.setTimer(tick, context.timeMillis());
    }

    /** One for each stream, out of all its reports. */
    private Collection<Stream> unpack(RowView row) {
        Map<Long, Stream> byId = new LinkedHashMap<>();
        for (ByteBuffer in = ByteBuffer.wrap(row.get(streams)); in.remaining() >= STREAM_BYTES; ) {
            Stream stream = new Stream(in.getLong(), in.getLong(), in.getLong());
            byId.merge(stream.id, stream, Stream::and);
        }
        return byId.values();
    }

    private static byte[] pack(Collection<Stream> all) {
        ByteBuffer out = ByteBuffer.allocate(all.size() * STREAM_BYTES);
        for (Stream stream : all) out.putLong(stream.id).putLong(stream.newest).putLong(stream.silentMillis);
        return out.array();
    }
}
