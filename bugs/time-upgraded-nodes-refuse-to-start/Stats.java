import io.tidetable.api.*;
import java.time.Duration;

/** Drops a viewer's repeats within a second, and then counts what each creator's videos got. Viewers and creators are all users. */
public final class Stats implements Job {
    @Override
    public void define(JobBuilder job) {
        Source plays = job.source("plays");
        StringField viewer = plays.key("viewer");
        StringField creator = plays.key("creator");
        IntegerField at = plays.integer("at", 1);
        EventTime clock = plays.eventTime(at, Duration.ofSeconds(30)).waitForStreams(Duration.ZERO);

        Table users = job.table("users");
        IntegerField last = users.integer("last_at");
        String name = job.parameter("count_in", "users");
        Table creators = name.equals("users") ? users : job.table(name);
        IntegerField count = creators.integer("plays");

        plays.keyBy(viewer)
                .inEventTime(clock, at)
                .fold("dedupe", users, (play, row, context) -> {
                    if (play.get(at) - row.get(last) < 1000) return;
                    row.set(last, play.get(at));
                    context.emit(play);
                })
                .keyBy(creator)
                .inEventTime(clock, at)
                .fold("count", creators, (play, row, context) -> row.add(count, 1));
    }
}
