package io.tidetable.kafka.source;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Which of the source's fields are optional in a partition, since an applied record has lacked them. It commits with the partition's
 * position, so that the next reader judges a record as the last one did.
 *
 * @param records how many it tells of, up to {@link #ENOUGH}. It starts at 0 for a reading that release 0.7.0 or an earlier one began.
 * @param lackedWords a {@link BitSet} of the fields' numbers
 */
record FieldHistory(int records, List<Long> lackedWords) {
    static final int ENOUGH = 1000;

    /** No record has been read, so none is left out. */
    static final FieldHistory NEW = new FieldHistory(ENOUGH, List.of());

    static final FieldHistory UNKNOWN = new FieldHistory(0, List.of());

    static FieldHistory of(long records, BitSet lacked) {
        return new FieldHistory(
                (int) Math.min(records, ENOUGH),
                LongStream.of(lacked.toLongArray()).boxed().toList());
    }

    BitSet lacked() {
        return BitSet.valueOf(lackedWords.stream().mapToLong(Long::longValue).toArray());
    }
}
