import io.tidetable.api.*;
import java.time.Duration;

/** Leaves out the plays of blocked viewers, and counts the others' sessions, which end after 30 minutes of silence. */
public final class Sessions implements Job {
    @Override
    public void define(JobBuilder job) {
        Source plays = job.source("plays");
        StringField viewer = plays.key("viewer");
        IntegerField at = plays.integer("at", 1);
        EventTime clock = plays.eventTime(at, Duration.ofSeconds(30)).waitForStreams(Duration.ZERO);

        Table viewers = job.table("viewers");
        BooleanField blocked = viewers.bool("blocked");
        IntegerField seen = viewers.integer("plays");
        IntegerField sessions = viewers.integer("sessions");
        Timer closes = viewers.eventTimer("closes_at");

        plays.keyBy(viewer)
                .inEventTime(clock, at)
                .lookUp("screen", viewers, (play, row, context) -> {
                    if (!row.get(blocked)) context.emit(play);
                })
                .keyBy(viewer)
                .inEventTime(clock, at)
                .fold("watch", viewers, (play, row, context) -> {
                    row.add(seen, 1);
                    row.setTimer(closes, play.get(at) + 30 * 60_000);
                });
        closes.onFire("close", (timer, row, context) -> row.add(sessions, 1));
    }
}
