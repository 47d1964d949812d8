package io.tidetable.cli.data;

import io.tidetable.wire.Partitioning;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognises a file whose skipped lines have been mended in place, however many they were.
 *
 * <p>Lines are dealt into groups by their places: each of the first is a group of its own, and the rest take turns. A
 * file with skipped lines leaves a <em>sample</em>, which says which groups had one, and has a hash of all other groups.
 * A mended copy agrees in those. The sample's name is the number of lines, with one of the first good lines.
 */
final class SkipMarks {
    private static final String SKIPPED = "file-skipped-";
    private static final int FIRST_LINES = 16;
    private static final int TURNS = 16;
    private static final int GROUPS = FIRST_LINES + TURNS;
    private static final long BASE = 0x9E3779B97F4A7C15L;

    private final long[] groups = new long[GROUPS];
    private final List<String> firstGoodLines = new ArrayList<>();
    private long spoiltGroups;
    private long lines;
    private long skipped;

    void add(long line, long skippedBefore) {
        skipUpTo(skippedBefore);
        if (firstGoodLines.size() < FIRST_LINES) firstGoodLines.add(lines + "-" + Long.toHexString(line));
        int group = nextGroup();
        groups[group] = groups[group] * BASE + line;
    }

    /** Counts bad lines, until the file has had that many. */
    void skipUpTo(long count) {
        for (; skipped < count; skipped++) spoiltGroups |= 1L << nextGroup();
    }

    boolean hasSkipped() {
        return skipped > 0;
    }

    /** The names under which this file may leave its sample, and an earlier version may have left one. */
    List<String> names() {
        return firstGoodLines.stream().map(line -> SKIPPED + lines + "-" + line).toList();
    }

    long sample() {
        return sampleWithout(spoiltGroups);
    }

    boolean agreesWith(long sample) {
        return sample > 0 && sample == sampleWithout(sample & ((1L << GROUPS) - 1));
    }

    private long sampleWithout(long leftOut) {
        ByteBuffer rest = ByteBuffer.allocate(GROUPS * Long.BYTES);
        for (int group = 0; group < GROUPS; group++) if ((leftOut >>> group & 1) == 0) rest.putLong(groups[group]);
        return Partitioning.hash(rest.array(), 0, rest.position()) >>> (GROUPS + 2) << GROUPS | leftOut;
    }

    private int nextGroup() {
        long place = lines++;
        return (int) (place < FIRST_LINES ? place : FIRST_LINES + place % TURNS);
    }
}
