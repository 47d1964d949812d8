package io.tidetable.node.threads;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures what threads of normal priority, in all programs, leave of the cores that this process may use. Linux only. */
final class Headroom {
    /** Columns of a core's line in /proc/stat, after its name. Workers that yield count as nice. */
    private static final int NICE = 2;

    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;
    private static final int STEAL = 8;

    private final Path proc;
    private final Set<String> cores;
    private long left;
    private long all;

    Headroom(Path proc) {
        this.proc = proc;
        cores = lines("self/status").stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line ->
                        Stream.of(line.substring(line.indexOf(':') + 1).strip().split(",", -1)))
                .map(range ->
                        Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
                .flatMap(ends ->
                        IntStream.rangeClosed(ends.getFirst(), ends.getLast()).mapToObj(core -> "cpu" + core))
                .collect(Collectors.toSet());
        share();
    }

    /** The share of those cores' time that was left since the last call. A system that counts no time leaves none. */
    double share() {
        long leftBefore = left;
        long allBefore = all;
        left = all = 0;
        for (String line : lines("stat")) {
            if (!line.startsWith("cpu")) break;
            String[] columns = line.split(" ", -1);
            if (!cores.contains(columns[0])) continue;
            for (int column = 1; column <= STEAL; column++) {
                long ticks = Long.parseLong(columns[column]);
                all += ticks;
                if (column == NICE || column == IDLE || column == IO_WAIT) left += ticks;
            }
        }
        return (double) (left - leftBefore) / Math.max(1, all - allBefore);
    }

    private List<String> lines(String file) {
        try {
            return Files.readAllLines(proc.resolve(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
