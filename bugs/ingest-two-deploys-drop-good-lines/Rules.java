import io.tidetable.api.*;
public final class Rules implements Job {
    @Override public void define(JobBuilder job) {
        Source events = job.source("events");
        StringField k = events.key("user");
        IntegerField n = events.integer("n", job.intParameter("least", 0));
        if (job.intParameter("key", 0) > 0) events.key("region");
        Table counts = job.table("counts");
        IntegerField count = counts.integer("count");
        events.keyBy(k).fold("count", counts, (e, row, c) -> { row.add(count, 1); });
    }
}
