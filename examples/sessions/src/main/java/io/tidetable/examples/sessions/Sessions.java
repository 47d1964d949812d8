package io.tidetable.examples.sessions;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Output;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import java.time.Duration;

/** A viewer's open session is a row of {@code sessions}. After a silence it moves to {@code past_sessions}, as VIEWER@START, and an output tells of it. */
final class Sessions {
    private Sessions() {}

    static void define(JobBuilder job, Plays plays, Duration silence) {
        Table open = job.table("sessions");
        IntegerField startedAt = open.integer("started_at");
        IntegerField count = open.integer("plays");
        Timer closes = open.eventTimer("closes_at");
        plays.source()
                .keyBy(plays.viewer())
                .inEventTime(plays.clock(), plays.at())
                .fold("watch", open, (play, row, _) -> {
                    long at = play.get(plays.at());
                    // Only a late play that is sent again can be so old. Its own session has been closed.
                    if (row.exists() && at <= row.get(startedAt) - silence.toMillis()) return;
                    if (!row.exists() || at < row.get(startedAt)) row.set(startedAt, at);
                    row.add(count, 1);
                    row.setTimer(closes, at + silence.toMillis());
                });

        Output ended = job.output("ended_sessions", Duration.ofDays(1));
        StringField id = ended.key();
        IntegerField endedMillis = ended.integer("millis");
        IntegerField endedPlays = ended.integer("plays");
        Flow closed = closes.onFire("close", ended, (timer, row, context) -> {
            MutableTuple session = context.blank();
            session.set(id, timer.get(closes.key()) + "@" + row.get(startedAt));
            session.set(endedMillis, timer.get(closes.time()) - silence.toMillis() - row.get(startedAt));
            session.set(endedPlays, row.get(count));
            context.emit(session);
            row.delete();
        });

        closed.sendTo(ended);

        Table past = job.table("past_sessions").expireAfter(Duration.ofDays(7));
        IntegerField pastMillis = past.integer("millis");
        IntegerField pastPlays = past.integer("plays");
        closed.keyBy(id).fold("remember", past, (session, row, _) -> {
            row.set(pastMillis, session.get(endedMillis));
            row.add(pastPlays, session.get(endedPlays));
        });
    }
}
