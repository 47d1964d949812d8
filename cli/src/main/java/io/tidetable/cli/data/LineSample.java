package io.tidetable.cli.data;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The windows of a file that have the lowest hashes, where a window is some consecutive lines. Two files that share a
 * window mostly both pick it or both leave it, wherever it lies, so their samples overlap as the files do.
 */
final class LineSample {
    private static final int KEPT = 128;
    private static final long BASE = 0x9E3779B97F4A7C15L;

    private static final class Window {
        final long place;
        long times;

        Window(long place) {
            this.place = place;
        }
    }

    private final NavigableMap<Long, Window> lowest = new TreeMap<>();
    private final long[] lastLines;
    private final long oldestWeight;
    private long rolling;
    private long lines;
    private long changes;
    private long highestKept = Long.MAX_VALUE;

    LineSample(int linesInWindow) {
        lastLines = new long[linesInWindow];
        long weight = 1;
        for (int i = 0; i < linesInWindow; i++) weight *= BASE;
        oldestWeight = weight;
    }

    void add(long line) {
        if (line != lastLines[Math.floorMod(lines - 1, lastLines.length)]) changes++;
        int slot = (int) (lines++ % lastLines.length);
        rolling = rolling * BASE + line - lastLines[slot] * oldestWeight;
        lastLines[slot] = line;
        long hash = Hashing.komihash5_0().hashLongToLong(rolling);
        if (lines < lastLines.length || hash > highestKept) return;
        lowest.computeIfAbsent(hash, _ -> new Window(lines)).times++;
        if (lowest.size() <= KEPT) return;
        lowest.pollLastEntry();
        highestKept = lowest.lastKey();
    }

    long windows() {
        return Math.max(0, lines - lastLines.length + 1);
    }

    /** Whether most windows come only once, and most lines differ from the one before. Otherwise chance makes files alike. */
    boolean isTelling() {
        long times = lowest.values().stream().mapToLong(window -> window.times).sum();
        return 2L * unique(KEPT).size() >= times && 2 * changes >= lines;
    }

    /** The lowest hashes of windows that come only once. */
    List<Long> unique(int most) {
        return lowest.entrySet().stream()
                .filter(entry -> entry.getValue().times == 1)
                .limit(most)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The same, in the file's order. */
    List<Long> uniqueInOrder(int most) {
        return unique(most).stream()
                .sorted(Comparator.comparingLong(hash -> Objects.requireNonNull(lowest.get(hash)).place))
                .toList();
    }
}
