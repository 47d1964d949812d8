import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;

/**
 * The job that faults/upgrade leaves with unfinished work. Its second {@code edition} also reads "cents" as "amount". The third drops
 * "cents", and has "coupon" in place of the unrelated "agent". Until it is {@code mended}, its timer throws.
 */
public final class Orders implements Job {
    @Override
    public void define(JobBuilder job) {
        int edition = job.intParameter("edition", 1);
        boolean mended = job.intParameter("mended", 0) == 1;
        var orders = job.source("orders");
        var customer = orders.key("customer");
        var note = orders.string("note", 10_000);
        var cents = edition <= 2 ? orders.integer("cents") : null;
        var amount = edition >= 2 ? orders.integer("amount") : null;

        var balances = job.table("balances");
        var spent = balances.integer("spent");
        var receipts = job.output("receipts", Duration.ofDays(1));
        var text = receipts.string("text", 10_000);
        orders.keyBy(customer).fold("spend", balances, (order, row, context) -> {
            if (cents != null) row.add(spent, order.get(cents));
            if (amount != null) row.add(spent, order.get(amount));
        });
        orders.sendTo(receipts, (order, receipt) -> {
            receipt.set(receipts.key(), order.get(customer));
            receipt.set(text, order.get(note));
        });
        balances.publish(Duration.ofSeconds(10), spent);

        var clicks = job.source("clicks");
        var page = clicks.key("page");
        clicks.integer(edition <= 2 ? "agent" : "coupon");
        var pages = job.table("pages");
        var count = pages.integer("count");
        clicks.keyBy(page).fold("click", pages, (click, row, context) -> row.add(count, 1));

        var reminders = job.table("reminders");
        var sent = reminders.integer("sent");
        reminders.timer("due_at").onFire("remind", (timer, row, context) -> {
            if (!mended) throw new IllegalStateException("no mail server");
            row.add(sent, 1);
        });
    }
}
