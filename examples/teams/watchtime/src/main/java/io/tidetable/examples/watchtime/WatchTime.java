package io.tidetable.examples.watchtime;

import io.tidetable.api.DoubleField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;

/** Models how long each viewer watches, as a moving average of their plays. It shares nothing with the other jobs. */
public final class WatchTime implements Job {
    private static final double WEIGHT_OF_NEWEST = 0.125;

    @Override
    public void define(JobBuilder job) {
        Source plays = job.source("plays");
        StringField viewer = plays.key("viewer");
        plays.key("video");
        IntegerField watched = plays.integer("watch_ms", 0);

        Table models = job.table("watch_models");
        DoubleField expectedMs = models.real("expected_ms");

        plays.keyBy(viewer).fold("learn", models, (play, row, _) -> {
            double weight = row.exists() ? WEIGHT_OF_NEWEST : 1;
            row.add(expectedMs, weight * (play.get(watched) - row.get(expectedMs)));
        });
    }
}
