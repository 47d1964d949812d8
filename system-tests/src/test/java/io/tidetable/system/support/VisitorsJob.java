package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;

/** Counts visits into the table that {@code table} names, which has a capped list. It does so in event time, so the job also has the table "visits_time". */
public final class VisitorsJob implements Job {
    @Override
    public void define(JobBuilder job) {
        var visits = job.source("visits");
        var page = visits.key("page");
        var at = visits.integer("at");
        var pages = job.table(job.parameter("table", "pages"));
        var count = pages.integer("count");
        pages.cappedList("visitors", 2, 4);
        visits.keyBy(page)
                .inEventTime(visits.eventTime(at, Duration.ofSeconds(1)), at)
                .fold("count", pages, (_, row, _) -> row.add(count, 1));
    }
}
