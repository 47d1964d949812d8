package io.tidetable.engine.flow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Some records of a read task whose times have no jump between them, in whatever order they came. They vote together on a jump that
 * their Kafka partition has returned from.
 *
 * @param time their usual time, or 0 for the records that are in none of the largest groups, which so vote against every jump
 */
record TimeGroup(long time, int size) {
    /** Bounds the reports of a read task in which every step is a jump. */
    private static final int LARGEST = 4;

    /** Each of the times is in exactly one group. Reorders them. */
    static List<TimeGroup> of(long[] times, long latenessMillis, long jumpMillis) {
        LongSummaryStatistics all = Arrays.stream(times).summaryStatistics();
        if (all.getMax() - all.getMin() <= latenessMillis) return List.of(new TimeGroup(all.getMin(), times.length));
        Arrays.sort(times);
        List<TimeGroup> groups = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= times.length; end++) {
            if (end < times.length && times[end] - times[end - 1] <= jumpMillis) continue;
            groups.add(new TimeGroup(times[(start + end - 1) / 2], end - start));
            start = end;
        }
        if (groups.size() <= LARGEST) return groups;
        groups.sort(Comparator.comparingInt(TimeGroup::size).reversed());
        List<TimeGroup> smaller = groups.subList(LARGEST, groups.size());
        int rest = smaller.stream().mapToInt(TimeGroup::size).sum();
        smaller.clear();
        groups.add(new TimeGroup(0, rest));
        return groups;
    }
}
