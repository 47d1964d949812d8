import io.tidetable.api.*;

public final class Orders implements Job {
    @Override
    public void define(JobBuilder job) {
        Source events = job.source("events");
        StringField key = events.key("k");
        IntegerField price = events.integer("price");
        if (job.intParameter("coupons", 0) > 0) events.string("coupon");
        Table totals = job.table("totals");
        IntegerField count = totals.integer("count"), sum = totals.integer("sum");
        events.keyBy(key).fold("add", totals, (event, row, context) -> {
            row.add(count, 1);
            row.add(sum, event.get(price));
        });
    }
}
