package io.tidetable.examples.abuse;

import io.tidetable.api.BooleanField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;

/** Flags a video once enough of its views have led to reports. The views come from a copy of the counters job's table. */
public final class Abuse implements Job {
    private static final int MIN_REPORTS = 3;

    @Override
    public void define(JobBuilder job) {
        int percent = job.intParameter("flag_percent", 10);

        Source reports = job.source("reports");
        StringField reported = reports.key("video");

        Table counts = job.copyOf("video_counts", "abuse_counts");
        IntegerField views = counts.integer("views");

        Schema weighed = job.schema("weighed");
        StringField video = weighed.string("video");
        IntegerField viewsThen = weighed.integer("views");

        Table scores = job.table("abuse_scores");
        IntegerField reportCount = scores.integer("reports");
        BooleanField flagged = scores.bool("flagged");

        reports.keyBy(reported)
                .lookUp("weigh", counts, weighed, (report, row, context) -> {
                    MutableTuple out = context.blank();
                    out.set(video, report, reported);
                    out.set(viewsThen, row.get(views));
                    context.emit(out);
                })
                .keyBy(video)
                .fold("score", scores, (report, row, _) -> {
                    row.add(reportCount, 1);
                    long count = row.get(reportCount);
                    row.set(flagged, count >= MIN_REPORTS && 100 * count >= percent * report.get(viewsThen));
                });
    }
}
