package io.tidetable.bench.scenario;

import io.tidetable.bench.Stage;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What scenarios do to a cluster, each noting what it did and when the cluster had got over it. */
public final class Faults {
    private static final Duration LIMIT = Duration.ofMinutes(5);
    private static final String SERVING = "every partition serves again";
    private static final String WHOLE = "three copies exist again";
    private static final Pattern RECOVERY_LOG = Pattern.compile(" - (removing|fencing|replacing|loaded|recovered:) ");

    /** Stops a process for $2 seconds and runs it for $3, by turns, until its input closes. It then leaves the process running. */
    private static final String DUTY_CYCLE = """
            trap 'kill -CONT $1' EXIT
            pause() { read -r -t "$1"; [ $? -gt 128 ]; }
            while kill -STOP $1 && pause "$2" && kill -CONT $1 && pause "$3"; do :; done
            """;

    private Faults() {}

    public static Status status(Stage stage) throws InterruptedException {
        return stage.awaitStatus(
                "a controller", LIMIT, status -> !status.controller().isEmpty());
    }

    /** The last nodes by name, leaving out the controller. */
    public static List<String> ordinaryNodes(Status status, int count) {
        return status.nodes().stream()
                .map(Status.NodeStatus::id)
                .filter(id -> !id.equals(status.controller()))
                .sorted(Comparator.reverseOrder())
                .limit(count)
                .toList();
    }

    /** Kills the nodes and deletes their data. Returns once their partitions have new owners that serve. */
    public static void destroy(Stage stage, ScratchCluster scratch, List<String> ids)
            throws IOException, InterruptedException {
        Status before = status(stage);
        stage.watchAllBut(before, ids);
        String role = ids.contains(before.controller()) ? " (" + before.controller() + " is the controller)" : "";
        stage.note("killing " + String.join(" and ", ids) + role + ", and deleting the data");
        LocalNode.kill(ids.stream().map(scratch.cluster()::node).toList());
        // Deleting gigabytes takes seconds, which must not count as recovery.
        CompletableFuture<Void> deleted = CompletableFuture.runAsync(() -> scratch.deleteData(ids));
        stage.awaitStatus("new owners", LIMIT, status -> servesWithout(status, ids));
        stage.note(SERVING);
        deleted.join();
    }

    /** Notes the steps of the recovery from a death that someone else brings about, as far as the run lasts. */
    public static void followDeath(Stage stage, List<String> ids) throws InterruptedException {
        String names = String.join(" and ", ids);
        stage.note("expecting the death of " + names + "; second 0 was at " + stage.began());
        int end = stage.seconds();
        if (noteBy(stage, end, "removed " + names, status -> ids.stream().noneMatch(id -> isUp(status, id)))
                && noteBy(stage, end, SERVING, status -> servesWithout(status, ids)))
            noteBy(stage, end, WHOLE, Faults::isWhole);
    }

    /** Then shows what the nodes have logged about where the recovery's time went. */
    public static void awaitCopies(Stage stage, ScratchCluster scratch) throws IOException, InterruptedException {
        stage.awaitStatus("three copies", LIMIT, Faults::isWhole);
        stage.note(WHOLE);
        List<String> lines = new ArrayList<>();
        for (LocalNode node : scratch.cluster().nodes())
            for (String line : Files.readAllLines(node.log()))
                if (RECOVERY_LOG.matcher(line).find()) lines.add(line + " (" + node.id() + ")");
        // Each line starts with its time.
        lines.stream()
                .filter(line -> line.compareTo(stage.began().toString()) > 0)
                .sorted()
                .forEach(stage::show);
    }

