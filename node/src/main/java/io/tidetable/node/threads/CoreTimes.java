package io.tidetable.node.threads;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;

/** The share of some cores' time that all programs together have left since the last call. Linux only. */
final class CoreTimes implements DoubleSupplier {
    private static final Path STAT = Path.of("/proc/stat");

    /** Columns of a core's line, after its name. */
    private static final int NICE = 2;

    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;
    private static final int STEAL = 8;

    private final Path stat;
    private final Set<String> cores;
    private final boolean niceIsLeft;
    private long left;
    private long all;

    CoreTimes(Path stat, List<Integer> cores, boolean niceIsLeft) {
        this.stat = stat;
        this.cores = cores.stream().map(core -> "cpu" + core).collect(Collectors.toSet());
        this.niceIsLeft = niceIsLeft;
        var _ = getAsDouble();
    }

    static CoreTimes idle(List<Integer> cores) {
        return new CoreTimes(STAT, cores, false);
    }

    /** Counts the time of threads that yield as left, too. */
    static CoreTimes leftByNormalThreads(List<Integer> cores) {
        return new CoreTimes(STAT, cores, true);
    }

    /** A system that counts no time leaves none. */
    @Override
    public double getAsDouble() {
        long leftBefore = left;
        long allBefore = all;
        left = all = 0;
        try (BufferedReader lines = Files.newBufferedReader(stat)) {
            lines.lines().takeWhile(line -> line.startsWith("cpu")).forEach(this::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return (double) (left - leftBefore) / Math.max(1, all - allBefore);
    }

    private void add(String line) {
        String[] columns = line.split(" ", -1);
        if (!cores.contains(columns[0])) return;
        for (int column = 1; column <= STEAL; column++) {
            long ticks = Long.parseLong(columns[column]);
            all += ticks;
            if (column == IDLE || column == IO_WAIT || (column == NICE && niceIsLeft)) left += ticks;
        }
    }
}
