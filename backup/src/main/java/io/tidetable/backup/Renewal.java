package io.tidetable.backup;

import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.catalog.Deadlines;

/**
 * Says which of a table's rows get a new lifetime in a restore that restarts lifetimes: those that were live at the backup, and would
 * otherwise expire sooner.
 *
 * @param keptFromMillis a deadline from this batch time on stays as it is
 */
public record Renewal(ExpiredRows atBackup, long keptFromMillis) {
    /** Both times are batch times. */
    public static Renewal of(Catalog catalog, String table, long backupMillis, long nowMillis) {
        long ttl = catalog.tables().get(catalog.tableIndex(table)).expiryMillis();
        return new Renewal(
                ExpiredRows.in(catalog, table, backupMillis).orElseGet(() -> ExpiredRows.at(catalog, table, 0)),
                ttl == 0 ? Long.MIN_VALUE : nowMillis + Math.min(ttl, Long.MAX_VALUE - nowMillis));
    }

    static Renewal of(Schema table, BackupTask.RestartedLifetimes task) {
        return new Renewal(
                new ExpiredRows(table, task.timers(), task.backupMillis()),
                task.keptFromMillis() == 0 ? Long.MAX_VALUE : task.keptFromMillis());
    }

    public BackupTask.RestartedLifetimes forTask() {
        return new BackupTask.RestartedLifetimes(atBackup.timeMillis(), atBackup.timers(), keptFromMillis);
    }

    /** Whether a row keeps its deadline. Its packed fields lie between those positions. */
    public boolean keeps(long deadline, byte[] bytes, int from, int to) {
        return deadline == Deadlines.NEVER
                || deadline >= keptFromMillis
                || atBackup.hasPassed(deadline, bytes, from, to);
    }
}
