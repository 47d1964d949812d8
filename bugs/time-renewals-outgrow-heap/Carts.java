import io.tidetable.api.*;
import java.time.Duration;

/** Rows of 50 KB, whose timer is due after 70 s and deletes them. They would expire after 72 s. */
public final class Carts implements Job {
    @Override
    public void define(JobBuilder job) {
        Source clicks = job.source("clicks");
        StringField user = clicks.key("user");
        Table carts = job.table("carts").expireAfter(Duration.ofSeconds(72));
        Timer idle = carts.timer("idle_at");
        BytesField content = carts.bytes("content", 50_000);
        Table totals = job.table("totals");
        IntegerField sent = totals.integer("reminders");
        Schema reminder = job.schema("reminder");
        StringField total = reminder.string("total");

        clicks.keyBy(user).fold("fill", carts, (click, row, context) -> {
            row.set(content, new byte[50_000]);
            row.setTimer(idle, context.timeMillis() + 70_000);
        });
        idle.onFire("abandon", (timer, row, context) -> {
                    context.emit(timer);
                    row.delete();
                })
                .map(reminder, (timer, to) -> to.set(total, "all"))
                .keyBy(total)
                .fold("remind", totals, (one, row, context) -> row.add(sent, 1));
    }
}
