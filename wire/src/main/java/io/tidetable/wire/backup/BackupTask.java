package io.tidetable.wire.backup;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import java.util.Map;

/** The work on one {@link BackupPart}. A task that failed may be run again, on any node. */
public sealed interface BackupTask {
    BackupPart part();

    /** Writes the part at an epoch. The layers of {@link #part} are those that it may reuse. */
    sealed interface Save extends BackupTask {
        /** The command puts this file into the {@link #folder} first. A node that does not find it sees another place. */
        String MARKER = "begun";

        /** Where the new files go. */
        String folder();
    }

    /** @param scan the lease that keeps the epoch readable */
    @Tag(0x7b03)
    record SaveRows(BackupPart part, String folder, long epoch, long scan, int table) implements Save {}

    @Tag(0x7b04)
    record SaveKeys(BackupPart part, String folder, long epoch) implements Save {}

    /** Reads all files that loading the part needs, and compares their checksums. */
    @Tag(0x7b05)
    record Check(BackupPart part) implements BackupTask {}

    /**
     * Sends the part's rows as one stream.
     *
     * @param resumes whether the stream may have some of the rows already
     */
    @Tag(0x7b06)
    record LoadRows(BackupPart part, String table, String stream, boolean resumes, Lifetimes lifetimes)
            implements BackupTask {
        public LoadRows resumed() {
            return new LoadRows(part, table, stream, true, lifetimes);
        }
    }

    /**
     * @param savedMillis when the keys were saved, by the calendar
     * @param partitions how many the backup's cluster had
     */
    @Tag(0x7b07)
    record LoadKeys(BackupPart part, long savedMillis, int partitions) implements BackupTask {}

    /** What becomes of the deadlines of the rows that are loaded. */
    sealed interface Lifetimes {}

    /**
     * @param nowMillis the batch time by which rows are counted as expired
     * @param pausedTimers the dates of the table's timers, by field, if they are paused and so keep their rows
     */
    @Tag(0x7b08)
    record KeptLifetimes(long nowMillis, @Since(Format.V7) Map<String, Long> pausedTimers) implements Lifetimes {}

    /**
     * Each row that has a deadline gets a new lifetime, unless it had expired at the backup.
     *
     * @param backupMillis the backup's batch time, or 0 if the backup has no expired rows of the table
     * @param timers the dates of the table's timers, by field
     * @param keptFromMillis a deadline from this batch time on stays as it is. It is 0 if there is no such time.
     */
    @Tag(0x7b09)
    record RestartedLifetimes(
            long backupMillis,
            Map<String, Long> timers,
            @Since(Format.V7) long keptFromMillis) implements Lifetimes {}
}
