package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/**
 * Whatever happens to nodes and jobs under load, every job's rows are right, and so are the follower's copy and its sums of the
 * upstream's output. The seed sets the order of the steps, and the nodes and jobs that they hit. A backup that is taken among them
 * is restored at the end.
 */
@Timeout(900)
class JobsPropertyTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final List<String> JOBS = List.of("lead", "next");
    private static final List<String> FED = List.of("next_copy", "next_heard");
    private static final String ERASED = "a-person-to-forget";

    private enum Step {
        KILL_NODE,
        KILL_PROCESS,
        STOP_NODE,
        RESTART_ALL,
        DEPLOY_AND_ROLL_BACK,
        REPLACE_NODE,
        ERASE,
        BACK_UP
    }

    private final Random random = new Random(SEED);

    @TempDir
    Path folder;

    private String retired = "";

    @Test
    void everyJobsRowsStayRight() throws Exception {
        try (Teams teams = start("first")) {
            teams.deploy("lead", "--param", "reports=600").json();
            teams.deploy("next", "--param", "follows=lead").json();
            try (Tidetable client = teams.connect()) {
                var lead = new CheckedLoad(client, "lead").checkingCopy("next_copy");
                var next = new CheckedLoad(client, "next");
                try (lead;
                        next) {
                    List<Step> steps = Arrays.asList(Step.values());
                    Collections.shuffle(steps, random);
                    for (Step step : steps) {
                        take(step, teams, client);
                        lead.awaitProgress();
                        next.awaitProgress();
                    }
                }
                assertThat(Teams.sums(client, "lead")).isEqualTo(allAt(lead.sum()));
                assertThat(Teams.sums(client, "next")).isEqualTo(allAt(next.sum()));
                awaitFed(client);
            }
        }
        try (Teams teams = start("second");
                Tidetable client = teams.connect()) {
            teams.run("restore", folder.resolve("backup")).json();
            Teams.add(client.job("lead"), "afterwards", 1);
            assertThat(Teams.sums(client, "lead")).hasSize(CheckedLoad.KEYS.size() + 1);
            awaitFed(client);
        }
    }

    private void take(Step step, Teams teams, Tidetable client) throws Exception {
        List<LocalNode> nodes = teams.cluster().nodes().stream()
                .filter(each -> !each.id().equals(retired))
                .toList();
        LocalNode node = nodes.get(random.nextInt(nodes.size()));
        String job = JOBS.get(random.nextInt(JOBS.size()));
        LoggerFactory.getLogger(getClass()).info("seed {}: {}, on {} or {}", SEED, step, node.id(), job);
        switch (step) {
            case KILL_NODE -> {
                node.kill();
                teams.cluster().revive();
            }
            case KILL_PROCESS -> teams.processesOf(job).getFirst().destroyForcibly();
            case STOP_NODE -> {
                List<ProcessHandle> processes = Stream.concat(Teams.childrenOf(node).stream(), node.process().stream())
                        .toList();
                node.process().orElseThrow().destroy();
                Teams.awaitEnd(processes);
                teams.cluster().revive();
            }
            case RESTART_ALL -> {
                teams.cluster().stop();
                teams.cluster().revive();
            }
            case DEPLOY_AND_ROLL_BACK -> {
                teams.deploy(job, "--param", "trouble=loop").json();
                teams.run("job", "rollback", job).json();
            }
            case REPLACE_NODE -> replace(node, teams, client);
            case ERASE -> erase(teams, client);
            case BACK_UP -> {
                Futures.await(Teams.add(client.job("lead"), "rows", 0, CheckedLoad.KEYS, 0));
                assertThat(teams.run("backup", folder.resolve("backup"))
                                .json()
                                .get("jobs")
                                .propertyNames())
                        .containsExactlyElementsOf(JOBS);
            }
        }
    }

    private void replace(LocalNode node, Teams teams, Tidetable client) throws IOException {
        var _ = LocalCluster.start(teams.cluster().dir(), LocalCluster.Options.DEFAULTS.withNodes(6));
        assertThat(teams.run("retire", node.id()).error()).contains("drain it first");
        teams.run("drain", node.id()).json();
        for (String job : JOBS) assertThat(stateOf(node, job, client)).isEqualTo("drained");
        List<ProcessHandle> children = Teams.childrenOf(node);
        teams.run("retire", node.id()).json();
        retired = node.id();
        Teams.awaitEnd(children);
        for (String job : JOBS)
            await().atMost(Teams.PATIENCE).until(() -> stateOf(node, job, client), "retired"::equals);
    }

    /** The erasure itself ends only when the outputs have dropped the key, which {@link FeedsTest} waits for. */
    private static void erase(Teams teams, Tidetable client) {
        for (String job : JOBS) Teams.add(client.job(job), ERASED, 1);
        teams.run("erase", "lead,next,next_heard,next_looks", ERASED, "--no-wait")
                .json();
        for (String table : List.of("lead", "next", "next_copy", "next_heard"))
            assertThat(Teams.sums(client, table)).doesNotContainKey(ERASED);
    }

    private static String stateOf(LocalNode node, String job, Tidetable client) {
        return Futures.await(client.status(job)).nodes().stream()
                .filter(each -> each.id().equals(node.id()))
                .map(Status.NodeStatus::state)
                .findFirst()
                .orElse("");
    }

    private static void awaitFed(Tidetable client) {
        Map<String, Long> upstream = Teams.sums(client, "lead");
        for (String table : FED)
            await().atMost(Teams.PATIENCE)
                    .untilAsserted(() ->
                            assertThat(Teams.sums(client, table)).as(table).isEqualTo(upstream));
    }

    private static Map<String, Long> allAt(long sum) {
        return CheckedLoad.KEYS.stream().collect(Collectors.toMap(key -> key, _ -> sum));
    }

    private Teams start(String name) throws IOException {
        return Teams.start(folder.resolve(name), options -> options.with("interval", "250ms"));
    }
}
