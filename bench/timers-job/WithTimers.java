import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.examples.tidewater.Tidewater;

/** Tidewater, and the timers of {@code tidetable bench --timers}. Each firing writes its row, sets its timer again and emits. */
public final class WithTimers implements Job {
    private static final long BUCKET_MILLIS = 50;
    private static final long LAST_BUCKET_MILLIS = 10_000;

    @Override
    public void define(JobBuilder job) {
        new Tidewater().define(job);

        var settings = job.source("alarms");
        var name = settings.key("name");
        var first = settings.integer("first");
        var every = settings.integer("every");
        var alarms = job.table("alarms");
        var period = alarms.integer("period");
        var rings = alarms.integer("rings");
        var due = alarms.timer("due");
        settings.keyBy(name).fold("set_alarm", alarms, (setting, row, _) -> {
            row.set(period, setting.get(every));
            row.setTimer(due, setting.get(first));
        });

        var counts = job.schema("counts");
        var delay = counts.string("delay");
        var count = counts.integer("count");
        var delays = job.table("delays");
        var firings = delays.integer("firings");
        due.onFire("ring", counts, (timer, row, context) -> {
                    row.add(rings, 1);
                    row.setTimer(due, timer.get(due.time()) + row.get(period));
                    long late = Math.min(context.timeMillis() - timer.get(due.time()), LAST_BUCKET_MILLIS);
                    var one = context.blank();
                    one.set(delay, Long.toString(Math.ceilDiv(late, BUCKET_MILLIS) * BUCKET_MILLIS));
                    one.set(count, 1);
                    context.emit(one);
                })
                .keyBy(delay)
                .combine((into, from) -> into.add(count, from.get(count)))
                .fold("count_delays", delays, (sum, row, _) -> row.add(firings, sum.get(count)));
    }
}
