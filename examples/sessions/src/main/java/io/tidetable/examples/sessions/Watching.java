package io.tidetable.examples.sessions;

import io.tidetable.api.BooleanField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Span;
import io.tidetable.api.Table;
import java.time.Duration;

/** Who is watching, and what. Sessions and views run in event time, so a replayed day gives what the live one did. */
public final class Watching implements Job {
    @Override
    public void define(JobBuilder job) {
        Plays plays = Plays.of(job, Duration.ofSeconds(job.intParameter("lateness_seconds", 30)));
        Sessions.define(job, plays, Duration.ofSeconds(job.intParameter("silence_seconds", 1800)));
        plays.source()
                .keyBy(plays.video())
                .inEventTime(plays.clock(), plays.at())
                .window(
                        "count",
                        job.table("recent_views"),
                        Span.sliding(Duration.ofMinutes(5), Duration.ofSeconds(10))
                                .complete())
                .count("views");

        // A timer on batch time. A moderator's update sets both fields, and the mute lifts with no event at all.
        Table mutes = job.table("mutes");
        BooleanField muted = mutes.bool("muted");
        mutes.timer("lifts_at").onFire("lift", (_, row, _) -> row.set(muted, false));
    }
}
