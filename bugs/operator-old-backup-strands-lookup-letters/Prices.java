import io.tidetable.api.*;
import java.time.Duration;

public final class Prices implements Job {
    @Override
    public void define(JobBuilder job) {
        boolean mended = job.intParameter("mended", 0) == 1;
        Source orders = job.source("orders");
        StringField item = orders.key("item");
        IntegerField at = orders.integer("at");
        EventTime clock = orders.eventTime(at, Duration.ofSeconds(1));
        Table prices = job.table("prices");
        prices.integer("cents");
        Table sold = job.table("sold");
        IntegerField count = sold.integer("count");

        KeyedFlow byItem = orders.keyBy(item);
        if (job.intParameter("timed", 1) == 1) byItem = byItem.inEventTime(clock, at);
        byItem.lookUp("price", prices, (order, row, context) -> {
                    if (!mended) throw new IllegalStateException("a bug");
                    context.emit(order);
                })
                .keyBy(item)
                .fold("sell", sold, (order, row, context) -> row.add(count, 1));
    }
}
