package io.tidetable.cli.data;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Names for two runs of a file's good lines: its first k and its next k, where k is the greatest {@link
 * Fingerprint#standardLengths standard length} that fits twice. One line that is changed, added or removed spares one
 * of those, however much the file then grows.
 */
final class RunMarks {
    private static final String RUN = "file-run-";
    private static final long BASE = 0x9E3779B97F4A7C15L;
    private static final NavigableSet<Long> LENGTHS =
            Fingerprint.standardLengths().headSet(1L << 40, true);
    /** The counts of lines at which some run starts or ends. */
    private static final long[] ENDS = LENGTHS.stream()
            .flatMapToLong(length -> LongStream.of(1, length, 2 * length))
            .flatMap(place -> LongStream.rangeClosed(Math.max(1, place - 1), place + 1))
            .distinct()
            .sorted()
            .toArray();
    /**
     * Where lines repeat, unrelated files share short runs by chance. A run in which the line changes this often is too
     * long for that.
     */
    private static final int TELLING_CHANGES = 24;

    /**
     * @param hash a polynomial hash of the lines so far, so that a run's hash follows from those at its two ends
     * @param changes how many of those lines differ from the one before them
     */
    private record Point(long hash, long changes) {}

    private final Map<Long, Point> points = new HashMap<>(Map.of(0L, new Point(0, 0)));
    private final List<Long> firstLines = new ArrayList<>();
    private int nextEnd;
    private long count;
    private long hash;
    private long changes;
    private long last;

    void add(long line) {
        if (count++ < 2 * TELLING_CHANGES) firstLines.add(line);
        if (line != last) changes++;
        last = line;
        hash = hash * BASE + line;
        if (ENDS[nextEnd] == count) points.put(ENDS[nextEnd++], new Point(hash, changes));
    }

    /** The marks that this file leaves. */
    List<String> left() {
        Long length = LENGTHS.floor(count / 2);
        if (length == null) return List.of();
        boolean linesRepeat = new HashSet<>(firstLines).size() < firstLines.size();
        return LongStream.of(0, length)
                .filter(from -> changesIn(from, length) >= (linesRepeat ? TELLING_CHANGES : 2))
                .boxed()
                .flatMap(from -> mark(from, length, 0).stream())
                .toList();
    }

    /** The marks that an earlier version of this file would have left, or one of up to twice its length. */
    List<String> sought() {
        List<String> sought = new ArrayList<>(starts());
        for (long length : LENGTHS.headSet(count, true))
            for (int shift = -1; shift <= 1; shift++)
                mark(length, length, shift).ifPresent(sought::add);
        return sought;
    }

    /** The marks of earlier files that began with these lines. */
    List<String> starts() {
        return LENGTHS.headSet(count, true).stream()
                .flatMap(length -> mark(0, length, 0).stream())
                .toList();
    }

    private long changesIn(long from, long length) {
        Point start = points.get(from);
        Point end = points.get(from + length);
        return start == null || end == null ? 0 : end.changes - start.changes;
    }

    /** Of the run that an earlier version had at {@code from}, if it has moved by {@code shift}. */
    private Optional<String> mark(long from, long length, int shift) {
        Point start = points.get(from + shift);
        Point end = points.get(from + shift + length);
        if (start == null || end == null) return Optional.empty();
        long weight = BigInteger.valueOf(BASE)
                .modPow(BigInteger.valueOf(length), BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
        return Optional.of(RUN + from + "-" + length + "-" + Long.toHexString(end.hash - start.hash * weight));
    }
}
