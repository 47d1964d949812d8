package io.tidetable.system.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.MembersJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster that runs {@link MembersJob} as main or under a name. */
record Members(LocalCluster cluster, Tidetable client, String job) implements AutoCloseable {
    static final String TABLE = "members";
    static final Duration PATIENCE = Duration.ofSeconds(90);

    /** @param parameters as {@code NAME=VALUE} */
    static Members start(Path folder, String job, UnaryOperator<LocalCluster.Options> settings, String... parameters)
            throws IOException {
        Members members = empty(folder, job, settings);
        Stream<Object> named = job.equals("main") ? Stream.of() : Stream.of("--partitions", 8);
        members.deploy(Stream.of(
                                Stream.of(LedgerJob.writeJar(MembersJob.class, folder.resolveSibling("members.jar"))),
                                named,
                                Stream.of(parameters).flatMap(parameter -> Stream.of("--param", parameter)))
                        .flatMap(part -> part)
                        .toArray())
                .json();
        Futures.await(members.client.refresh());
        return members;
    }

    static Members empty(Path folder, String job, UnaryOperator<LocalCluster.Options> settings) throws IOException {
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 8)
                .with("empty-main", true)
                .with("interval", "200ms")
                .with("memory-limit", "4GiB")
                .with("workers", 2);
        var cluster = LocalCluster.start(folder, settings.apply(options));
        return new Members(
                cluster, Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofSeconds(60))), job);
    }

    Run run(Object... arguments) {
        return Run.on(cluster, arguments);
    }

    Run deploy(Object... arguments) {
        return run(Stream.concat(Stream.of("job", "deploy", "--name", job), Stream.of(arguments))
                .toArray());
    }

    void update(String member, String field, String value) {
        client.session().update(Update.of(TABLE, member).set(field, value));
    }

    /** Sends one move for each number, as a batch of a new stream, and returns once that has committed. */
    void move(IntStream numbers, IntFunction<String> team, long timeMillis) {
        Tidetable own = client.job(job);
        var batch = new EventBatch(own.source("moves"));
        numbers.forEach(number -> batch.setString(0, "m" + number)
                .setString(1, team.apply(number))
                .setLong(2, timeMillis)
                .endEvent());
        Futures.await(own.send(UUID.randomUUID().toString(), 0, batch));
    }

    <T> Map<String, T> scan(String table, Function<Row, T> value) {
        return client.job(job).withSnapshot(snapshot -> {
            Map<String, T> rows = new ConcurrentHashMap<>();
            snapshot.scan(
                    table,
                    2,
                    page -> page.forEach(
                            (key, row) -> rows.put(new String(key, StandardCharsets.UTF_8), value.apply(row))));
            return rows;
        });
    }

    /** The keys of all pages. */
    List<String> keys(Query query) {
        List<String> keys = new ArrayList<>();
        long cursor = Listing.NO_CURSOR;
        do {
            Listing page = client.session().query(query.sync().after(cursor));
            page.rows().forEach(entry -> keys.add(new String(entry.key(), StandardCharsets.UTF_8)));
            cursor = page.cursor();
        } while (cursor != Listing.NO_CURSOR);
        return keys;
    }

    void awaitFilled() {
        await().atMost(PATIENCE)
                .until(() ->
                        client.job(job).withSnapshot(Snapshot::unfinishedFills).isEmpty());
    }

    /** Holds the table of teams, the index and the ranking to the members' rows, and those rows' windows to that count of moves. */
    void check(int rows, IntToLongFunction moves) {
        record Member(String team, long score, long moves) {}
        Map<String, Member> all = await().atMost(PATIENCE)
                .until(
                        () -> scan(
                                TABLE,
                                row -> new Member(
                                        row.getString("team").intern(), row.getLong("score"), row.getLong("moves_1h"))),
                        found -> found.size() == rows
                                && IntStream.range(0, rows)
                                        .allMatch(
                                                number -> found.get("m" + number).moves == moves.applyAsLong(number)));
        Map<String, List<String>> teams =
                all.keySet().stream().sorted().collect(Collectors.groupingBy(key -> all.get(key).team));
        Map<String, Long> sizes = scan("teams", row -> row.getLong("size"));
        assertThat(sizes.keySet()).hasSameSizeAs(teams.keySet());
        teams.forEach((team, keys) -> assertThat(sizes.get(team)).isEqualTo(keys.size()));
        Query scores = Query.of(TABLE).fields("score");
        for (String team : teams.keySet().stream().sorted().limit(2).toList()) {
            List<String> keys = teams.get(team);
            assertThat(keys(scores.by("team:" + team).limit(1000))).isEqualTo(keys);
            assertThat(keys(scores.where("team:" + team).orderBy("-score").limit(20)))
                    .isEqualTo(keys.stream()
                            .sorted(Comparator.comparingLong(key -> -all.get(key).score))
                            .limit(20)
                            .toList());
        }
    }

    /** Lineage leaves out the start that neighbouring strings share, so seek the rest of a text whose first character is its own. */
    void assertNoFileHas(String text) throws IOException {
        for (LocalNode node : cluster.nodes()) {
            try (Stream<Path> files = Files.walk(node.dir())) {
                for (Path file : files.filter(Files::isRegularFile).toList())
                    assertThat(contentOf(file).contains(text))
                            .as(file.toString())
                            .isFalse();
            }
        }
    }

    private static String contentOf(Path file) throws IOException {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (NoSuchFileException deletedMeanwhile) {
            return "";
        }
    }

    @Override
    public void close() throws IOException {
        client.abort();
        cluster.close();
    }
}
