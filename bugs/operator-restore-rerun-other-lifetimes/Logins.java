import io.tidetable.api.*;
import java.time.Duration;

/** Sessions that expire, and some further tables, so that a restore takes a few epochs. */
public final class Logins implements Job {
    @Override
    public void define(JobBuilder job) {
        Source logins = job.source("logins");
        StringField user = logins.key("user");
        for (int i = -1; i < 6; i++) {
            String name = i < 0 ? "sessions" : "t" + i;
            Table table = job.table(name);
            if (i < 0) table.expireAfter(Duration.ofSeconds(job.intParameter("seconds", 70)));
            IntegerField seen = table.integer("seen");
            logins.keyBy(user).fold(name, table, (login, row, context) -> row.add(seen, 1));
        }
    }
}
