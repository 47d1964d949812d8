package io.tidetable.examples.sessions;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import java.time.Duration;

/** @param at when the play began, in milliseconds since 1970 */
record Plays(Source source, StringField viewer, StringField video, IntegerField at, EventTime clock) {
    static Plays of(JobBuilder job, Duration lateness) {
        Source source = job.source("plays");
        StringField viewer = source.key("viewer");
        StringField video = source.key("video");
        IntegerField at = source.integer("at", 1);
        return new Plays(source, viewer, video, at, source.eventTime(at, lateness));
    }
}
