import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;

/** The named job of faults/upgrade. It gets the totals of {@code Plays} twice: as a copy, and by adding up an output. */
public final class Mirror implements Job {
    @Override
    public void define(JobBuilder job) {
        job.copyOf("totals", "copied_totals").integer("sum");

        var steps = job.follow("steps");
        var player = steps.key("key");
        var step = steps.integer("step");
        var totals = job.table("followed_totals");
        var sum = totals.integer("sum");
        steps.keyBy(player).fold("add_up", totals, (record, row, context) -> row.add(sum, record.get(step)));
    }
}
