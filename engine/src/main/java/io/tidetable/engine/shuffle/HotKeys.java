package io.tidetable.engine.shuffle;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.wire.Status;
import io.tidetable.wire.catalog.Outputs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The keys with the most records in an epoch. Each partition offers its busiest, and the top few are kept. */
public final class HotKeys {
    private static final int KEPT = 5;
    private static final int MIN_RECORDS = 16;
    private static final double MIN_SHARE = 0.01;

    private record Entry(int table, String key, long records) {}

    private final long[] totals;
    private final List<Entry> top = new ArrayList<>();

    public HotKeys(int tables) {
        totals = new long[tables];
    }

    public void count(int table, long records) {
        totals[table] += records;
    }

    public void offer(int table, long key, int length, long records) {
        if (records < MIN_RECORDS || (top.size() == KEPT && records <= top.getLast().records)) return;
        add(new Entry(table, new String(Memory.read(key, length), StandardCharsets.UTF_8), records));
    }

    public void moveTo(HotKeys other) {
        for (int table = 0; table < totals.length; table++) other.count(table, totals[table]);
        top.forEach(other::add);
        Arrays.fill(totals, 0);
        top.clear();
    }

    /** @param owned this node's part of all partitions, from which the rest of each table's records are estimated */
    public List<Status.HotKey> report(Plan plan, double owned) {
        long[] others = totals.clone();
        for (Entry entry : top) others[entry.table] -= entry.records;
        return top.stream()
                .map(entry -> new Status.HotKey(
                        plan.tables().get(entry.table).shape().name(),
                        entry.key,
                        entry.records,
                        entry.records / (totals[entry.table] + others[entry.table] * (1 / owned - 1))))
                .filter(key -> key.share() >= MIN_SHARE && !Outputs.isLog(key.table()))
                .toList();
    }

    private void add(Entry entry) {
        top.add(entry);
        top.sort(Comparator.comparingLong(Entry::records).reversed());
        if (top.size() > KEPT) top.removeLast();
    }
}
