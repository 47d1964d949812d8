package io.tidetable.wire;

import io.tidetable.wire.kind.StreamKind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The value of the parameter {@link JobSpec#RESTORING}. A backup's deadlines and timers are in its cluster's batch time,
 * which may have been behind the calendar, so the restored cluster goes on from that time and not from its own.
 *
 * @param backup its id
 * @param batchMillis the batch time when it was taken, or 0 if the backup does not say
 * @param calendarMillis what the calendar said then
 */
public record Restoring(String backup, long batchMillis, long calendarMillis) {
    /** Batch time that is behind gains at most this share of the time that passes. */
    public static final int GAIN_DIVISOR = 20;

    /** Before the backup's id, in the names of the streams that bring its rows. */
    public static final String STREAM_PREFIX = StreamKind.RESTORE_PREFIX;

    private static final Pattern FORM = Pattern.compile("(.*) (\\d{1,15}) (\\d{1,15})");

    static Restoring parse(String value) {
        Matcher parts = FORM.matcher(value);
        return parts.matches()
                ? new Restoring(parts.group(1), Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3)))
                : new Restoring(value, 0, 0);
    }

    public JobSpec.Parameter toParameter() {
        return new JobSpec.Parameter(JobSpec.RESTORING, backup + " " + batchMillis + " " + calendarMillis);
    }

    /** Where batch time would be by now, had the first cluster gone on. */
    public long batchMillisAt(long nowMillis) {
        if (batchMillis == 0) return nowMillis;
        long passed = Math.max(0, nowMillis - calendarMillis);
        return Math.max(batchMillis, Math.min(nowMillis, batchMillis + passed + passed / GAIN_DIVISOR));
    }
}
