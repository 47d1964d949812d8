package io.tidetable.system.kafka;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;

/** Counts visits in event time, and waits for no silent stream. Its output has the key of each user who is flagged. */
public final class VisitsJob implements Job {
    @Override
    public void define(JobBuilder job) {
        var visits = job.source("visits");
        var user = visits.key("user");
        var at = visits.integer("at");
        var users = job.table("users");
        var count = users.integer("visits");
        var flagged = users.bool("flagged");
        visits.keyBy(user)
                .inEventTime(visits.eventTime(at, Duration.ofSeconds(1)).waitForStreams(Duration.ZERO), at)
                .fold("count", users, (_, row, _) -> row.add(count, 1));

        var flags = job.output("flags", Duration.ofMinutes(10));
        var changes = users.changes();
        var is = changes.after(flagged);
        changes.filter(change -> change.get(is))
                .sendTo(flags, (change, flag) -> flag.set(flags.key(), change, changes.key()));
    }
}
