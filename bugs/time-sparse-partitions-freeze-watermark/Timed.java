import io.tidetable.api.*;
import java.time.Duration;

/** Counts each key's events in event time, with a lateness of 30 s and the default waits. */
public final class Timed implements Job {
    @Override
    public void define(JobBuilder job) {
        Source events = job.source("events");
        StringField k = events.key("k");
        IntegerField at = events.integer("at");
        EventTime clock = events.eventTime(at, Duration.ofSeconds(30));
        Table counts = job.table("counts");
        IntegerField count = counts.integer("count");
        events.keyBy(k).inEventTime(clock, at).fold("count", counts, (event, row, context) -> row.add(count, 1));
    }
}
