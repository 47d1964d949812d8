package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.cli.Main;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Listing;
import io.tidetable.client.Producer;
import io.tidetable.client.Query;
import io.tidetable.client.Row;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.system.support.WideRowsJob;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.DevServer;
import io.tidetable.tools.cluster.PortBlocks;
import io.tidetable.tools.settings.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Does each kind of work that touches rows, in random order, on tables of 100 MB. Its node has memory for 16 MiB of rows.
 * At the end the rows grow past the limit of the whole process. The answers must equal a model. {@code -Dseed=N} gives another order.
 */
@Timeout(500)
class ColdRowsPropertyTest {
    private static final Duration LONG = Duration.ofSeconds(90);
    private static final long SEED = Long.getLong("seed", 1);
    private static final long PROCESS_BYTES = 1L << 30;
    private static final List<String> USERS =
            IntStream.range(0, 24_000).mapToObj(n -> "u" + n).toList();

    private enum Work {
        FOLDS,
        LOOK_UPS,
        TIMERS,
        EXPIRY,
        UPDATES,
        LISTING,
        QUERIES,
        EXPORT_AND_IMPORT,
        BACKUP,
        ERASURE,
        DELETES,
        DROP,
        NEW_FIELD,
        NEW_WIDE_FIELD,
        RESTART,
        DELETE_ALL
    }

    private record Profile(long sum, int textHash) {
        static Profile of(Row row) {
            return new Profile(row.getLong("sum"), row.getString("text").hashCode());
        }
    }

    private final Random random = new Random(SEED);
    private final Map<String, Profile> model = new HashMap<>();

    @TempDir
    private Path folder;

    private Process node;
    private Tidetable client;
    private Session session;

    /** One node with the least memory limit, in a process whose memory can be measured. */
    public static final class Node {
        private Node() {}

        public static void main(String[] arguments) throws IOException {
            Settings settings = Settings.NONE
                    .with("interval", "100ms")
                    .with("memory-limit", (PROCESS_BYTES >> 20) + "MiB")
                    .with("row-memory-limit", "16MiB")
                    .with("bulk-rate", "2048MiB/s")
                    .with("epoch-size", "40MiB");
            if (arguments.length > 1) settings = settings.with("job", arguments[1]);
            try (var _ = DevServer.start(Path.of(arguments[0]), PortBlocks.findFree(1), settings)) {
                System.out.println("ready");
                var _ = System.in.read(); // It ends with the test's process.
            }
        }
    }

    @Test
    void allWorkOnColdRowsCommitsAndMatchesTheModel() throws IOException {
        start(LedgerJob.writeJar(WideRowsJob.class, folder.resolve("job.jar")).toString());
        visit(USERS);
        await().atMost(LONG)
                .until(() ->
                        client.status().join().nodes().getFirst().load().spill().rows() > USERS.size() / 2);
        List<Work> order = new ArrayList<>(EnumSet.range(Work.FOLDS, Work.NEW_FIELD));
        Collections.shuffle(order, random);
        order.addAll(List.of(Work.LISTING, Work.NEW_WIDE_FIELD, Work.RESTART, Work.DELETE_ALL, Work.LISTING));
        for (Work work : order) {
            System.out.printf("%tT seed %d: %s%n", System.currentTimeMillis(), SEED, work);
            perform(work);
            checkThatEpochsGoOn();
            checkSomeRows();
            checkPeakMemory();
        }
    }

