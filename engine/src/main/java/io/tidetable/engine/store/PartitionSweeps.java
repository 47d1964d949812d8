package io.tidetable.engine.store;

import io.tidetable.engine.store.timer.UnfiredTimers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/** Tells the {@link Sweeper}s of a partition's tables what they may remove: a little in each epoch, or all at once in a load. */
public final class PartitionSweeps {
    final SweepRules rules = new SweepRules();

    private final Partition partition;
    private long sweptBytes;

    PartitionSweeps(Partition partition) {
        this.partition = partition;
    }

    /**
     * For the writer, at the start of an epoch.
     *
     * @param oldest the oldest epoch that is still readable
     */
    void step(
            long epoch,
            long timeMillis,
            long floor,
            long checkpointed,
            long oldest,
            IntToLongFunction reportedAfter,
            IntFunction<UnfiredTimers> unfired) {
        boolean anyDeadline = false;
        for (int number = 0; number < partition.tableCount(); number++) {
            VersionedTable table = partition.existing(number);
            if (table == null) continue;
            SweepRules.Rule rule = ruleOf(number, epoch, timeMillis, reportedAfter, unfired);
            table.heap.shrink();
            table.sweeper.step(epoch, rule.timeMillis(), floor, checkpointed, rule.leavesExpired(), rule.unfired());
            anyDeadline |= table.sweeper.hasMetDeadline();
        }
        // The rules concern only rows that expire.
        if (anyDeadline) rules.add(epoch, rulesOf(epoch, timeMillis, reportedAfter, unfired), oldest);
    }

    /** Whether a load has added so much since its last {@link #sweepAll} that another costs little beside it. For the writer. */
    public boolean hasOutgrownSweep() {
        return rowBytes() > sweptBytes + sweptBytes / 4;
    }

    /**
     * For a load, before the rows have readers or older versions: frees at once what the sweepers of epochs would in time.
     *
     * @param forgets whether tombstones go too, so that only a base can follow
     */
    public void sweepAll(
            long timeMillis, boolean forgets, IntToLongFunction reportedAfter, IntFunction<UnfiredTimers> unfired) {
        partition.overwrite(0, () -> {
            List<SweepRules.Rule> byTable = rulesOf(Long.MAX_VALUE, timeMillis, reportedAfter, unfired);
            for (int number = 0; number < byTable.size(); number++) {
                VersionedTable table = partition.existing(number);
                if (table != null) table.sweeper.sweepAll(byTable.get(number), forgets);
            }
            partition.reclaim();
            for (int number = 0; number < partition.tableCount(); number++) {
                VersionedTable table = partition.existing(number);
                if (table != null) table.sweeper.compact();
            }
            partition.reclaim();
            sweptBytes = rowBytes();
        });
    }

    /** Has the bases of that committed epoch and later ones leave out what had expired in it. Any thread. */
    public void noteExpired(
            long epoch, long timeMillis, IntToLongFunction reportedAfter, IntFunction<UnfiredTimers> unfired) {
        rules.addIfAbsent(epoch, rulesOf(epoch, timeMillis, reportedAfter, unfired));
    }

    private List<SweepRules.Rule> rulesOf(
            long epoch, long timeMillis, IntToLongFunction reportedAfter, IntFunction<UnfiredTimers> unfired) {
        int count = partition.tableCount();
        List<SweepRules.Rule> byTable = new ArrayList<>(count);
        for (int number = 0; number < count; number++)
            byTable.add(ruleOf(number, epoch, timeMillis, reportedAfter, unfired));
        return byTable;
    }

    private SweepRules.Rule ruleOf(
            int table,
            long epoch,
            long timeMillis,
            IntToLongFunction reportedAfter,
            IntFunction<UnfiredTimers> unfired) {
        return new SweepRules.Rule(
                epoch,
                partition.store.sweepMillis(table, timeMillis),
                reportedAfter.applyAsLong(table),
                unfired.apply(table));
    }

    private long rowBytes() {
        long bytes = 0;
        for (int table = 0; table < partition.tableCount(); table++) bytes += partition.rowBytes(table);
        return bytes;
    }
}
