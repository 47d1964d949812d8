package io.tidetable.engine.definition;

import io.tidetable.api.BytesField;
import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.StringField;
import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.engine.window.Idleness;
import io.tidetable.wire.Catalog;
import java.time.Duration;

/** A source's event time as the job declared it. It wires the table and the stages of a {@link SourceWatermark} into the job. */
final class DeclaredClock implements EventTime {
    final DeclaredSource source;

    /** The place of the reports' stage among those that the job declared. */
    final int stage;

    final SourceWatermark watermark;

    private final DeclaredTable table;

    DeclaredClock(DeclaredSource source, IntegerField eventTime, Duration lateness) {
        Definition.require(!lateness.isNegative(), "the lateness of " + source + " cannot be negative");
        Definition job = source.job;
        this.source = source;
        long latenessMillis = lateness.toMillis();
        table = (DeclaredTable) job.table(source.name + "_time");
        IntegerField time = table.integer("time");
        IntegerField newest = table.integer("newest");
        BytesField streams = table.bytes("streams", SourceWatermark.MAX_BYTES);
        var tick = new DeclaredTimer(table, "tick", false, true);

        DeclaredSchema reports = job.addBuiltIn(new DeclaredSchema(job, "clock", source.name));
        StringField key = reports.string("key");
        IntegerField reportedTime = reports.integer("time");
        IntegerField reportedStream = reports.integer("stream");
        watermark = new SourceWatermark(
                eventTime,
                latenessMillis,
                new SourceWatermark.Fields(time, newest, streams, tick, reportedTime, reportedStream));
        stage = job.stages.size();
        new DeclaredFlow(reports, reports.toString(), 0)
                .keyBy(key)
                .fold(table.name, table, watermark.foldOfEarlierReports());
        tick.onFire(source.name + Catalog.TICK_SUFFIX, watermark::tick);
    }

    @Override
    public EventTime waitForStreams(Duration patience) {
        Definition.require(!patience.isNegative(), source + " cannot wait for its streams for a negative time");
        watermark.waitForStreams(patience.toMillis());
        return this;
    }

    @Override
    public EventTime advanceWhenIdle(Duration silence) {
        Definition.require(silence.toMillis() > 0, source + " needs a silence above 0 to count as idle");
        Definition.require(!watermark.advancesWhenIdle(), "advanceWhenIdle is called twice for " + source);
        watermark.advanceWhenIdle(new Idleness(table, silence.toMillis()));
        return this;
    }
}
