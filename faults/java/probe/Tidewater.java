package probe;

import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.Table;
import java.util.List;

/** The Tidewater job, from its description, so that the same callers and the load generator can run beside the ledger. */
final class Tidewater {
    private static final List<String> COUNTERS = List.of("views", "watches", "likes", "reports");

    enum Type { VIEW, WATCH, LIKE, REPORT }

    private final JobBuilder job;

    Tidewater(JobBuilder job) {
        this.job = job;
    }

    void wire() {
        Source events = job.source("events");
        var viewer = events.key("viewer");
        var video = events.key("video");
        var type = events.choice("type", Type.class);
        var millis = events.integer("watch_ms", 0);
        var ts = events.integer("ts");

        Table viewers = job.table("viewers");
        var viewerCounters = COUNTERS.stream().map(viewers::integer).toList();
        var viewerMillis = viewers.integer("watch_ms");
        var viewerDropped = viewers.integer("dropped");
        viewers.integer("label");
        viewers.integer("strikes");
        var banned = viewers.bool("banned");
        var average = viewers.integer("watch_avg");
        var abuse = viewers.integer("abuse_score");
        var lastTs = viewers.integer("last_ts");
        var lastVideo = viewers.string("last_video");
        int size = job.intParameter("N", 32);
        var model = viewers.floats("model", size);

        var passed = events.keyBy(viewer).fold("viewer", viewers, (event, row, context) -> {
            if (row.get(banned)) {
                row.add(viewerDropped, 1);
                return;
            }
            long watched = event.get(millis);
            row.add(viewerCounters.get(event.get(type).ordinal()), 1);
            row.add(viewerMillis, watched);
            row.set(lastTs, event.get(ts));
            row.set(lastVideo, event, video);
            long penalty = event.get(type) == Type.REPORT ? 100 : 0;
            if (event.get(type) == Type.WATCH) {
                row.add(average, Math.floorDiv(watched - row.get(average), 8));
                int slot = Integer.remainderUnsigned((int) event.crc32c(video), size);
                row.set(model, slot, row.get(model, slot) + (watched - row.get(model, slot)) / 8);
                penalty = watched < 1000 ? 10 : 0;
            }
            row.add(abuse, penalty - Math.floorDiv(row.get(abuse), 16));
            context.emit(event);
        });

        var tally = job.schema("tally");
        var tallyVideo = tally.string("video");
        var tallyCounters = COUNTERS.stream().map(tally::integer).toList();
        var tallyMillis = tally.integer("watch_ms");

        Table videos = job.table("videos");
        var videoCounters = COUNTERS.stream().map(videos::integer).toList();
        var videoMillis = videos.integer("watch_ms");
        var videoDropped = videos.integer("dropped");
        videos.integer("label");
        videos.integer("strikes");
        var blocked = videos.bool("blocked");

        passed.map(tally, (event, one) -> {
                    one.set(tallyVideo, event, video);
                    one.set(tallyCounters.get(event.get(type).ordinal()), 1);
                    one.set(tallyMillis, event.get(millis));
                })
                .keyBy(tallyVideo)
                .combine((into, from) -> {
                    tallyCounters.forEach(counter -> into.add(counter, from.get(counter)));
                    into.add(tallyMillis, from.get(tallyMillis));
                })
                .fold("video", videos, (sum, row, context) -> {
                    boolean drop = row.get(blocked);
                    for (int n = 0; n < COUNTERS.size(); n++) {
                        row.add(drop ? videoDropped : videoCounters.get(n), sum.get(tallyCounters.get(n)));
                    }
                    row.add(videoMillis, drop ? 0 : sum.get(tallyMillis));
                });
    }
}
