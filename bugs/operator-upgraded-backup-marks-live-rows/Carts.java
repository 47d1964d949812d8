import io.tidetable.api.*;
import java.time.Duration;

public final class Carts implements Job {
    @Override
    public void define(JobBuilder job) {
        Source clicks = job.source("clicks");
        StringField user = clicks.key("user");
        Table carts = job.table("carts").expireAfter(Duration.ofSeconds(job.intParameter("seconds", 60)));
        IntegerField items = carts.integer("items");
        Timer idle = carts.timer("idle_at");
        clicks.keyBy(user).fold("fill", carts, (click, row, context) -> {
            row.add(items, 1);
            row.setTimer(idle, context.timeMillis() + 1000);
        });
        idle.onFire("remind", (timer, row, context) -> row.add(items, 0));
        Changes changes = carts.changes();
        Table history = job.table("history");
        IntegerField seen = history.integer("changes");
        changes.keyBy(changes.key()).fold("note", history, (change, row, context) -> row.add(seen, 1));
    }
}
