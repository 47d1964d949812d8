package io.tidetable.examples.counters;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import java.time.Duration;

/** Counts each video's plays and watch time, and lets other jobs copy both. */
public final class Counters implements Job {
    @Override
    public void define(JobBuilder job) {
        Source plays = job.source("plays");
        plays.key("viewer");
        StringField video = plays.key("video");
        IntegerField watched = plays.integer("watch_ms", 0);

        Table counts = job.table("video_counts");
        IntegerField views = counts.integer("views");
        IntegerField watchMs = counts.integer("watch_ms");

        plays.keyBy(video).fold("count", counts, (play, row, _) -> {
            row.add(views, 1);
            row.add(watchMs, play.get(watched));
        });
        counts.publish(Duration.ofMinutes(job.intParameter("feed_minutes", 2)), views, watchMs);
    }
}
