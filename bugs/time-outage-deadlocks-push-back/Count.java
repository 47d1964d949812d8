import io.tidetable.api.*;
import java.time.Duration;

/** Counts each video's plays in event time. */
public final class Count implements Job {
    @Override
    public void define(JobBuilder job) {
        Source plays = job.source("plays");
        StringField video = plays.key("video");
        IntegerField at = plays.integer("at", 1);
        plays.string("note", 2000);
        EventTime clock = plays.eventTime(at, Duration.ofSeconds(1));
        Table videos = job.table("videos");
        IntegerField count = videos.integer("plays");
        plays.keyBy(video).inEventTime(clock, at).fold("count", videos, (play, row, context) -> row.add(count, 1));
    }
}
