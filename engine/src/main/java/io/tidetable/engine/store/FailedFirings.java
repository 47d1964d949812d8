package io.tidetable.engine.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Finds a partition's dead letters of firings by their rows, and notes those that a write overtakes. It is never stored, and only an
 * owner has it, which builds it from the letters. For the partition's writer.
 */
public final class FailedFirings {
    /** @param field the timer's position in its table */
    private record Letter(long rowHash, int table, int field, byte[] key) {}

    /** @param digestBefore that of the table's last committed write, which tells the writes of one record from earlier ones */
    private record Write(Letter letter, long digestBefore) {}

    private final Map<Long, List<Letter>> byRow = new HashMap<>();
    private final List<Write> writes = new ArrayList<>(0);
    private boolean built;

    /** Returns true once after each {@link #clear}: the caller must then add the partition's letters. */
    public boolean startBuilding() {
        boolean was = built;
        built = true;
        return !was;
    }

    public int rows() {
        return byRow.size();
    }

    public void add(long rowHash, int table, int field, byte[] letterKey) {
        byRow.computeIfAbsent(rowHash, _ -> new ArrayList<>(1)).add(new Letter(rowHash, table, field, letterKey));
    }

    /** @param timers says, by their positions, which of the row's timers the write concerns */
    void onWrite(long rowHash, int table, IntPredicate timers, long digestBefore) {
        for (Letter letter : byRow.getOrDefault(rowHash, List.of()))
            if (letter.table == table
                    && timers.test(letter.field)
                    && (writes.isEmpty() || !writes.getLast().letter.equals(letter)))
                writes.add(new Write(letter, digestBefore));
    }

    void onRollBack(int table, long digest) {
        while (!writes.isEmpty() && writes.getLast().letter.table == table && writes.getLast().digestBefore == digest)
            writes.removeLast();
    }

    /** The keys of the letters that have been overtaken since the last call. It forgets those. */
    public List<byte[]> takeOvertaken() {
        if (writes.isEmpty()) return List.of();
        List<byte[]> keys = new ArrayList<>();
        for (Write write : writes)
            byRow.computeIfPresent(write.letter.rowHash, (_, letters) -> {
                if (letters.remove(write.letter)) keys.add(write.letter.key);
                return letters.isEmpty() ? null : letters;
            });
        writes.clear();
        return keys;
    }

    void clear() {
        byRow.clear();
        writes.clear();
        built = false;
    }
}
