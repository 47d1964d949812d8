package io.tidetable.examples.windows;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import io.tidetable.api.*;

/** What each video has had lately, by the times in Tidewater's events. */
public final class Windows implements Job {
    enum Type {
        VIEW,
        WATCH,
        LIKE,
        REPORT
    }

    @Override
    public void define(JobBuilder job) {
        Source events = job.source("events");
        StringField viewer = events.key("viewer");
        StringField video = events.key("video");
        ChoiceField<Type> type = events.choice("type", Type.class);
        IntegerField watchMs = events.integer("watch_ms", 0);
        IntegerField ts = events.integer("ts");
        EventTime clock = events.eventTime(ts, ofSeconds(10)).waitForStreams(ofSeconds(0));
        KeyedFlow byVideo = events.keyBy(video).inEventTime(clock, ts);
        Table videos = job.table("videos");
        Window lately = byVideo.window("lately", videos, Span.sliding(ofMinutes(5), ofSeconds(10)));
        videos.rankBy(lately.where(event -> event.get(type) == Type.VIEW).count("views_5m"));
        Window hour = byVideo.window("hour", videos, Span.sliding(ofHours(1), ofMinutes(1)));
        hour.sum("watch_ms_1h", watchMs);
        hour.distinct("viewers_1h", viewer);
        hour.where(event -> event.get(type) == Type.WATCH).quantile("watch_ms_p95_1h", watchMs, 0.95);
        videos.keepHistory(ofDays(30), videos.bool("blocked"), videos.integer("label"));
    }
}
