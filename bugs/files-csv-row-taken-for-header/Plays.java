import io.tidetable.api.*;

/** Sums the seconds that each user has watched. */
public final class Plays implements Job {
    @Override
    public void define(JobBuilder job) {
        Source plays = job.source("plays");
        StringField user = plays.key("user");
        plays.string("video");
        IntegerField seconds = plays.integer("seconds");
        Table users = job.table("users");
        IntegerField watched = users.integer("watched");
        plays.keyBy(user).fold("sum", users, (event, row, context) -> row.add(watched, event.get(seconds)));
    }
}
