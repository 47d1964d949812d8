package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One measurement's row of the table.
 *
 * @param sick the machines with a lasting sickness
 * @param named whether, at the end, a problem in the status named one of them
 */
public record Report(
        Kind kind, Service service, ReadAges.Summary age, Reactions.Summary cluster, List<String> sick, boolean named) {
    private static final String COLUMNS = "%-18s %7s %13s %8s %9s %10s %10s %11s %7s %11s %5s %10s  %-8s %-6s %s";

    public static String heading() {
        return COLUMNS.formatted(
                "weather",
                "stale",
                "oldest read",
                "epochs/s",
                "bad Redis",
                "update p99",
                "update max",
                "levels back",
                "gap",
                "controllers",
                "bases",
                "most owned",
                "sick",
                "named",
                "fenced");
    }

    public String row() {
        return COLUMNS.formatted(
                kind,
                decimal("%.2f%%", service.stalePercent()),
                age.medianNanos() / MILLI + ", " + age.p99Nanos() / MILLI + " ms",
                decimal("%.2f", age.epochsPerSecond()),
                decimal("%.2f%%", service.badRedisPercent()),
                service.updateP99Millis() + " ms",
                service.slowestUpdateMillis() + " ms",
                service.recoveryNanos().isEmpty()
                        ? "never"
                        : decimal("%.1f s", (double) service.recoveryNanos().getAsLong() / SECOND),
                cluster.longestGapNanos() / MILLI + " ms",
                1 + cluster.newControllers(),
                cluster.bases(),
                decimal("%.2f", cluster.mostOwned()),
                sick.isEmpty() ? "-" : String.join(",", sick),
                sick.isEmpty() ? "-" : named ? "yes" : "no",
                fenced());
    }

    private String fenced() {
        if (cluster.fenced().isEmpty()) return "nobody";
        var times = new TreeMap<String, Integer>();
        cluster.fenced().forEach(node -> times.merge(node, 1, Integer::sum));
        return times.entrySet().stream()
                .map(node -> node.getKey() + (node.getValue() == 1 ? "" : "*" + node.getValue()))
                .collect(Collectors.joining(" "));
    }

    private static String decimal(String format, double value) {
        return String.format(Locale.ROOT, format, value);
    }
}
