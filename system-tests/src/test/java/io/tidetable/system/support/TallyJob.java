package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;

/** Counts how often each event is applied. With {@code strict}, its source has a higher lower bound and one more field. */
public final class TallyJob implements Job {
    @Override
    public void define(JobBuilder job) {
        int strict = job.intParameter("strict", 0);
        var events = job.source("events");
        var id = events.key("id");
        events.integer("size", strict);
        if (strict == 1) events.string("note");
        var tallies = job.table("tallies");
        var times = tallies.integer("times");
        events.keyBy(id).fold("count", tallies, (_, row, _) -> row.add(times, 1));
    }
}
