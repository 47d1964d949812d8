package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Source;
import io.tidetable.api.Within;
import java.time.Duration;

/** Counts each viewer's impressions by whether a click followed within ten minutes. */
public final class ClicksJob implements Job {
    @Override
    public void define(JobBuilder job) {
        Source impressions = job.source("impressions");
        var viewer = impressions.key("viewer");
        var outcomes = job.schema("outcomes");
        var who = outcomes.string("viewer");
        var wasClicked = outcomes.bool("clicked");
        var viewers = job.table("viewers");
        var clicked = viewers.integer("clicked");
        var ignored = viewers.integer("ignored");

        byId(impressions)
                .leftJoin(
                        "recent",
                        byId(job.source("clicks")),
                        Within.after(Duration.ofMinutes(10)),
                        outcomes,
                        (shown, click, to) -> {
                            to.set(who, shown, viewer);
                            to.set(wasClicked, click != null);
                        })
                .keyBy(who)
                .fold("count", viewers, (outcome, row, _) -> row.add(outcome.get(wasClicked) ? clicked : ignored, 1));
    }

    private static KeyedFlow byId(Source source) {
        var at = source.integer("at");
        return source.keyBy(source.key("id"))
                .inEventTime(source.eventTime(at, Duration.ofSeconds(1)).waitForStreams(Duration.ZERO), at);
    }
}
