package io.tidetable.system.kafka;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;

/** Counts the events of the source that its parameter names. */
public final class RenamedSourceJob implements Job {
    @Override
    public void define(JobBuilder job) {
        var in = job.source(job.parameter("source", ""));
        var totals = job.table("totals");
        var count = totals.integer("n");
        in.keyBy(in.key("k")).fold("count", totals, (_, row, _) -> row.add(count, 1));
    }
}
