package io.tidetable.peer.load;

import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Latency;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Holds a run's timings against the service levels. */
record Verdict(Plan plan, Meter meter) {
    private static final int WINDOW_SECONDS = 10;
    private static final int GROWTH_MILLIS = 250;
    private static final int MOST_SLOW_SECONDS = 20;

    /** Prints the lines that bench/per-core prints. */
    void print(FinalCheck.Outcome check, long failedRequests) {
        List<String> misses = new ArrayList<>();
        if (whole(Timing.READ).p99Ms() >= 10) misses.add("read p99 was not under 10 ms;");
        if (whole(Timing.READ).p999Ms() >= 50) misses.add("read p99.9 was not under 50 ms;");
        if (whole(Timing.UPDATE).p99Ms() >= 20) misses.add("update p99 was not under 20 ms;");
        if (whole(Timing.FRESHNESS).p999Ms() >= 1000) misses.add("freshness p99.9 was not under 1,000 ms;");
        int quarter = Math.max(1, plan.seconds() / 4);
        if (medianLag(plan.totalSeconds() - quarter, quarter)
                > medianLag(plan.warmupSeconds(), quarter) + GROWTH_MILLIS) misses.add("the backlog grew;");
        if (check.wrong() > 0) misses.add("rows were wrong;");
        line(
                "held %s, %d wrong, %.0f events/s offered; %s",
                misses.isEmpty() ? "True" : "False", check.wrong(), plan.rates().events(), String.join(" ", misses));
        for (Timing timing : List.of(Timing.READ, Timing.UPDATE, Timing.FRESHNESS)) {
            Latency all = whole(timing);
            line(
                    "  %s: p50_ms %.1f, p99_ms %.1f, p999_ms %.1f, max_ms %.1f",
                    timing.name().toLowerCase(Locale.ROOT), all.p50Ms(), all.p99Ms(), all.p999Ms(), all.maxMs());
        }
        line(
                "  worst 10 s: read_p99_ms %.1f, update_p99_ms %.1f; %d failed requests; generator late by %.1f ms at p99",
                worstP99(Timing.READ),
                worstP99(Timing.UPDATE),
                failedRequests,
                whole(Timing.SEND_DELAY).p99Ms());
        line("  seconds with a read over 50 ms: %s", slowSeconds());
        line("  checked %d rows, %d of them in every field; seed %d", check.rows(), check.whole(), plan.seed());
    }

    private Latency whole(Timing timing) {
        return meter.latency(timing, plan.warmupSeconds(), plan.totalSeconds());
    }

    /** Each as the second after the warm-up, and its longest read. */
    private String slowSeconds() {
        List<String> slow = new ArrayList<>();
        for (int second = 0; second < plan.seconds() && slow.size() < MOST_SLOW_SECONDS; second++) {
            int from = plan.warmupSeconds() + second;
            double longest = meter.latency(Timing.READ, from, from + 1).maxMs();
            if (longest >= 50) slow.add(second + ":" + Math.round(longest));
        }
        return String.join(" ", slow);
    }

    private double medianLag(int from, int seconds) {
        return meter.latency(Timing.FRESHNESS, from, from + seconds).p50Ms();
    }

    private double worstP99(Timing timing) {
        int window = Math.min(WINDOW_SECONDS, plan.seconds());
        return IntStream.rangeClosed(plan.warmupSeconds(), plan.totalSeconds() - window)
                .mapToDouble(
                        start -> meter.latency(timing, start, start + window).p99Ms())
                .max()
                .orElseThrow();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void line(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
