import io.tidetable.api.*;
import java.time.Duration;

/** A cart expires 10 s after its last click. After 7 s, a timer leaves a reminder in a table that does not expire. */
public final class Carts implements Job {
    @Override
    public void define(JobBuilder job) {
        boolean timed = job.intParameter("timed", 1) == 1;
        Source clicks = job.source("clicks");
        StringField user = clicks.key("user");

        Table carts = job.table("carts").expireAfter(Duration.ofSeconds(10));
        IntegerField items = carts.integer("items");
        Timer idle = carts.timer("idle_at");
        clicks.keyBy(user).fold("fill", carts, (click, row, context) -> {
            row.add(items, 1);
            if (timed) row.setTimer(idle, context.timeMillis() + 7_000);
        });

        Table reminders = job.table("reminders");
        IntegerField sent = reminders.integer("sent");
        idle.onFire("abandon", (timer, row, context) -> context.emit(timer))
                .keyBy(idle.key())
                .fold("remind", reminders, (timer, row, context) -> row.add(sent, 1));
    }
}
