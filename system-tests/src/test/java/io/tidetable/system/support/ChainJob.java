package io.tidetable.system.support;

import io.tidetable.api.Flow;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import java.time.Duration;

/**
 * One of three jobs, by its {@code role}. Each sums its own source into the table of that name.
 *
 * <ul>
 *   <li>"head" publishes its table unless {@code publish} is 0, and sends each event to an output.
 *   <li>"middle" publishes its copy of that table, which has a second field if {@code wide} is 1. It sums the output into
 *       {@code heard}. It notes in {@code altered} each copied row that changes, and in {@code missed} each of its own rows that
 *       is written while the copy lacks the anchor.
 *   <li>"tail" copies that copy.
 * </ul>
 *
 * If {@code spare} is 1, the job also has the table and the source of that name.
 */
public final class ChainJob implements Job {
    public static final String ANCHOR = "anchor";

    private static final Duration KEPT = Duration.ofHours(1);

    @Override
    public void define(JobBuilder job) {
        String role = job.parameter("role", "");
        boolean publishes = job.intParameter("publish", 1) == 1;
        boolean wide = job.intParameter("wide", 0) == 1;
        if (job.intParameter("spare", 0) == 1) sum(job, "spare");
        switch (role) {
            case "head" -> head(job, publishes);
            case "middle" -> middle(job, wide);
            default -> {
                sum(job, role);
                job.copyOf("middle_copy", "tail_copy").integer("sum");
            }
        }
    }

    private static void head(JobBuilder job, boolean publishes) {
        var events = job.source("head");
        var key = events.key("key");
        var amount = events.integer("sum");
        var table = job.table("head");
        var sum = table.integer("sum");
        var count = table.integer("count");
        events.keyBy(key).fold("add", table, (event, row, _) -> {
            row.add(sum, event.get(amount));
            row.add(count, 1);
        });
        if (publishes) table.publish(KEPT, sum, count);
        var seen = job.output("seen", KEPT);
        events.sendTo(seen, (event, out) -> out.set(seen.key(), event, key));
    }

    private static void middle(JobBuilder job, boolean wide) {
        var copy = job.copyOf("head", "middle_copy");
        var sum = copy.integer("sum");
        var changes = copy.changes();
        changes.after(sum);
        if (wide) changes.after(copy.integer("count"));
        copy.publish(KEPT, sum);
        count(
                job,
                changes.filter(change -> change.get(changes.existed()) && change.get(changes.exists())),
                changes.key(),
                "altered");

        var seen = job.follow("seen");
        count(job, seen, seen.key("key"), "heard");

        var own = sum(job, "middle").changes();
        var probes = job.schema("probes");
        var target = probes.string("target");
        var origin = probes.string("origin");
        var misses = own.map(probes, (change, probe) -> {
                    probe.set(target, ANCHOR);
                    probe.set(origin, change, own.key());
                })
                .keyBy(target)
                .lookUp("probe", copy, (probe, row, context) -> {
                    if (!row.exists()) context.emit(probe);
                });
        count(job, misses, origin, "missed");
    }

    private static Table sum(JobBuilder job, String name) {
        var events = job.source(name);
        var key = events.key("key");
        var amount = events.integer("sum");
        var table = job.table(name);
        var sum = table.integer("sum");
        events.keyBy(key).fold("add_" + name, table, (event, row, _) -> row.add(sum, event.get(amount)));
        return table;
    }

    private static void count(JobBuilder job, Flow flow, StringField key, String name) {
        var table = job.table(name);
        var sum = table.integer("sum");
        flow.keyBy(key).fold("count_" + name, table, (_, row, _) -> row.add(sum, 1));
    }
}
