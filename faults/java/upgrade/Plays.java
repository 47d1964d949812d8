import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;

/** The job of faults/upgrade, which has its model. Until it is {@code mended}, two stages throw on negative points. */
public final class Plays implements Job {
    @Override
    public void define(JobBuilder job) {
        boolean mended = job.intParameter("mended", 0) == 1;
        var source = job.source("plays");
        var player = source.key("player");
        var at = source.integer("at");
        var points = source.integer("points");
        if (job.intParameter("wider", 0) == 1) source.integer("bonus");
        var clock = source.eventTime(at, Duration.ofMinutes(1)).waitForStreams(Duration.ZERO);
        // An event without points only moves the clock.
        var plays = source.filter(play -> play.get(points) != 0);

        var totals = job.table("totals");
        var sum = totals.integer("sum");
        plays.keyBy(player).fold("total", totals, (play, row, context) -> {
            if (play.get(points) < 0 && !mended) throw new IllegalArgumentException("negative points");
            row.add(sum, play.get(points));
        });

        // A row's trail depends on the order of its records and timers.
        var sessions = job.table("sessions");
        var trail = sessions.integer("trail");
        var closes = sessions.eventTimer("closes_at");
        plays.keyBy(player).inEventTime(clock, at).fold("watch", sessions, (play, row, context) -> {
            row.set(trail, (row.get(trail) * 31 + play.get(points)) & Integer.MAX_VALUE);
            row.setTimer(closes, play.get(at) + 20_500);
        });
        closes.onFire("close", (timer, row, context) -> row.set(trail, row.get(trail) * 31 & Integer.MAX_VALUE));

        var ranks = job.table("ranks");
        ranks.integer("rank");
        var seen = job.table("seen").expireAfter(Duration.ofDays(1));
        var times = seen.integer("times");
        plays.keyBy(player)
                .inEventTime(clock, at)
                .lookUp("rank", ranks, (play, row, context) -> {
                    if (play.get(points) < 0 && !mended) throw new IllegalArgumentException("negative points");
                    context.emit(play);
                })
                .keyBy(player)
                .fold("see", seen, (play, row, context) -> row.add(times, 1));

        // Kafka and files fill this source. Each page's visits are numbered from 0.
        var visits = job.source("visits");
        var page = visits.key("page");
        var number = visits.integer("number");
        var views = job.table("views");
        var count = views.integer("count");
        var misplaced = views.integer("misplaced");
        visits.keyBy(page).fold("view", views, (visit, row, context) -> {
            if (visit.get(number) != row.get(count)) row.add(misplaced, 1);
            row.add(count, 1);
        });

        // Updates set these timers.
        var alarms = job.table("alarms");
        var rung = alarms.integer("rung");
        alarms.timer("rings_at").onFire("ring", (timer, row, context) -> row.add(rung, 1));

        var changes = totals.changes();
        var before = changes.before(sum);
        var after = changes.after(sum);
        var audits = job.table("audits");
        var writes = audits.integer("writes");
        changes.keyBy(changes.key()).fold("audit", audits, (change, row, context) -> row.add(writes, 1));
        var steps = job.output("steps", Duration.ofDays(1));
        var step = steps.integer("step");
        changes.sendTo(steps, (change, record) -> {
            record.set(steps.key(), change, changes.key());
            record.set(step, change.get(after) - change.get(before));
        });
        totals.publish(Duration.ofMinutes(10), sum);
    }
}
