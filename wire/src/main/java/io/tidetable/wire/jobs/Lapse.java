package io.tidetable.wire.jobs;

import java.util.List;

/**
 * An output's records of some epochs have only defaults in those fields, because their job had dropped the fields.
 *
 * @param untilEpoch the first epoch after those
 * @param afterMillis the batch time of the epoch before them
 * @param throughMillis that of the last of them
 */
public record Lapse(
        String output, List<String> fields, long fromEpoch, long untilEpoch, long afterMillis, long throughMillis) {
    public static final long NO_END = Long.MAX_VALUE;

    public boolean covers(long epoch) {
        return epoch >= fromEpoch && epoch < untilEpoch;
    }

    /** For a record, which keeps its batch time through a restore, but not its epoch. */
    public boolean covers(long epoch, long timeMillis) {
        return fromEpoch > 0 ? covers(epoch) : timeMillis > afterMillis && timeMillis <= throughMillis;
    }

    /** For a backup. One that has not ended goes on in the restored job. */
    public Lapse withoutEpochs() {
        return new Lapse(output, fields, 0, hasEnded() ? 0 : NO_END, afterMillis, throughMillis);
    }

    public boolean hasEnded() {
        return untilEpoch != NO_END;
    }
}