    private void start(String... jar) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/node.options",
                "-XX:TieredStopAtLevel=1",
                Node.class.getName(),
                dir().toString()));
        command.addAll(List.of(jar));
        var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        node = builder.start();
        assertThat(node.inputReader().lines().anyMatch("ready"::equals)).isTrue();
        client = Tidetable.connect(new ClusterFolder(dir()).clientOptions().withTimeout(LONG));
        session = client.session();
    }

    @AfterEach
    void kill() {
        node.destroyForcibly().onExit().join();
        client.abort();
    }

    private Path dir() {
        return folder.resolve("node");
    }

    private void perform(Work work) throws IOException {
        switch (work) {
            case FOLDS -> visit(some(0.8));
            case LOOK_UPS -> lookUp();
            case TIMERS -> ringTogether();
            case EXPIRY -> expire();
            case UPDATES -> update();
            case LISTING -> list();
            case QUERIES -> query();
            case EXPORT_AND_IMPORT -> exportAndImport();
            case BACKUP -> backUp();
            case ERASURE -> erase();
            case DELETES -> deleteByValue();
            case DROP -> dropATable();
            case NEW_FIELD -> run("job", "deploy", "--param", "extended=1");
            case NEW_WIDE_FIELD -> run("job", "deploy", "--param", "extended=2");
            case RESTART -> restart();
            case DELETE_ALL -> deleteAll();
        }
    }

    private void visit(List<String> users) {
        send("visits", users, user -> {
            int amount = random.nextInt(1_000_000);
            model.put(
                    user,
                    new Profile(
                            profile(user).sum + amount,
                            WideRowsJob.text(user, amount).hashCode()));
            return amount;
        });
    }

    private void lookUp() {
        send("probes", USERS, String::length);
        awaitTotal("found", user -> user.length() * (profile(user).sum + profile(user).textHash));
    }

    private void ringTogether() {
        long dueMillis = System.currentTimeMillis() + 4000;
        send("alarms", USERS, _ -> dueMillis);
        USERS.forEach(user -> add(user, WideRowsJob.ALARM_BONUS));
        awaitTotal("rung", _ -> 1);
    }

    private void expire() {
        send("guests", USERS, _ -> 1);
        awaitTotal("expired", user -> WideRowsJob.text(user, 1).hashCode());
    }

    private void update() {
        List<CompletableFuture<?>> saves = new ArrayList<>();
        for (String user : some(0.5)) {
            boolean deletes = random.nextInt(10) == 0;
            Update update = Update.of("profiles", user);
            saves.add(session.updateAsync(deletes ? update.delete() : update.add("sum", 5)));
            if (deletes) model.remove(user);
            else add(user, 5);
        }
        saves.forEach(CompletableFuture::join);
    }

    private void list() {
        assertSame(allPages(cursor -> client.list("profiles", _ -> true, Listing.MOST_ROWS, cursor)), model);
    }

    private void query() {
        List<Long> sums = fallingSums();
        assertThat(session.query(Query.of("profiles").orderBy("-sum").limit(20)).rows())
                .allMatch(entry -> Profile.of(entry.row()).equals(model.get(keyOf(entry))))
                .map(entry -> entry.row().getLong("sum"))
                .isEqualTo(sums.subList(0, 20));

        long least = sums.get(random.nextInt(2000));
        Map<String, Profile> matching = new HashMap<>(model);
        matching.values().removeIf(profile -> profile.sum < least);
        Query query = Query.of("profiles").where("sum>=" + least).limit(Listing.MOST_ROWS);
        assertSame(allPages(cursor -> session.query(query.after(cursor))), matching);
    }

    private void exportAndImport() throws IOException {
        Path file = folder.resolve("profiles.jsonl.gz");
        run("export", "profiles", "-o", file);
        Map<String, Profile> exported = read(file);
        assertSame(exported, model);

        visit(some(0.1));
        run("import", "profiles", file);
        model.putAll(exported);
    }

    private void backUp() throws IOException {
        Path backups = folder.resolve("backups");
        Path rows = folder.resolve("rows");
        run("backup", backups);
        assertThat(Main.commandLine().execute("extract", backups.toString(), rows.toString(), "--table", "profiles"))
                .isZero();
        assertSame(read(rows.resolve("profiles.jsonl.gz")), model);
    }

    private void erase() {
        String user = anyUser();
        run("erase", "profiles", user);
        model.remove(user);
    }

    private void deleteByValue() {
        long least = fallingSums().get(model.size() / 3);
        run("table", "delete", "profiles", "--where", "sum>=" + least);
        model.values().removeIf(profile -> profile.sum >= least);
    }

    private void dropATable() {
        send("drafts", USERS, _ -> 0);
        run("job", "deploy", "--param", "drafts=second_drafts", "--drop", "writers:first_drafts");
        run("table", "drop", "first_drafts");
    }

    private void restart() throws IOException {
        kill();
        start();
    }

    private void deleteAll() {
        run("table", "delete", "profiles", "--all");
        model.clear();
    }

    private void checkThatEpochsGoOn() {
        visit(List.of(anyUser()));
        session.sync();
    }

    private void checkSomeRows() {
        for (String user : some(0.004)) {
            Row row = session.get("profiles", user).row();
            assertThat(row == null ? null : Profile.of(row)).as(user).isEqualTo(model.get(user));
        }
    }

    private void checkPeakMemory() throws IOException {
        String status = Files.readString(Path.of("/proc/" + node.pid() + "/status"));
        long peakKib = Long.parseLong(status.replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1"));
        assertThat(peakKib << 10).as("the peak memory").isLessThan(PROCESS_BYTES);
    }

    /** A failure names one key, and not all rows. */
    private static void assertSame(Map<String, Profile> found, Map<String, Profile> wanted) {
        for (String user : USERS) assertThat(found.get(user)).as(user).isEqualTo(wanted.get(user));
        assertThat(found.size()).isEqualTo(wanted.size());
    }

    private void awaitTotal(String name, ToLongFunction<String> ofUser) {
        long wanted = USERS.stream().mapToLong(ofUser).sum();
        await().atMost(LONG).untilAsserted(() -> {
            Row row = session.get("totals", name).row();
            assertThat(row == null ? 0 : row.getLong("sum")).as(name).isEqualTo(wanted);
        });
    }

    private void send(String source, List<String> users, ToLongFunction<String> number) {
        try (Producer producer = client.producer(source)) {
            EventBatch batch = producer.newBatch();
            for (String user : users)
                batch.setString(0, user).setLong(1, number.applyAsLong(user)).endEvent();
            var _ = producer.send(batch);
            producer.flush();
        }
    }

    private static Map<String, Profile> allPages(LongFunction<Listing> pageAt) {
        Map<String, Profile> rows = new HashMap<>();
        long cursor = Listing.NO_CURSOR;
        do {
            Listing page = pageAt.apply(cursor);
            for (Listing.Entry entry : page.rows())
                assertThat(rows.put(keyOf(entry), Profile.of(entry.row()))).isNull();
            cursor = page.cursor();
        } while (cursor != Listing.NO_CURSOR);
        return rows;
    }

    private static Map<String, Profile> read(Path export) throws IOException {
        Map<String, Profile> rows = new HashMap<>();
        try (var in = new GZIPInputStream(Files.newInputStream(export));
                var lines = JsonMapper.shared().readerFor(JsonNode.class).<JsonNode>readValues(in)) {
            lines.forEachRemaining(line -> {
                var profile = new Profile(
                        line.at("/row/sum").asLong(),
                        line.at("/row/text").asString().hashCode());
                assertThat(rows.put(line.get("key").asString(), profile)).isNull();
            });
        }
        return rows;
    }

    private static String keyOf(Listing.Entry entry) {
        return new String(entry.key(), StandardCharsets.UTF_8);
    }

    private List<Long> fallingSums() {
        return model.values().stream()
                .map(Profile::sum)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    private Profile profile(String user) {
        return model.getOrDefault(user, new Profile(0, "".hashCode()));
    }

    private void add(String user, long amount) {
        model.put(user, new Profile(profile(user).sum + amount, profile(user).textHash));
    }

    private List<String> some(double share) {
        return USERS.stream().filter(_ -> random.nextDouble() < share).toList();
    }

    private String anyUser() {
        return USERS.get(random.nextInt(USERS.size()));
    }

    private void run(Object... command) {
        Run.in(dir(), command).json();
    }
}
