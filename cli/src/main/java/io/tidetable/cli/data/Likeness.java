package io.tidetable.cli.data;

import io.tidetable.wire.Partitioning;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The marks by which a file is known to be an earlier one that has been edited.
 *
 * <p>A file leaves a mark for each of two runs of events: its first k and its next k, where k is the greatest {@link
 * Fingerprint#standardLengths standard length} that fits twice. One line that is changed, added or removed spares one
 * of those, however much the file then grows. A run that repeats a single event proves nothing, and has no mark.
 *
 * <p>Skipped lines are likely to be mended all at once, so a file that has some also leaves its number of lines with its
 * first event.
 *
 * @param left the marks that this file leaves
 * @param sought those that an earlier version of it would have left
 */
record Likeness(List<String> left, List<String> sought) {
    private static final String RUN = "file-run-";
    private static final String SKIPPED = "file-skipped-";
    /** How many lines may have been mended above the earlier version's first event. */
    private static final int FIRST_EVENTS = 16;

    static Likeness of(Spool spool, long skippedLines) throws IOException {
        NavigableSet<Long> lengths = Fingerprint.standardLengths().headSet(spool.records() / 2 + 1, true);
        Runs runs = new Runs(lengths);
        spool.forEach(spool.records(), runs);

        List<String> left = new ArrayList<>();
        List<String> sought = new ArrayList<>();
        Long fitting = lengths.floor(spool.records() / 2);
        if (fitting != null) {
            runs.mark(0, fitting, 0).ifPresent(left::add);
            runs.mark(fitting, fitting, 0).ifPresent(left::add);
        }
        for (long length : lengths) {
            runs.mark(0, length, 0).ifPresent(sought::add);
            for (int shift = -1; shift <= 1; shift++)
                runs.mark(length, length, shift).ifPresent(sought::add);
        }
        List<String> byLines = runs.firstEvents.stream()
                .map(event -> SKIPPED + (spool.records() + skippedLines) + "-" + Long.toHexString(event))
                .distinct()
                .toList();
        if (skippedLines > 0) left.addAll(byLines.stream().limit(1).toList());
        sought.addAll(byLines);
        return new Likeness(left, sought);
    }

    /** Keeps a polynomial hash of the events so far, so that a run's hash follows from those at its two ends. */
    private static final class Runs implements Spool.Visitor {
        private static final long BASE = 0x9E3779B97F4A7C15L;

        /** @param changes how many of the events so far differ from the one before them */
        private record Point(long hash, long changes) {}

        private final List<Long> firstEvents = new ArrayList<>();
        private final Map<Long, Point> points = new HashMap<>(Map.of(0L, new Point(0, 0)));
        private final long[] wanted;
        private int next;
        private long count;
        private long hash;
        private long changes;
        private long last;

        Runs(NavigableSet<Long> lengths) {
            wanted = lengths.stream()
                    .flatMapToLong(length -> LongStream.of(1, length, 2 * length))
                    .flatMap(place -> LongStream.rangeClosed(Math.max(1, place - 1), place + 2))
                    .distinct()
                    .sorted()
                    .toArray();
        }

        @Override
        public void record(byte[] bytes, int from, int length) {
            long event = Partitioning.hash(bytes, from, length);
            if (count++ < FIRST_EVENTS) firstEvents.add(event);
            if (event != last) changes++;
            last = event;
            hash = hash * BASE + event;
            if (next < wanted.length && wanted[next] == count) points.put(wanted[next++], new Point(hash, changes));
        }

        /** Of the run that an earlier version had at {@code from}, if it has moved by {@code shift}. */
        Optional<String> mark(long from, long length, int shift) {
            Point start = points.get(from + shift);
            Point afterFirst = points.get(from + shift + 1);
            Point end = points.get(from + shift + length);
            if (start == null || afterFirst == null || end == null || afterFirst.changes == end.changes)
                return Optional.empty();
            long weight = BigInteger.valueOf(BASE)
                    .modPow(BigInteger.valueOf(length), BigInteger.ONE.shiftLeft(Long.SIZE))
                    .longValue();
            return Optional.of(RUN + from + "-" + length + "-" + Long.toHexString(end.hash - start.hash * weight));
        }
    }
}
