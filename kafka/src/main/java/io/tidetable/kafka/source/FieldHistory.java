package io.tidetable.kafka.source;

import io.tidetable.wire.codec.Codec;
import java.util.List;

/**
 * What a {@link FieldWatch} knows of a partition. It commits with the partition's position, so that the next reader judges as the last
 * one did.
 *
 * @param fields how many of the source's fields it tells of
 * @param names a hash of each unread name, in the order in which they first came
 * @param firstNames how many of those the first record had
 * @param absences of the fields that some record has lacked
 */
record FieldHistory(int fields, List<Integer> names, int firstNames, List<Absence> absences) {
    /**
     * The names are sets of {@link #bitOf bits}. A <i>run</i> is the records that have lacked the field, and have had an unread name,
     * since the field last came.
     *
     * @param outlasted the names of earlier runs. Since the field came back, they had not replaced it.
     * @param strangers the other names of the present run
     * @param fromOffset where the present run began
     */
    record Absence(int field, long outlasted, long strangers, long run, long longestRun, long fromOffset) {
        /** As many records as a deploy looks at. */
        static final int LONG_RUN = 1000;

        private static final int LONGER_BY = 20;

        boolean isLong() {
            return run >= Math.max(LONG_RUN, LONGER_BY * longestRun);
        }

        boolean isSuspect() {
            return strangers != 0 || isLong();
        }
    }

    static final FieldHistory NONE = new FieldHistory(0, List.of(), 0, List.of());

    /** The bit of all names of the first record. */
    static final long FIRST_NAMES = 1;

    static final int MAX_NAMES = 128;
    static final int NO_NAME = 1 << 20;

    /** What the rest of a partition's state leaves of a stream's. */
    private static final int MAX_BYTES = 680;

    private static final Codec<FieldHistory> CODEC = Codec.of(FieldHistory.class);

    /** Short, to keep the state small. */
    static int hash(String name) {
        return (name.hashCode() * 0x9E3779B1) >>> 12;
    }

    /** @param place among the names, or -1 if they had no room for it. The last ones share a bit. */
    static long bitOf(int place, int firstNames) {
        return 1L << (place < 0 ? Long.SIZE - 1 : Math.clamp(place - firstNames + 1L, 0, Long.SIZE - 1));
    }

    /** Whether the field came with that name in this partition's first record, or has come back after it. */
    boolean hasOutlasted(int field, int name) {
        long outlasted = absences.stream()
                .filter(absence -> absence.field == field)
                .mapToLong(Absence::outlasted)
                .findAny()
                .orElse(field < fields && absences.stream().noneMatch(Absence::isSuspect) ? FIRST_NAMES : 0);
        return names.contains(name) && (outlasted & bitOf(names.indexOf(name), firstNames)) != 0;
    }

    /** Without the last absences, if they have no room. A field that is forgotten so is suspected once more. */
    FieldHistory fitted() {
        FieldHistory kept = this;
        while (!kept.absences.isEmpty() && CODEC.encode(kept).length > MAX_BYTES)
            kept = new FieldHistory(fields, names, firstNames, absences.subList(0, kept.absences.size() * 3 / 4));
        return kept;
    }
}
