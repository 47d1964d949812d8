package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;
import java.util.List;

/**
 * Sends each event to the output {@code brief}, which keeps it for seconds, and to {@code lasting}. With the parameter
 * {@code follows} it is a follower instead, which counts the records of the outputs that are named there. It also copies
 * {@code notes}, whose changes are kept for seconds, and passes the changes of {@code marks} on from {@code marked}
 * to {@code relayed}. With {@code counts} it is a third job, which counts the records of those two, or copies {@code marks}.
 */
public final class BriefOutputJob implements Job {
    @Override
    public void define(JobBuilder job) {
        String follows = job.parameter("follows", "");
        String counts = job.parameter("counts", "");
        if (counts.contains("copies")) job.copyOf("marks", "their_marks").integer("sum");
        if (!counts.isEmpty()) count(job, "last", List.of("relayed", "marked"), counts);
        else if (follows.isEmpty()) give(job);
        else follow(job, follows);
    }

    private static void give(JobBuilder job) {
        var events = job.source("events");
        var key = events.key("key");
        events.integer("amount");
        var brief = job.output("brief", Duration.ofSeconds(2));
        events.sendTo(brief, (event, record) -> record.set(brief.key(), event, key));
        var lasting = job.output("lasting", Duration.ofHours(1));
        events.sendTo(lasting, (event, record) -> record.set(lasting.key(), event, key));
        var notes = job.table("notes");
        notes.publish(Duration.ofSeconds(5), notes.integer("sum"));
        var marks = job.table("marks");
        marks.publish(Duration.ofHours(1), marks.integer("sum"));
        var mark = marks.changes().key();
        var marked = job.output("marked", Duration.ofHours(1));
        marks.changes().sendTo(marked, (change, record) -> record.set(marked.key(), change, mark));
    }

    private static void follow(JobBuilder job, String outputs) {
        job.copyOf("notes", "their_notes").integer("sum");
        var marked = job.follow("marked");
        var mark = marked.key("key");
        var relayed = job.output("relayed", Duration.ofHours(1));
        marked.sendTo(relayed, (event, record) -> record.set(relayed.key(), event, mark));
        count(job, "heard", List.of("brief", "lasting"), outputs);
    }

    private static void count(JobBuilder job, String table, List<String> known, String outputs) {
        var heard = job.table(table);
        var sum = heard.integer("sum");
        for (String output : known) {
            if (!outputs.contains(output)) continue;
            var records = job.follow(output);
            records.keyBy(records.key("key")).fold("hear_" + output, heard, (_, row, _) -> row.add(sum, 1));
        }
    }
}
