import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;

/** Makes a row for each event's key. The schemas of the script have other fields than the job, and only some have n. */
public final class Keys implements Job {
    enum Kind { VIEW, LIKE, REPORT }

    @Override
    public void define(JobBuilder job) {
        var events = job.source("events");
        var key = events.key("k");
        events.optional(events.integer("n"));
        events.choice("kind", Kind.class);
        events.integer("price.units");
        var seen = job.table("seen");
        var count = seen.integer("count");
        events.keyBy(key).fold("count", seen, (event, row, context) -> row.add(count, 1));
    }
}
