package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;

/**
 * An upstream that sums amounts into the published table {@code levels}, and sends each event to an output. The parameters
 * {@code output} and {@code field} name that output and its field, and {@code publishes=no} keeps the table private.
 * With {@code follows} it is their follower instead, which counts
 * each key's changes, and sums the records. Plays wait in the upstream's event time, and the follower then counts them by viewer.
 */
public final class BansJob implements Job {
    @Override
    public void define(JobBuilder job) {
        if (job.parameter("follows", "").isEmpty()) give(job);
        else follow(job);
    }

    private static void give(JobBuilder job) {
        var events = job.source("events");
        var key = events.key("key");
        var amount = events.integer("amount");
        var levels = job.table("levels");
        var sum = levels.integer("sum");
        events.keyBy(key).fold("add", levels, (event, row, _) -> row.add(sum, event.get(amount)));
        if (job.parameter("publishes", "yes").equals("yes")) levels.publish(Duration.ofHours(1), sum);
        var plays = job.source("plays");
        var viewer = plays.key("viewer");
        var at = plays.integer("at");
        var seen = job.output("seen", Duration.ofHours(1));
        plays.keyBy(plays.key("video"))
                .inEventTime(plays.eventTime(at, Duration.ofSeconds(1)), at)
                .fold("pass", job.table("videos"), (play, _, context) -> context.emit(play))
                .sendTo(seen, (play, record) -> record.set(seen.key(), play, viewer));

        var bans = job.output(job.parameter("output", "bans"), Duration.ofHours(1));
        var days = bans.integer(job.parameter("field", "days"));
        var reason = bans.string("reason");
        events.sendTo(bans, (event, ban) -> {
            ban.set(bans.key(), event, key);
            ban.set(days, event.get(amount));
            if (event.get(amount) > 0) ban.set(reason, "spam");
        });
    }

    private static void follow(JobBuilder job) {
        var copy = job.copyOf("levels", "levels_copy");
        var changes = copy.changes();
        changes.after(copy.integer("sum"));
        var changed = job.table("changed");
        var times = changed.integer("sum");
        changes.keyBy(changes.key()).fold("count", changed, (_, row, _) -> row.add(times, 1));
        var seen = job.follow("seen");
        var viewers = job.table("viewers");
        var views = viewers.integer("sum");
        seen.keyBy(seen.key("key")).fold("see", viewers, (_, row, _) -> row.add(views, 1));

        var bans = job.follow("bans");
        var days = bans.integer("days");
        bans.key("reason");
        var banned = job.table("banned");
        var sum = banned.integer("sum");
        bans.keyBy(bans.key("key")).fold("ban", banned, (ban, row, _) -> row.add(sum, ban.get(days)));
    }
}
