package io.tidetable.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one row's kept fields, newest first.
 *
 * @param stale as in a read
 * @param completeAfterMillis it has every change with a later time than this
 */
public record History(long epoch, boolean stale, long completeAfterMillis, List<Change> changes) {
    public enum Cause {
        /** A stage or a timer of the job. */
        FOLD,
        UPDATE,
        EXPIRY,
        IMPORT
    }

    /**
     * A missing row has its fields' defaults.
     *
     * @param timeMillis the batch time of its epoch
     * @param account the one that sent the update, as the node found it. It is null for any other cause.
     */
    public record Change(
            long epoch,
            long timeMillis,
            Cause cause,
            @Nullable String account,
            boolean existed,
            boolean exists,
            Row before,
            Row after) {}
}
