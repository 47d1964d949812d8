import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;

/** The named job of {@code faults/upgrade --rolling}. It counts and adds up the probe job's output, by key. */
public final class Tally implements Job {
    @Override
    public void define(JobBuilder job) {
        var changes = job.follow("changes");
        var key = changes.key("key");
        var after = changes.integer("after");
        var tallies = job.table("tallies");
        var count = tallies.integer("count");
        var sum = tallies.integer("sum");
        changes.keyBy(key).fold("tally", tallies, (change, row, context) -> {
            row.add(count, 1);
            row.add(sum, change.get(after));
        });
    }
}
