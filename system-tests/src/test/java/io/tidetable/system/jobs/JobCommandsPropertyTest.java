package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.jobs.TableModel.Fate;
import io.tidetable.system.jobs.TableModel.Span;
import io.tidetable.system.jobs.TableModel.Write;
import io.tidetable.system.support.ChainJob;
import io.tidetable.system.support.Run;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;

/**
 * Whatever an operator does to a chain of jobs while clients write, each acknowledged write is once in the table that it named, and
 * each copy equals its table or is marked stale. The seed sets the order of the commands, their targets, and which job is main.
 * The properties {@code seed} and {@code seeds} give the first seed and their number.
 */
@Timeout(900)
class JobCommandsPropertyTest {
    private static final int KEYS_IN_A_READ = 1000;

    /** Each follower may lag by two intervals without a mark. */
    private static final Duration UNMARKED_LAG = Duration.ofSeconds(1);

    private enum Step {
        CHANGE_COPY,
        CHANGE_PUBLISHING,
        ROLL_BACK,
        PAUSE,
        RESUME,
        MOVE_TABLE,
        IMPORT,
        ERASE,
        BACK_UP,
        REMAKE_JOB,
        RESTORE_JOB,
        RESTORE_CLUSTER
    }

    private record Backup(Span span, Optional<String> holderOfSpare) {}

    private final TableModel model = new TableModel();

    /** The times in which the output's feed may miss records, and the head may lack the anchor. */
    private final List<Span> gaps = new ArrayList<>();

    @TempDir
    Path folder;

