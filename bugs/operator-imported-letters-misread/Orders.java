import io.tidetable.api.*;

/** The first edition throws on every order. The mended ones have a further field. */
public final class Orders implements Job {
    @Override
    public void define(JobBuilder job) {
        String edition = job.parameter("edition", "first");
        Source orders = job.source("orders");
        StringField customer = orders.key("customer");
        if (edition.equals("middle")) orders.integer("coupon");
        IntegerField cents = orders.integer("cents");
        IntegerField items = orders.integer("items");
        if (edition.equals("last")) orders.integer("coupon");

        Table customers = job.table("customers");
        IntegerField spent = customers.integer("spent");
        IntegerField bought = customers.integer("bought");
        orders.keyBy(customer).fold("spend", customers, (order, row, context) -> {
            if (edition.equals("first")) throw new IllegalStateException("a bug");
            row.add(spent, order.get(cents));
            row.add(bought, order.get(items));
        });
    }
}
