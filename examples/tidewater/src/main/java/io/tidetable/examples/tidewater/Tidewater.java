package io.tidetable.examples.tidewater;

import io.tidetable.api.BooleanField;
import io.tidetable.api.Changes;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.Context;
import io.tidetable.api.FloatsField;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Output;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Tuple;
import java.time.Duration;

/**
 * Keeps per-viewer and per-video state current from a stream of events. A banned viewer's events reach no video.
 * With {@code output_seconds}, it has two outputs that are kept for so long: bans and activity.
 */
public final class Tidewater implements Job {
    enum Type {
        VIEW,
        WATCH,
        LIKE,
        REPORT
    }

    @Override
    public void define(JobBuilder job) {
        Events events = new Events(job.source("events"));
        Viewers viewers = new Viewers(job.table("viewers"), job.intParameter("N", 32), events);
        Tallies tallies = new Tallies(job.schema("tallies"), events);
        Videos videos = new Videos(job.table("videos"), tallies.counters);

        Flow counted = events.source.keyBy(events.viewer).fold("by_viewer", viewers.table, viewers::fold);
        counted.map(tallies.schema, tallies::ofEvent)
                .keyBy(tallies.video)
                .combine(tallies::merge)
                .fold("by_video", videos.table, videos::fold);

        int keepSeconds = job.intParameter("output_seconds", 0);
        int percent = job.intParameter("activity_percent", 100);
        if (keepSeconds == 0) return;
        announceBans(job.output("bans", Duration.ofSeconds(keepSeconds)), viewers);
        announceActivity(job.output("activity", Duration.ofSeconds(keepSeconds)), counted, events, percent);
    }

    /** A record for each ban, and for each that is lifted. */
    private static void announceBans(Output bans, Viewers viewers) {
        BooleanField banned = bans.bool("banned");
        Changes changes = viewers.table.changes();
        BooleanField was = changes.before(viewers.banned);
        BooleanField is = changes.after(viewers.banned);
        changes.filter(change -> change.get(was) != change.get(is)).sendTo(bans, (change, ban) -> {
            ban.set(bans.key(), change, changes.key());
            ban.set(banned, change.get(is));
        });
    }

    /** A sample of the events that counted, by viewer. */
    private static void announceActivity(Output activity, Flow counted, Events events, int percent) {
        StringField video = activity.string("video");
        ChoiceField<Type> type = activity.choice("type", Type.class);
        IntegerField ts = activity.integer("ts");
        counted.filter(event -> Math.floorMod(event.hash(events.video) + event.get(events.ts), 100) < percent)
                .sendTo(activity, (event, record) -> {
                    record.set(activity.key(), event, events.viewer);
                    record.set(video, event, events.video);
                    record.set(type, event.get(events.type));
                    record.set(ts, event.get(events.ts));
                });
    }

    private static final class Events {
        final Source source;
        final StringField viewer;
        final StringField video;
        final ChoiceField<Type> type;
        final IntegerField watchMs;
        final IntegerField ts;

        Events(Source source) {
            this.source = source;
            viewer = source.key("viewer");
            video = source.key("video");
            type = source.choice("type", Type.class);
            watchMs = source.integer("watch_ms", 0);
            ts = source.integer("ts");
        }
    }

    /** Stage 1: an ordered fold by viewer. */
    private static final class Viewers {
        final Table table;
        final Events events;
        final Counters counters;
        final IntegerField dropped;
        final BooleanField banned;
        final IntegerField watchAvg;
        final IntegerField abuseScore;
        final IntegerField lastTs;
        final StringField lastVideo;
        final FloatsField model;

        Viewers(Table table, int modelLength, Events events) {
            this.table = table;
            this.events = events;
            counters = new Counters(table);
            dropped = table.integer("dropped");
            declareModeration(table);
            banned = table.bool("banned");
            watchAvg = table.integer("watch_avg");
            abuseScore = table.integer("abuse_score");
            table.rankBy(abuseScore);
            lastTs = table.integer("last_ts");
            lastVideo = table.string("last_video");
            model = table.floats("model", modelLength);
        }

        void fold(Tuple event, Row viewer, Context context) {
            if (viewer.get(banned)) {
                viewer.add(dropped, 1);
                return;
            }
            Type type = event.get(events.type);
            long watchMs = event.get(events.watchMs);
            counters.count(viewer, type, watchMs);
            viewer.set(lastTs, event.get(events.ts));
            viewer.set(lastVideo, event, events.video);

            if (type == Type.WATCH) {
                viewer.add(watchAvg, Math.floorDiv(watchMs - viewer.get(watchAvg), 8));
                int element = (int) (event.crc32c(events.video) % model.length());
                float old = viewer.get(model, element);
                viewer.set(model, element, old + ((float) watchMs - old) / 8);
            }

            long penalty = type == Type.REPORT ? 100 : type == Type.WATCH && watchMs < 1000 ? 10 : 0;
            viewer.add(abuseScore, penalty - Math.floorDiv(viewer.get(abuseScore), 16));
            context.emit(event);
        }
    }

    /** What one or more events add to a video. */
    private static final class Tallies {
        final Schema schema;
        final Events events;
        final StringField video;
        final Counters counters;

        Tallies(Schema schema, Events events) {
            this.schema = schema;
            this.events = events;
            video = schema.string("video");
            counters = new Counters(schema);
        }

        void ofEvent(Tuple event, MutableTuple tally) {
            tally.set(video, event, events.video);
            counters.count(tally, event.get(events.type), event.get(events.watchMs));
        }

        void merge(MutableTuple into, Tuple from) {
            counters.add(into, from, counters);
        }
    }

    /** Stage 2: a combining fold by video. */
    private static final class Videos {
        final Table table;
        final Counters tallied;
        final Counters counters;
        final IntegerField dropped;
        final BooleanField blocked;

        Videos(Table table, Counters tallied) {
            this.table = table;
            this.tallied = tallied;
            counters = new Counters(table);
            dropped = table.integer("dropped");
            declareModeration(table);
            blocked = table.bool("blocked");
            table.rankBy(counters.byType[Type.VIEW.ordinal()]);
        }

        void fold(Tuple tally, Row video, Context context) {
            if (video.get(blocked)) video.add(dropped, tallied.events(tally));
            else counters.add(video, tally, tallied);
        }
    }

    /** The count of each type of event, and the time watched. */
    private static final class Counters {
        final IntegerField[] byType;
        final IntegerField watchMs;

        Counters(Schema schema) {
            byType = new IntegerField[] {
                schema.integer("views"), schema.integer("watches"), schema.integer("likes"), schema.integer("reports")
            };
            watchMs = schema.integer("watch_ms");
        }

        void count(MutableTuple into, Type type, long millis) {
            into.add(byType[type.ordinal()], 1);
            into.add(watchMs, millis);
        }

        void add(MutableTuple into, Tuple from, Counters theirs) {
            for (int type = 0; type < byType.length; type++) into.add(byType[type], from.get(theirs.byType[type]));
            into.add(watchMs, from.get(theirs.watchMs));
        }

        long events(Tuple of) {
            long sum = 0;
            for (IntegerField counter : byType) sum += of.get(counter);
            return sum;
        }
    }

    /** Only point updates write these. */
    private static void declareModeration(Table table) {
        table.integer("label");
        table.integer("strikes");
    }
}