    /** Stops and runs a node by turns. It stays stopped throughout if the first stop is long enough. */
    static void stutter(Stage stage, LocalNode node, Duration stop, Duration run, double untilSecond)
            throws IOException, InterruptedException {
        stage.watchAllBut(status(stage), List.of(node.id()));
        Process cycle = new ProcessBuilder(
                        "bash", "-c", DUTY_CYCLE, "duty-cycle", Long.toString(node.pid()), seconds(stop), seconds(run))
                .start();
        try {
            stage.note("%s stops for %d ms in every %d"
                    .formatted(node.id(), stop.toMillis(), stop.plus(run).toMillis()));
            noteBy(stage, untilSecond, node.id() + " is fenced", status -> isIn(status, node.id(), "slow"));
            noteBy(stage, untilSecond, SERVING, status -> servesWithout(status, List.of(node.id())));
            stage.sleepUntil(untilSecond);
        } finally {
            cycle.getOutputStream().close();
        }
        cycle.waitFor();
        stage.note(node.id() + " is at full speed again, and owns " + owned(status(stage), node.id()) + " partitions");
    }

    private static String seconds(Duration time) {
        return Double.toString(time.toMillis() / 1000.0);
    }

    /** Notes the moment at which the condition holds, and returns whether that came before the given second. */
    private static boolean noteBy(Stage stage, double second, String text, Predicate<Status> condition)
            throws InterruptedException {
        Duration limit = LIMIT.plusSeconds(stage.seconds());
        boolean held = condition.test(
                stage.awaitStatus(text, limit, status -> condition.test(status) || stage.second() > second));
        if (held) stage.note(text);
        return held;
    }

    /** Stops a node with SIGTERM, so that it hands its partitions over, and waits until it is back. */
    static void restart(Stage stage, ScratchCluster scratch, String id) throws IOException, InterruptedException {
        ProcessHandle process = scratch.cluster().node(id).process().orElseThrow();
        stage.note("restarting " + id);
        process.destroy();
        process.onExit().join();
        stage.awaitStatus(id + " to leave", LIMIT, status -> !isUp(status, id));
        scratch.launch(id);
        stage.awaitStatus(id + " to return", LIMIT, status -> isUp(status, id) && status.readyForRestart());
    }

    static void drainAndRetire(Stage stage, ScratchCluster scratch, String id)
            throws IOException, InterruptedException {
        stage.note("draining " + id);
        stage.client().admin().drain(id, true);
        stage.awaitStatus(id + " to drain", LIMIT, status -> isIn(status, id, "drained"));
        stage.client().admin().retire(id);
        scratch.cluster().node(id).kill();
        stage.note("retired " + id);
    }

    /** Waits until no node that is up owns a tenth more or less than the mean. */
    static void awaitEven(Stage stage, int nodes) throws InterruptedException {
        Status even = stage.awaitStatus("even ownership", LIMIT, status -> {
            double mean = (double) status.partitions().total() / nodes;
            return isWhole(status)
                    && status.nodes().stream()
                                    .filter(node -> Math.abs(node.owned() - mean) <= Math.max(1, mean / 10))
                                    .count()
                            == nodes;
        });
        stage.note("ownership is even: " + ownership(even));
    }

    static String ownership(Status status) {
        return status.nodes().stream()
                .map(node -> Integer.toString(node.owned()))
                .collect(Collectors.joining(", "));
    }

    static boolean isWhole(Status status) {
        return isServing(status) && status.partitions().shortOfCopies() == 0;
    }

    static int owned(Status status, String id) {
        return status.nodes().stream()
                .filter(node -> node.id().equals(id))
                .mapToInt(Status.NodeStatus::owned)
                .sum();
    }

    private static boolean isServing(Status status) {
        return !status.controller().isEmpty()
                && status.partitions().recovering() == 0
                && !status.owners().contains(-1);
    }

    private static boolean servesWithout(Status status, List<String> ids) {
        return isServing(status) && ids.stream().allMatch(id -> owned(status, id) == 0);
    }

    private static boolean isUp(Status status, String id) {
        return isIn(status, id, "up");
    }

    private static boolean isIn(Status status, String id, String state) {
        return status.nodes().stream()
                .anyMatch(node -> node.id().equals(id) && node.state().equals(state));
    }
}
