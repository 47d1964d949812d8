import io.tidetable.api.*;
import java.time.Duration;
public final class Wide implements Job {
    @Override public void define(JobBuilder job) {
        int length = job.intParameter("length", 3072);
        Source events = job.source("events");
        StringField k = events.key("user");
        StringField kind = events.string("kind");
        IntegerField n = events.integer("n");
        Table counts = job.table("counts");
        IntegerField count = counts.integer("count");
        counts.floats("embedding", length);
        Flow f = events.keyBy(k).fold("count", counts, (e, row, c) -> { row.add(count, 1); c.emit(e); });
        Output out = job.output("out", Duration.ofHours(1));
        IntegerField on = out.integer("n");
        out.floats("embedding", length);
        f.sendTo(out, (e, r) -> { r.set(out.key(), e, k); r.set(on, e.get(n)); });
    }
}
