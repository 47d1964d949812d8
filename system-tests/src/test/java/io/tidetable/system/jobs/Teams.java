package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.system.support.TeamJob;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Five nodes with an empty main, on which {@link TeamJob} is deployed under several names. Each job's table has the job's name. */
record Teams(LocalCluster cluster, Path jar) implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    static Teams start(Path folder, UnaryOperator<LocalCluster.Options> settings) throws IOException {
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 8)
                .with("empty-main", true)
                .with("memory-limit", "4GiB")
                .with("workers", 2);
        var cluster = LocalCluster.start(folder, settings.apply(options));
        return new Teams(cluster, LedgerJob.writeJar(TeamJob.class, folder.resolve("team.jar")));
    }

    Run run(Object... arguments) {
        return Run.on(cluster, arguments);
    }

    Run deploy(String name, Object... more) {
        return run(Stream.concat(
                        Stream.of("job", "deploy", jar, "--name", name, "--partitions", 8, "--param", "table=" + name),
                        Stream.of(more))
                .toArray());
    }

    Tidetable connect() throws IOException {
        return Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofSeconds(30)));
    }

    /** The job's line of {@code job list}, or a missing node. */
    JsonNode listed(String name) {
        return run("job", "list")
                .json()
                .get("jobs")
                .valueStream()
                .filter(job -> job.get("name").asString().equals(name))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    List<ProcessHandle> processesOf(String job) {
        return cluster.nodes().stream()
                .flatMap(node -> childrenOf(node).stream())
                .filter(child ->
                        child.info().arguments().isPresent() && folderOf(child).endsWith("-" + job))
                .toList();
    }

    static List<ProcessHandle> childrenOf(LocalNode node) {
        return node.process().stream().flatMap(ProcessHandle::children).toList();
    }

    /** A process that has ended may stay listed until it is reaped, but has no command any more. */
    static void awaitEnd(List<ProcessHandle> processes) {
        await().atMost(PATIENCE)
                .until(() -> processes.stream()
                        .allMatch(process -> process.info().command().isEmpty()));
    }

    /** The parameter by which status says that the feed of that output may go on. */
    String awaitSkipAdvice(String output) {
        Pattern advice = Pattern.compile("feed\\." + output + "\\.skip=\\d+");
        return await().atMost(PATIENCE)
                .until(() -> advice.matcher(run("status").out()).results().findFirst(), Optional::isPresent)
                .orElseThrow()
                .group();
    }

    void awaitHealthy() {
        await().atMost(PATIENCE).untilAsserted(() -> {
            JsonNode status = run("status").json();
            assertThat(status.get("healthy").asBoolean())
                    .as("%s", status.get("problems"))
                    .isTrue();
        });
    }

    /** Adds that amount to each key, as one batch. */
    static CompletableFuture<Reply.Committed> add(
            Tidetable job, String stream, long offset, List<String> keys, long amount) {
        Schema source = job.source("events");
        var batch = new EventBatch(source);
        for (String key : keys)
            batch.setString(source.field("key"), key)
                    .setLong(source.field("amount"), amount)
                    .endEvent();
        return job.send(stream, offset, batch);
    }

    static void add(Tidetable job, String key, long amount) {
        Futures.await(add(job, UUID.randomUUID().toString(), 0, List.of(key), amount));
    }

    /** All of a table's sums. */
    static Map<String, Long> sums(Tidetable client, String table) {
        return client.jobOf(table).withSnapshot(snapshot -> {
            Map<String, Long> sums = new ConcurrentHashMap<>();
            snapshot.asItStands()
                    .scan(
                            table,
                            2,
                            page -> page.forEach((key, row) ->
                                    sums.put(new String(key, StandardCharsets.UTF_8), row.getLong("sum"))));
            return sums;
        });
    }

    /** The nodes' files that have that text. */
    List<Path> filesWith(String text) throws IOException {
        List<Path> found = new ArrayList<>();
        for (LocalNode node : cluster.nodes()) {
            try (Stream<Path> files = Files.walk(node.dir())) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    try {
                        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) found.add(file);
                    } catch (NoSuchFileException _) {
                        // The node has deleted it meanwhile.
                    }
                }
            }
        }
        return found;
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }

    private static String folderOf(ProcessHandle process) {
        try {
            return Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/cwd"))
                    .toString();
        } catch (IOException _) {
            return "";
        }
    }
}
