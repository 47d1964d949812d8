package io.tidetable.bench;

import io.tidetable.bench.check.Checker;
import io.tidetable.bench.measure.Costs;
import io.tidetable.bench.measure.Latency;
import io.tidetable.bench.measure.Report;
import java.io.PrintWriter;
import java.util.Locale;

/** A report for people. */
public final class ReportText {
    private ReportText() {}

    public static void print(Report report, PrintWriter out) {
        line(
                out,
                "%n%s load on %d nodes for %d s: %,.0f events, %,.0f reads and %,.0f updates a second",
                report.plan().load(),
                report.cluster().nodes(),
                report.plan().seconds(),
                report.eventsPerS(),
                report.readsPerS(),
                report.updatesPerS());
        Report.Window worst = report.worstWindow();
        line(out, "%n%-20s %9s %9s %9s %9s   %s", "milliseconds", "p50", "p99", "p99.9", "max", "worst 10 s");
        latency(out, "read", report.wholeRun().read(), "p99 " + worst.readP99Ms() + ", p99.9 " + worst.readP999Ms());
        latency(out, "update", report.wholeRun().update(), "p99 " + worst.updateP99Ms());
        latency(out, "read of own update", report.wholeRun().readBack(), "");
        latency(out, "event to readable", report.wholeRun().freshness(), "p99.9 " + worst.freshnessP999Ms());
        latency(out, "generator's delay", report.generator().sendDelay(), "");
        line(
                out,
                "%nStale reads: %,d. Failed reads: %,d. Failed updates: %,d. Longest time without a new epoch: %,d ms.",
                report.requests().staleReads(),
                report.requests().failedReads(),
                report.requests().failedUpdates(),
                report.longestEpochGapMs());
        line(
                out,
                "Checkpoints: %,d (%,d MB), %s every partition. The generator used %.0f%% of its processors%s.",
                report.cluster().checkpointsWritten(),
                report.cluster().checkpointBytes() / 1_000_000,
                report.cluster().everyPartitionCheckpointed() ? "of" : "not of",
                report.generator().busiestShare() * 100,
                report.generator().bottleneck() ? ", and was itself a bottleneck" : "");
        printCosts(report, out);
        int[] lagging = report.timeline().stream()
                .filter(second -> second.second() >= 0
                        && second.lagMs() > 2L * report.cluster().intervalMs())
                .mapToInt(Report.Second::second)
                .toArray();
        if (lagging.length > 0)
            line(
                    out,
                    "Lag passed two intervals in %d seconds, between %d s and %d s.",
                    lagging.length,
                    lagging[0],
                    lagging[lagging.length - 1] + 1);
        printCheck(report, out);
        report.oldReads().examples().stream().limit(3).forEach(example -> line(out, "  old: %s", example));
        line(
                out,
                "%s",
                report.held() ? "The service levels held." : "Missed: " + String.join("; ", report.misses()) + ".");
    }

    private static void printCosts(Report report, PrintWriter out) {
        Costs costs = report.cluster().costs();
        line(out, "%n%-20s %9s %9s %12s", "the nodes' threads", "cores", "in kernel", "wake-ups/s");
        for (Costs.Threads threads : costs.threads()) {
            if (threads.cores() >= costs.cores() / 200)
                line(
                        out,
                        "%-20s %9.2f %9.2f %,12.0f",
                        threads.job(),
                        threads.cores(),
                        threads.kernelCores(),
                        threads.wakeUpsPerS());
        }
        double events = Math.max(1, report.eventsPerS());
        line(
                out,
                "In all %.2f cores and %,.0f packets a second. An event took %,.0f bytes of disk and %,.0f of heap.",
                costs.cores(),
                costs.packetsPerS(),
                costs.diskBytesPerS() / events,
                costs.allocatedBytesPerS() / events);
        line(
                out,
                "The largest node has %,d MB resident. Epochs took %d ms from tick to commit.%n",
                costs.mostResidentBytes() / 1_000_000,
                report.cluster().medianTickToCommitMs());
    }

    public static void printCheck(Report report, PrintWriter out) {
        Checker.Outcome check = report.check();
        line(
                out,
                "Checked %,d reads and all %,d rows against the model: %,d wrong answers.",
                check.readsChecked(),
                check.rowsChecked(),
                report.wrongAnswers());
        check.wrong().examples().forEach(example -> line(out, "  wrong: %s", example));
        check.gaps().examples().forEach(example -> line(out, "  not checked: %s", example));
    }

    private static void latency(PrintWriter out, String name, Latency latency, String worst) {
        line(
                out,
                "%-20s %9.1f %9.1f %9.1f %9.1f   %s",
                name,
                latency.p50Ms(),
                latency.p99Ms(),
                latency.p999Ms(),
                latency.maxMs(),
                worst);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private static void line(PrintWriter out, String format, Object... values) {
        out.println(String.format(Locale.ROOT, format, values).stripTrailing());
        out.flush();
    }
}
