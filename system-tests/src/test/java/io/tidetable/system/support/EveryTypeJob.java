package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.DayOfWeek;
import java.time.Duration;

/**
 * A job with all that a backup must carry: fields of every type, rows that expire, a table that is kept by their changes,
 * and timers. Each expiry and each firing leaves a count. It throws on a negative {@code whole} unless {@code mended} is 1.
 */
public final class EveryTypeJob implements Job {
    public static final int TEXT_BYTES = 12;
    public static final int FLOATS = 3;
    static final long LIFETIME_MILLIS = 3000;

    @Override
    public void define(JobBuilder job) {
        boolean mended = job.intParameter("mended", 0) == 1;
        var things = job.source("things");
        var id = things.key("id");
        var whole = things.integer("whole");
        var real = things.real("real");
        var flag = things.bool("flag");
        var text = things.string("text", TEXT_BYTES);
        var blob = things.bytes("blob", TEXT_BYTES);
        var vector = things.floats("vector", FLOATS);
        var day = things.choice("day", DayOfWeek.class);

        var sessions = job.table("sessions").expireAfter(Duration.ofMillis(LIFETIME_MILLIS));
        var sessionText = sessions.string("text", TEXT_BYTES);
        things.keyBy(id).fold("visit", sessions, (thing, row, _) -> row.set(sessionText, thing, text));

        var kept = job.table("kept");
        var keptWhole = kept.integer("whole");
        var keptReal = kept.real("real");
        var keptFlag = kept.bool("flag");
        var keptText = kept.string("text", TEXT_BYTES);
        var keptBlob = kept.bytes("blob", TEXT_BYTES);
        var keptVector = kept.floats("vector", FLOATS);
        var keptDay = kept.choice("day", DayOfWeek.class);
        var events = kept.integer("events");
        var rung = kept.integer("rung");
        var alarm = kept.timer("alarm");
        things.keyBy(id).fold("keep", kept, (thing, row, context) -> {
            if (thing.get(whole) < 0 && !mended) throw new IllegalArgumentException("negative");
            row.set(keptWhole, thing.get(whole));
            row.set(keptReal, thing.get(real));
            row.set(keptFlag, thing.get(flag));
            row.set(keptText, thing, text);
            row.set(keptBlob, thing, blob);
            for (int i = 0; i < FLOATS; i++) row.set(keptVector, i, thing.get(vector, i));
            row.set(keptDay, thing.get(day));
            row.add(events, 1);
            row.setTimer(alarm, context.timeMillis() + LIFETIME_MILLIS);
        });
        alarm.onFire("ring", (_, row, _) -> row.add(rung, 1));

        var tallies = job.table("tallies");
        var opened = tallies.integer("opened");
        var closed = tallies.integer("closed");
        var lastText = tallies.string("last_text", TEXT_BYTES);
        var changes = sessions.changes();
        var textBefore = changes.before(sessionText);
        changes.keyBy(changes.key()).fold("tally", tallies, (change, row, _) -> {
            row.add(change.get(changes.exists()) ? opened : closed, 1);
            row.set(lastText, change, textBefore);
        });
    }
}
