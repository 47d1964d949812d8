package io.tidetable.engine.task;

import io.tidetable.engine.plan.ResentFold.Origin;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.TaskState.RowName;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who has written the rows that resent records have reached in one partition's live epoch. A row's version only bears the epoch of its
 * last write, which cannot tell an older resent record from a newer one, or from a live one.
 */
public final class ResentRows {
    /** The writers of one row. */
    public static final class Writers {
        /** That of the last write by anything but this epoch's resent records, or -1. */
        private long otherEpoch;

        /** Stands for all resent records that have written the row: it precedes a record only if each of those does. */
        private @Nullable Origin newest;

        private Writers(long otherEpoch) {
            this.otherEpoch = otherEpoch;
        }

        public boolean mayBeNewerThan(Origin origin) {
            return otherEpoch >= origin.failedEpoch() || (newest != null && !newest.precedes(origin));
        }

        public void add(Origin origin) {
            if (newest == null || newest.precedes(origin)) newest = origin;
            else if (!origin.failedBefore(newest))
                // Their order is not known, so neither queue may go on. If either's age is unknown, so is that of both.
                newest = new Origin(Math.min(origin.failedEpoch(), newest.failedEpoch()), NO_QUEUE, false);
        }
    }

    private static final long NO_QUEUE = 0;

    private final Map<RowName, Writers> rows = new HashMap<>();

    /** Call before a resent record is folded into the open row. */
    public Writers writersOf(int table, RowEditor row) {
        return rows.computeIfAbsent(nameOf(table, row), _ -> new Writers(row.exists() ? row.writtenEpoch() : -1));
    }

    /** Call when a record that was not resent has written the open row. */
    public void writtenLive(int table, RowEditor row, long epoch) {
        Writers writers = rows.get(nameOf(table, row));
        if (writers != null) writers.otherEpoch = epoch;
    }

    private static RowName nameOf(int table, RowEditor row) {
        return new RowName(table, ByteBuffer.wrap(row.key()));
    }
}
