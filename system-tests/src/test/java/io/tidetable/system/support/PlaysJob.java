package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;
import java.util.List;

/** Three sources, each of which counts plays in its own event time, and waits for its streams for as long as is usual. */
public final class PlaysJob implements Job {
    @Override
    public void define(JobBuilder job) {
        for (String name : List.of("posts", "producers", "files")) {
            var plays = job.source(name);
            var user = plays.key("user");
            var at = plays.integer("at");
            var counts = job.table(name + "_counts");
            var count = counts.integer("plays");
            plays.keyBy(user)
                    .inEventTime(plays.eventTime(at, Duration.ZERO), at)
                    .fold("count_" + name, counts, (_, row, _) -> row.add(count, 1));
        }
    }
}
