package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.Passage;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Chooses the passages by which a part of a file can be known again: its first records, its last, and some at even steps.
 *
 * @param opening how many records the first passage has
 * @param repeated the hashes of those of the chosen records that stand in the file more than once
 */
record Passages(RecordLog records, long opening, Set<Long> repeated) {
    /** So many different lines do not come in the same order by chance. Only a file's first passage can be shorter. */
    static final int RECORDS = 8;

    /** A file has up to twice as many steps. */
    private static final int STEPS = 16;

    /** @param lengths the numbers of records for which {@link #upTo} will be asked */
    static Passages of(RecordLog records, long opening, Collection<Long> lengths) {
        LongStream chosen = lengths.stream()
                .flatMapToLong(length -> ends(opening, length))
                .distinct()
                .flatMap(Passages::recordsUpTo);
        long longest = lengths.stream().reduce(0L, Math::max);
        return new Passages(records, opening, records.repeatedAmong(chosen, 1, longest));
    }

    /** The most useful come first. */
    List<Passage> upTo(long length) {
        return ends(opening, length)
                .filter(last -> recordsUpTo(last).noneMatch(record -> repeated.contains(records.hash(record))))
                .mapToObj(last -> {
                    long count = Math.min(last, RECORDS);
                    return new Passage(last, count, records.hashOfRun(last, count));
                })
                .toList();
    }

    private static LongStream ends(long opening, long length) {
        long step = Math.max(1, Long.highestOneBit(length) / STEPS);
        LongStream later = LongStream.concat(
                        LongStream.of(length),
                        LongStream.rangeClosed(1, length / step).map(i -> i * step))
                .filter(last -> last >= RECORDS);
        return LongStream.concat(LongStream.of(opening).filter(last -> last <= length), later)
                .distinct();
    }

    private static LongStream recordsUpTo(long last) {
        return LongStream.rangeClosed(Math.max(1, last - RECORDS + 1), last);
    }
}
