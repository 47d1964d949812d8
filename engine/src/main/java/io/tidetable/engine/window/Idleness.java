package io.tidetable.engine.window;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.api.Table;

/** Notes in a clock's row for how long its source has been silent. All times here are batch times. */
public final class Idleness {
    public static final String HEARD_AT = "heard_at";

    private final long silenceMillis;
    private final IntegerField heardAt;
    private final IntegerField waitsSince;

    public Idleness(Table clock, long silenceMillis) {
        this.silenceMillis = silenceMillis;
        heardAt = clock.integer(HEARD_AT);
        waitsSince = clock.integer("waits_since");
    }

    /** The source has had an event, or has a backlog. */
    public void heard(Row row, long now) {
        row.set(heardAt, now);
        waitAgain(row, now);
    }

    /** After an outage the senders need time to return, so their silence so far proves nothing. */
    public void waitAgain(Row row, long now) {
        row.set(waitsSince, now);
    }

    /** The cluster has stood still for that long, which was no silence of the senders. */
    public void waitLonger(Row row, long millis, long now) {
        row.set(waitsSince, Math.min(now, row.get(waitsSince) + millis));
    }

    /** The time that an event of an idle source would have now, or 0 if the source is not idle. */
    public long presumedTime(Row row, long newestEventMillis, long now) {
        if (row.get(heardAt) == 0) heard(row, now);
        if (newestEventMillis == 0 || now - row.get(waitsSince) < silenceMillis) return 0;
        return Math.min(now, newestEventMillis + (now - row.get(heardAt)));
    }
}
