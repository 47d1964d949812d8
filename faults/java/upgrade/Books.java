import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;

/** The follower of {@code Orders}, which faults/upgrade leaves paused. */
public final class Books implements Job {
    @Override
    public void define(JobBuilder job) {
        job.copyOf("balances", "copied_balances").integer("spent");

        var receipts = job.follow("receipts");
        var customer = receipts.key("key");
        var filed = job.table("filed");
        var count = filed.integer("count");
        receipts.keyBy(customer).fold("file", filed, (receipt, row, context) -> row.add(count, 1));
    }
}
