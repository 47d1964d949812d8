package io.tidetable.wire.jobs;

import java.util.List;

/**
 * An output's records of some epochs have only defaults in those fields, because their job had dropped the fields.
 *
 * @param untilEpoch the first epoch after those
 */
public record Lapse(String output, List<String> fields, long fromEpoch, long untilEpoch) {
    public static final long NO_END = Long.MAX_VALUE;

    public boolean covers(long epoch) {
        return epoch >= fromEpoch && epoch < untilEpoch;
    }

    public boolean hasEnded() {
        return untilEpoch != NO_END;
    }
}
