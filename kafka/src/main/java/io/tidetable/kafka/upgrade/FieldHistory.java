package io.tidetable.kafka.upgrade;

import java.util.List;

/**
 * What release 0.8.0 had learned of a partition's fields. It applied records that lack a field beside unknown names, and the ones that
 * it had found to be ordinary are still applied. Nothing is added to a history any more.
 *
 * @param fields how many of the source's fields it tells of
 * @param names a hash of each unread name, in the order in which they first came
 * @param firstNames how many of those the first record had
 * @param absences of the fields that some record has lacked
 */
public record FieldHistory(int fields, List<Integer> names, int firstNames, List<Absence> absences) {
    /**
     * The names are sets of bits. A <i>run</i> is the records that lacked the field, and had an unread name, since the field last came.
     *
     * @param outlasted the names of earlier runs, and in the lowest bit those of the first record
     * @param strangers the other names of the last run
     * @param longestRun of those that had ended
     */
    public record Absence(int field, long outlasted, long strangers, long run, long longestRun, long fromOffset) {
        private static final int LONG_RUN = 1000;
        private static final int LONGER_BY = 20;

        /** Whether the field had come back, and had not stayed away since for so long that the release raised its alarm. */
        private boolean wasOrdinary() {
            return longestRun > 0 && run < Math.max(LONG_RUN, LONGER_BY * longestRun);
        }
    }

    public static final FieldHistory NONE = new FieldHistory(0, List.of(), 0, List.of());

    /** Whether records had lacked that field beside that name, and the field had come back afterwards. */
    public boolean excuses(int field, String name) {
        for (Absence absence : absences) {
            if (absence.field != field) continue;
            int place = names.indexOf((name.hashCode() * 0x9E3779B1) >>> 12);
            long bit = 1L << Math.clamp(place - firstNames + 1L, 0, Long.SIZE - 1);
            return place >= 0 && absence.wasOrdinary() && (absence.outlasted & bit) != 0;
        }
        return false;
    }
}
