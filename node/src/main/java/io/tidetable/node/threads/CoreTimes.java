package io.tidetable.node.threads;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How all programs together have used each core, as Linux counts it in /proc/stat. */
final class CoreTimes {
    static final CoreTimes NONE = new CoreTimes(Map.of());

    /** Columns of a core's line, after its name. The later columns count some of the time again. */
    private static final int COLUMNS = 8;

    private static final int NICE = 1;
    private static final int IDLE = 3;
    private static final int IO_WAIT = 4;

    private final Map<String, long[]> ticks;

    private CoreTimes(Map<String, long[]> ticks) {
        this.ticks = ticks;
    }

    static CoreTimes read(Path stat) throws IOException {
        try (BufferedReader text = Files.newBufferedReader(stat)) {
            return new CoreTimes(text.lines()
                    .takeWhile(line -> line.startsWith("cpu"))
                    .map(line -> line.split(" +", -1))
                    .collect(Collectors.toMap(
                            line -> line[0],
                            line -> Arrays.stream(line, 1, 1 + COLUMNS)
                                    .mapToLong(Long::parseLong)
                                    .toArray())));
        }
    }

    /** The share of those cores' time that was idle. Cores of which nothing is known count as idle. */
    double idleSince(CoreTimes before, List<Integer> cores) {
        return share(before, cores, List.of(IDLE, IO_WAIT));
    }

    /** The share that was idle, or went to threads that yield. */
    double leftSince(CoreTimes before, List<Integer> cores) {
        return share(before, cores, List.of(IDLE, IO_WAIT, NICE));
    }

    private double share(CoreTimes before, List<Integer> cores, List<Integer> columns) {
        long part = 0;
        long all = 0;
        for (int core : cores) {
            long[] from = before.of(core);
            long[] to = of(core);
            for (int column = 0; column < COLUMNS; column++) all += to[column] - from[column];
            for (int column : columns) part += to[column] - from[column];
        }
        return all == 0 ? 1 : (double) part / all;
    }

    private long[] of(int core) {
        return ticks.getOrDefault("cpu" + core, new long[COLUMNS]);
    }
}
