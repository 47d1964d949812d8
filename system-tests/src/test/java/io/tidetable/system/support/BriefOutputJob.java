package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;
import java.util.List;

/**
 * Sends each event to the output {@code brief}, which keeps it for seconds, and to {@code lasting}. With the parameter
 * {@code follows} it is a follower instead, which counts the records of the outputs that are named there. It also copies
 * {@code notes}, whose changes are kept for seconds.
 */
public final class BriefOutputJob implements Job {
    @Override
    public void define(JobBuilder job) {
        String follows = job.parameter("follows", "");
        if (follows.isEmpty()) give(job);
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
    }

    private static void follow(JobBuilder job, String outputs) {
        job.copyOf("notes", "their_notes").integer("sum");
        var heard = job.table("heard");
        var sum = heard.integer("sum");
        for (String output : List.of("brief", "lasting")) {
            if (!outputs.contains(output)) continue;
            var records = job.follow(output);
            records.keyBy(records.key("key")).fold("hear_" + output, heard, (_, row, _) -> row.add(sum, 1));
        }
    }
}
