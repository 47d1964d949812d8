import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Table;

/** One ranked table, which only updates write. */
public final class Tops implements Job {
    @Override
    public void define(JobBuilder job) {
        Table tops = job.table("tops");
        tops.rankBy(tops.integer("last"));
    }
}
