package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.ShuffleBudget;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A watermark's tick is due in every epoch, so it must not use up a small ration. */
class RationedClockTest {
    private static final int USERS = 5;

    @AutoClose
    private final Rig rig = new Rig(RationedClockTest::posts, 1, 1);

    private static void posts(JobBuilder job) {
        Source posts = job.source("posts");
        StringField user = posts.key("user");
        IntegerField at = posts.integer("at");
        Table users = job.table("users");
        IntegerField posted = users.integer("posts");
        posts.keyBy(user)
                .inEventTime(posts.eventTime(at, Duration.ofSeconds(1)), at)
                .fold("post", users, (_, row, _) -> row.add(posted, 1));
    }

    @Test
    void recordsAreFoldedAtARationOfOne() {
        rig.shuffleBudget = new ShuffleBudget(ShuffleBudget.Work.ALL, ShuffleBudget.ANY, 1, ShuffleBudget.ANY);
        for (int user = 0; user < USERS; user++) rig.send("posts", Packing.pack("u" + user, Rig.time(0)));
        for (int epoch = 1; epoch < 60; epoch++)
            rig.send("posts", Packing.pack("trickle", Rig.time(epoch))).commit();

        for (int user = 0; user < USERS; user++)
            assertThat(rig.read("users", "u" + user)).containsExactly(1L);
    }
}
