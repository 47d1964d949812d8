package io.tidetable.system.support;

import io.tidetable.api.Changes;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;

/** Touches wide rows in each way that a job can. Each source has the fields {@code user} and {@code number}. */
public final class WideRowsJob implements Job {
    public static final int ALARM_BONUS = 7;
    private static final int TEXT_BYTES = 4000;

    /** What a visit with that number leaves in the user's profile. */
    public static String text(String user, long number) {
        String word = user + ":" + number + " ";
        return word.repeat(TEXT_BYTES / word.length());
    }

    @Override
    public void define(JobBuilder job) {
        var profiles = job.table("profiles");
        var sum = profiles.integer("sum");
        var text = profiles.string("text", TEXT_BYTES);
        var alarm = profiles.timer("alarm");
        profiles.rankBy(sum);
        int extended = job.intParameter("extended", 0);
        if (extended > 0) profiles.floats("narrow", 16);
        if (extended > 1) profiles.floats("wide", 12_288);

        var visits = job.source("visits");
        var visitor = visits.key("user");
        var amount = visits.integer("number");
        visits.keyBy(visitor).fold("visit", profiles, (visit, row, _) -> {
            row.add(sum, visit.get(amount));
            row.set(text, text(visit.get(visitor), visit.get(amount)));
        });

        var alarms = job.source("alarms");
        var sleeper = alarms.key("user");
        var at = alarms.integer("number");
        alarms.keyBy(sleeper).fold("set", profiles, (setting, row, _) -> row.setTimer(alarm, setting.get(at)));

        var counts = job.schema("counts");
        var what = counts.string("what");
        var count = counts.integer("count");
        var rung = alarm.onFire("ring", (timer, row, context) -> {
                    row.add(sum, ALARM_BONUS);
                    context.emit(timer);
                })
                .map(counts, (_, to) -> {
                    to.set(what, "rung");
                    to.set(count, 1);
                });

        var probes = job.source("probes");
        var probed = probes.key("user");
        var weight = probes.integer("number");
        var found = probes.keyBy(probed).lookUp("probe", profiles, counts, (probe, row, context) -> {
            var to = context.blank();
            to.set(what, "found");
            to.set(count, probe.get(weight) * (row.get(sum) + row.get(text).hashCode()));
            context.emit(to);
        });

        var guests = job.source("guests");
        var guest = guests.key("user");
        var stay = guests.integer("number");
        var recent = job.table("recent").expireAfter(Duration.ofSeconds(3));
        var note = recent.string("text", TEXT_BYTES);
        guests.keyBy(guest)
                .fold("greet", recent, (event, row, _) -> row.set(note, text(event.get(guest), event.get(stay))));
        var changes = recent.changes();
        var lastNote = changes.before(note);
        var expired = changes.filter(change -> change.get(changes.cause()) == Changes.Cause.EXPIRY)
                .map(counts, (change, to) -> {
                    to.set(what, "expired");
                    to.set(count, change.get(lastNote).hashCode());
                });

        var totals = job.table("totals");
        var total = totals.integer("sum");
        rung.union(found, expired).keyBy(what).fold("count", totals, (each, row, _) -> row.add(total, each.get(count)));

        var drafts = job.source("drafts");
        var author = drafts.key("user");
        drafts.integer("number");
        var kept = job.table(job.parameter("drafts", "first_drafts"));
        var draft = kept.string("text", TEXT_BYTES);
        drafts.keyBy(author).fold("keep", kept, (event, row, _) -> row.set(draft, text(event.get(author), 0)));
    }
}
