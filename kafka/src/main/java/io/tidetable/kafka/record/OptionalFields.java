package io.tidetable.kafka.record;

import io.tidetable.kafka.common.RecordShape;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Finds the optional fields that a partition's producers seem to have renamed: the field has stopped coming for far longer than ever
 * before, and the records have a name that was never seen while the field still came. A field that is seldom absent is in doubt
 * from the first such record on, unless a later record shows that it still comes. One thread.
 */
public final class OptionalFields {
    /**
     * What the partition's next reader needs to judge as this one does.
     *
     * @param names a hash of each unknown name, in the order in which they first came
     */
    public record State(List<Integer> names, List<Arrivals> fields) {
        public static final State NONE = new State(List.of(), List.of());
    }

    /**
     * Of a field that has come at least once.
     *
     * @param times how often it has come, up to {@link #USUAL}
     * @param knownNames how many of the names had been seen when the field last came
     * @param gap the records since then
     */
    public record Arrivals(int field, int times, int knownNames, long gap, long longestGap) {
        private boolean isOverdue() {
            return times == USUAL && gap > Math.max(LEAST_GAP, LONGER_BY * longestGap);
        }

        private boolean isSeldomAbsent() {
            return times == USUAL && longestGap <= SHORT_GAP;
        }
    }

    static final int LEAST_GAP = 50;

    /** Until a field has come so often, its gaps say nothing, and the partition may have kinds of record that have yet to come. */
    private static final int USUAL = 30;

    private static final int LONGER_BY = 10;

    /** A field with longer gaps is often absent by chance where a new name first comes, and a doubt would make many letters. */
    private static final int SHORT_GAP = 10;

    /** A field in doubt is overdue within so many records. */
    static final int LOOK_AHEAD = LONGER_BY * SHORT_GAP;

    private static final int MAX_NAMES = 128;

    private final BitSet optional;

    /** The place of each hash among the names. */
    private final Map<Integer, Integer> places = new LinkedHashMap<>();

    private final Map<Integer, Arrivals> arrivals = new LinkedHashMap<>();

    OptionalFields(BitSet optional) {
        this.optional = optional;
    }

    boolean isEmpty() {
        return optional.isEmpty();
    }

    void resume(State state) {
        places.clear();
        arrivals.clear();
        for (int hash : state.names) places.put(hash, places.size());
        for (Arrivals field : state.fields) if (optional.get(field.field)) arrivals.put(field.field, field);
    }

    State state() {
        return new State(List.copyOf(places.keySet()), List.copyOf(arrivals.values()));
    }

    /**
     * Counts the partition's next record, and returns the fields that it may have under one of those unknown names.
     *
     * @param comesAgain whether a field is known to come in one of the next records
     */
    BitSet renamedIn(RecordShape shape, List<String> unknown, IntPredicate comesAgain) {
        int newestName = -1;
        for (String name : unknown) {
            int hash = (name.hashCode() * 0x9E3779B1) >>> 12;
            if (places.size() < MAX_NAMES) places.putIfAbsent(hash, places.size());
            newestName = Math.max(newestName, places.getOrDefault(hash, -1));
        }
        BitSet renamed = new BitSet();
        for (int field = optional.nextSetBit(0); field >= 0; field = optional.nextSetBit(field + 1)) {
            Arrivals last = arrivals.get(field);
            if (!shape.lacking().get(field))
                arrivals.put(
                        field,
                        last == null
                                ? new Arrivals(field, 1, places.size(), 0, 0)
                                : new Arrivals(
                                        field,
                                        Math.min(last.times + 1, USUAL),
                                        places.size(),
                                        0,
                                        Math.max(last.gap, last.longestGap)));
            else if (last != null) {
                var now = new Arrivals(field, last.times, last.knownNames, last.gap + 1, last.longestGap);
                arrivals.put(field, now);
                renamed.set(
                        field,
                        newestName >= now.knownNames
                                && (now.isOverdue() || (now.isSeldomAbsent() && !comesAgain.test(field))));
            }
        }
        return renamed;
    }
}
