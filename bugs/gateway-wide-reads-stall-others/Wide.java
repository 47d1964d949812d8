import io.tidetable.api.*;

/** A table whose rows may be wide. */
public final class Wide implements Job {
    @Override
    public void define(JobBuilder job) {
        Source events = job.source("events");
        StringField k = events.key("k");
        Table rows = job.table("wide");
        IntegerField count = rows.integer("count");
        rows.string("pad", 600_000);
        events.keyBy(k).fold("count", rows, (event, row, context) -> row.add(count, 1));
    }
}
