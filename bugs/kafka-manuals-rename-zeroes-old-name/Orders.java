import io.tidetable.api.*;

/** Sums a price by key. Version 1 reads cents, version 2 both names, and version 3 amount. */
public final class Orders implements Job {
    @Override
    public void define(JobBuilder job) {
        int version = job.intParameter("v", 1);
        Source events = job.source("events");
        StringField k = events.key("k");
        IntegerField cents = version < 3 ? events.integer("cents") : null;
        IntegerField amount = version > 1 ? events.integer("amount") : null;
        Table sums = job.table("sums");
        IntegerField sum = sums.integer("sum");
        events.keyBy(k).fold("sum", sums, (event, row, context) ->
                row.add(sum, (cents == null ? 0 : event.get(cents)) + (amount == null ? 0 : event.get(amount))));
    }
}
