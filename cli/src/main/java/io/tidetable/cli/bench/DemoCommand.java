package io.tidetable.cli.bench;

import io.tidetable.bench.Bench;
import io.tidetable.bench.Json;
import io.tidetable.bench.ReportText;
import io.tidetable.bench.Share;
import io.tidetable.bench.Stage;
import io.tidetable.bench.load.Load;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Report;
import io.tidetable.bench.scenario.Faults;
import io.tidetable.bench.scenario.ScratchCluster;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidetable demo}. */
@Command(
        name = "demo",
        description = {
            "Runs the Tidewater job on five local nodes under load, kills one of them, and checks every answer.",
            "It removes the cluster afterwards."
        })
@SuppressWarnings("NullAway.Init")
public final class DemoCommand implements Callable<Integer> {
    private static final int WARMUP_SECONDS = 5;

    @Option(names = "--seconds", paramLabel = "S", description = "How long the load runs. Default: ${DEFAULT-VALUE}.")
    int seconds = 30;

    @Option(names = "--json", description = "Print the report as JSON.")
    boolean json;

    @Spec
    CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int cores = Math.min(32, Runtime.getRuntime().availableProcessors());
        Plan plan = plan(cores);
        PrintWriter out = command.commandLine().getOut();
        PrintWriter forPeople = json ? command.commandLine().getErr() : out;
        try (ScratchCluster scratch = new ScratchCluster(ScratchCluster.defaultParent(), Optional.empty())) {
            forPeople.println("Starting five nodes in " + scratch.dir());
            // In so short a run, workers of a low priority would wait for the compilers most of the time.
            LocalCluster cluster = scratch.start(
                    LocalCluster.Options.DEFAULTS.with("partitions", 64 * cores).with("worker-priority", "normal"));
            forPeople.println(
                    "Dashboard: http://" + cluster.nodes().getFirst().address().http() + "/");
            Report report = new Bench(cluster.clientOptions(), plan, Share.ONLY, forPeople::println)
                    .preload()
                    .run(stage -> loseANode(stage, scratch));
            summarize(report, forPeople);
            if (json) out.println(Json.MAPPER.writeValueAsString(report));
            return report.allRight() ? 0 : 1;
        }
    }

    /** Light, because five nodes and the load share the machine, and their code is not yet compiled. */
    private Plan plan(int cores) {
        return new Plan(
                Load.STANDARD,
                ThreadLocalRandom.current().nextLong(1L << 48),
                new Plan.Keys(30_000 * cores, 3_000 * cores),
                Plan.Rates.ofScale(0.0025 * cores),
                Plan.Burst.NONE,
                new Plan.Clients(5, 2 * cores, Math.max(1, cores / 2), 1, 1),
                WARMUP_SECONDS,
                seconds,
                1,
                true);
    }

    /** The last node, so that the dashboard on the first stays up. */
    private static void loseANode(Stage stage, ScratchCluster scratch) throws IOException, InterruptedException {
        String id = scratch.cluster().nodes().getLast().id();
        stage.sleepUntil(stage.seconds() / 3.0);
        Faults.destroy(stage, scratch, List.of(id));
        stage.sleepUntil(stage.seconds() * 2 / 3.0);
        scratch.launch(id);
        stage.note("started " + id + " again, with an empty disk");
    }

    private static void summarize(Report report, PrintWriter out) {
        out.printf(
                Locale.ROOT,
                "%n%,.0f events, %,.0f reads and %,.0f updates a second. Median read: %.1f ms. Median update: %.1f ms.%n",
                report.eventsPerS(),
                report.readsPerS(),
                report.updatesPerS(),
                report.wholeRun().read().p50Ms(),
                report.wholeRun().update().p50Ms());
        out.printf(
                Locale.ROOT,
                "A node and its disk were lost. The longest time without a new epoch was %,d ms.%n",
                report.longestEpochGapMs());
        ReportText.printCheck(report, out);
    }
}
