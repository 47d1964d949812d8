import io.tidetable.api.*;

/** Sums cents by key. Version 2 adds the optional field coupon. Version 3 drops the unused field agent. */
public final class Orders implements Job {
    @Override
    public void define(JobBuilder job) {
        int version = job.intParameter("v", 1);
        Source events = job.source("events");
        StringField k = events.key("k");
        IntegerField cents = events.integer("cents");
        if (version < 3) events.string("agent");
        if (version > 1) events.integer("coupon");
        Table sums = job.table("sums");
        IntegerField sum = sums.integer("sum");
        events.keyBy(k).fold("sum", sums, (event, row, context) -> row.add(sum, event.get(cents)));
    }
}