    private Random random;
    private Chain chain;
    private Tidetable client;
    private Optional<Writers> writers = Optional.empty();
    private Optional<Backup> backup = Optional.empty();

    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("seed", 1), seed -> seed + 1).limit(Long.getLong("seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void tablesAndCopiesStayRight(long seed) throws IOException {
        random = new Random(seed);
        startCluster(Chain.ROLES.get(Math.floorMod(seed, Chain.ROLES.size())));
        chain.roles().forEach(chain::found);
        chain.set(anyOf(chain.roles()), "spare", true);
        closeGap(model.now());
        startWriters();
        List<Step> steps = new ArrayList<>(List.of(Step.values()));
        steps.addAll(List.of(Step.ROLL_BACK, Step.MOVE_TABLE));
        Collections.shuffle(steps, random);
        steps.add(Step.RESUME);
        for (Step step : steps) {
            String role = anyOf(chain.roles());
            LoggerFactory.getLogger(getClass()).info("seed {}: {}, perhaps on {}", seed, step, role);
            take(step, role);
            check();
        }
        awaitEveryWriter();
    }

    @AfterEach
    void stopCluster() throws IOException {
        try (Chain _ = chain) {
            writers.ifPresent(Writers::close);
            writers = Optional.empty();
        }
    }

    private void take(Step step, String role) throws IOException {
        switch (step) {
            case CHANGE_COPY -> {
                if (!chain.isSet("head", "publish", true)) chain.set("head", "publish", true);
                chain.set("middle", "wide", !chain.isSet("middle", "wide", false));
            }
            case CHANGE_PUBLISHING -> chain.set("head", "publish", !chain.isSet("head", "publish", true));
            case ROLL_BACK -> {
                Run run = chain.acceptingLosses("job", "rollback", chain.name(role));
                if (run.err().contains("rolled back already"))
                    run = chain.acceptingLosses("job", "rollback", chain.name(role), "--undo");
                if (run.exitCode() != 0)
                    assertThat(run.err()).containsAnyOf("no earlier version", "is taken by job", "does not publish");
            }
            case PAUSE -> run("job", "pause", chain.name(role));
            case RESUME -> chain.letFlow();
            case MOVE_TABLE -> {
                dropSpare();
                chain.set(role, "spare", true);
            }
            case IMPORT -> importRow();
            case ERASE -> erase(role);
            case BACK_UP -> backUp();
            case REMAKE_JOB -> replaceNamedJob(Optional.empty());
            case RESTORE_JOB -> replaceNamedJob(Optional.of(backup.orElseGet(this::backUp)));
            case RESTORE_CLUSTER -> restoreCluster(backup.orElseGet(this::backUp));
        }
    }

    private void dropSpare() {
        chain.holderOfSpare().ifPresent(role -> {
            chain.set(role, "spare", false);
            model.wiped("spare", model.time(() -> run("table", "drop", "spare")), Optional.empty());
        });
    }

    private void importRow() throws IOException {
        String key = "head-imported-" + model.now();
        Path file = Files.writeString(
                folder.resolve("rows.jsonl"), "{\"key\": \"" + key + "\", \"row\": {\"sum\": 1, \"count\": 1}}");
        model.add(new Write(
                "head",
                key,
                false,
                model.time(() -> run("import", "head", file, "--no-changes=" + random.nextBoolean())),
                true));
    }

    private void erase(String table) {
        Write write = await().atMost(Teams.PATIENCE)
                .until(
                        () -> model.writesTo(table).reversed().stream()
                                .filter(each -> model.fateOf(each) == Fate.PRESENT)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
        run("erase", table, write.key(), "--no-wait");
        model.erased(write);
    }

    private Backup backUp() {
        var taken = new Backup(model.time(() -> run("backup", folder.resolve("backups"))), chain.holderOfSpare());
        backup = Optional.of(taken);
        return taken;
    }

    private void replaceNamedJob(Optional<Backup> from) {
        String role = anyOf(chain.roles().stream()
                .filter(each -> chain.name(each).equals(each))
                .toList());
        boolean getsSpare = from.flatMap(Backup::holderOfSpare).equals(Optional.of(role));
        Optional<String> holder = chain.holderOfSpare();
        long start = model.now();
        if (getsSpare && !holder.equals(Optional.of(role))) dropSpare();
        Span removal = model.time(() -> run("job", "remove", role));
        model.wiped(role, removal, from.map(Backup::span));
        if (getsSpare || holder.equals(Optional.of(role)))
            model.wiped("spare", removal, from.filter(_ -> getsSpare).map(Backup::span));
        if (from.isPresent()) chain.restore(folder.resolve("backups"), "--job", role);
        else {
            if (role.equals("middle")) chain.set("head", "publish", true);
            chain.found(role);
        }
        closeGap(start);
    }

    private void restoreCluster(Backup from) throws IOException {
        long start = model.now();
        stopCluster();
        for (String table : chain.tables()) model.wiped(table, model.time(() -> {}), Optional.of(from.span));
        startCluster(chain.main());
        chain.restore(folder.resolve("backups"));
        startWriters();
        closeGap(start);
    }

    private void closeGap(long start) {
        Futures.await(client.refresh());
        chain.letFlow();
        client.session().update(Update.of("head", ChainJob.ANCHOR).set("sum", 1));
        passUnmarkedLag();
        await().atMost(Teams.PATIENCE).until(() -> {
            chain.acceptGap();
            return !client.session()
                    .get(chain.copies().getLast(), ChainJob.ANCHOR)
                    .stale();
        });
        gaps.add(new Span(start, model.now()));
    }

    private void check() {
        Futures.await(client.refresh());
        for (String table : chain.holderOfSpare().isPresent() ? chain.tables() : chain.roles()) {
            List<Write> writes = model.writesTo(table);
            Map<String, Long> rows = rowsOf(table);
            assertThat(rows.keySet())
                    .as(table)
                    .allMatch(key -> key.startsWith(table + "-") || key.equals(ChainJob.ANCHOR));
            compare(table, rows, table.equals("spare") ? withoutDeadLetters(writes) : writes);
        }
        List<Write> writes = model.writesTo("head");
        passUnmarkedLag();
        boolean flows = chain.flows();
        for (String copy : chain.copies()) checkCopy(copy, writes, flows);
        assertThat(rowsOf("altered")).as("changes that did not happen upstream").isEmpty();
        Map<String, Long> missed = rowsOf("missed");
        assertThat(model.writesTo("middle").stream()
                        .filter(write -> missed.containsKey(write.key()) && write.acknowledged()))
                .as("look-ups in a part of the copy")
                .allMatch(write -> gaps.stream().anyMatch(write.span()::overlaps));
        Map<String, Long> heard = rowsOf("heard");
        assertThat(heard.entrySet().stream().filter(row -> row.getValue() != 1))
                .as("records that were fed twice")
                .isEmpty();
        if (flows)
            assertThat(writes.stream()
                            .filter(write -> write.isEvent()
                                    && write.acknowledged()
                                    && gaps.getLast().isBefore(write.span())
                                    && !heard.containsKey(write.key())))
                    .as("records that were not fed")
                    .isEmpty();
    }

    /** An event that is on its way while a deploy drops its source may become a dead letter. */
    private List<Write> withoutDeadLetters(List<Write> writes) {
        Set<String> keys = ConcurrentHashMap.newKeySet();
        for (String role : chain.roles())
            client.job(chain.name(role)).withSnapshot(snapshot -> {
                snapshot.scan(
                        "dead_letters",
                        2,
                        page -> page.forEach((_, letter) -> {
                            byte[] event = letter.getBytes("record");
                            keys.add(new String(event, 1, event[0], StandardCharsets.UTF_8));
                        }));
                return keys;
            });
        return writes.stream().filter(write -> !keys.contains(write.key())).toList();
    }

    /** It reads the newest rows, and some of the others. */
    private void checkCopy(String copy, List<Write> all, boolean flows) {
        List<Write> writes = new ArrayList<>(all.reversed());
        if (writes.size() > KEYS_IN_A_READ) {
            Collections.shuffle(writes.subList(KEYS_IN_A_READ / 2, writes.size()));
            writes.subList(KEYS_IN_A_READ, writes.size()).clear();
        }
        if (writes.isEmpty()) return;
        List<RowKey> keys =
                writes.stream().map(write -> RowKey.of(copy, write.key())).toList();
        MultiReadResult answer = await(copy + " turns fresh")
                .atMost(Teams.PATIENCE)
                .until(() -> client.session().getAll(keys), read -> !flows || !read.stale());
        if (answer.stale()) return;
        Map<String, Long> rows = new HashMap<>();
        for (int i = 0; i < writes.size(); i++) {
            Row row = answer.rows().get(i);
            if (row != null) rows.put(writes.get(i).key(), row.getLong("sum"));
        }
        compare(copy, rows, writes);
    }

    private void compare(String table, Map<String, Long> rows, List<Write> writes) {
        assertThat(rows.entrySet().stream().filter(row -> row.getValue() != 1))
                .as("wrong sums in %s", table)
                .isEmpty();
        assertThat(writes.stream()
                        .filter(write -> !rows.containsKey(write.key()) && model.fateOf(write) == Fate.PRESENT))
                .as("rows that %s lacks", table)
                .isEmpty();
        assertThat(writes.stream().filter(write -> rows.containsKey(write.key()) && model.fateOf(write) == Fate.ABSENT))
                .as("rows that %s must not have", table)
                .isEmpty();
    }

    private void awaitEveryWriter() {
        chain.set(chain.holderOfSpare().orElse("head"), "spare", true);
        long start = model.now();
        for (String table : chain.tables())
            for (Writers.Way way : Writers.Way.values())
                await(way + " reaches " + table)
                        .atMost(Teams.PATIENCE)
                        .until(() -> model.writesTo(table).stream()
                                .anyMatch(write -> write.acknowledged()
                                        && write.span().start() > start
                                        && write.key().contains(way.name())));
        check();
    }

    private void passUnmarkedLag() {
        client.jobOf("head").session().sync();
        await().pollDelay(UNMARKED_LAG.multipliedBy(chain.roles().size())).until(() -> true);
    }

    private Map<String, Long> rowsOf(String table) {
        client.jobOf(table).session().sync();
        return Teams.sums(client, table);
    }

    private void startCluster(String main) throws IOException {
        chain = Chain.start(folder.resolve("cluster-" + model.now()), main);
        client = chain.client();
    }

    private void startWriters() throws IOException {
        writers = Optional.of(new Writers(chain.teams(), chain.tables(), model));
    }

    private void run(Object... command) {
        chain.teams().run(command).json();
    }

    private <T> T anyOf(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }
}
