package io.tidetable.system.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.History;
import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowSet;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Watch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Where histories, indexes, new derived tables, windows and watches meet failovers, cold rows, deploys, erasures and restores. */
@Timeout(300)
abstract class Meetings {
    private static final int ROWS = 40_000;
    private static final int TEAMS = 100;
    private static final long HOUR = 3_600_000, START = 1000 * HOUR;
    /** So that the walks over the existing rows take many epochs. */
    private static final String PADDING = "x".repeat(500);

    private static final String ERASED = "~forget-me";

    @TempDir
    Path folder;

    private final String job;

    Meetings(String job) {
        this.job = job;
    }

    private static String team(int number) {
        return number % TEAMS + PADDING;
    }

    @Test
    void allStaysRight() throws Exception {
        try (var members = Members.start(
                folder.resolve("first"), job, options -> options.with("row-memory-limit", "8MiB"), "windows=1")) {
            for (int from = 0; from < ROWS; from += 5000)
                members.move(IntStream.range(from, from + 5000), Meetings::team, START);
            members.update("m1", "email", "one@example.com");
            await().atMost(Members.PATIENCE)
                    .untilAsserted(() -> assertThat(
                                    members.run("status", "--job", job).json().findValues("spill"))
                            .anyMatch(spill -> spill.get("rows").asLong() > 0));

            int rounds = fillBesideMovesAndAKill(members);
            check(members, rounds);

            rollBackAndReturn(members);
            checkTeams(members);

            erase(members);
            members.run("backup", folder.resolve("backup"), "--job", job).json();
            String token = members.client().session().token();
            members.close();
            restore(rounds, token);
        }
    }

    /** Returns how often each of the first 1,000 members has moved meanwhile. */
    private int fillBesideMovesAndAKill(Members members) throws IOException {
        var done = new AtomicBoolean();
        CompletableFuture<Integer> load = CompletableFuture.supplyAsync(() -> {
            int rounds = 0;
            while (!done.get()) {
                int round = ++rounds;
                members.move(IntStream.range(0, 1000), number -> team(number * round), START);
            }
            return rounds;
        });
        members.deploy("--param", "derived=1").json();
        Tidetable own = members.client().job(job);
        RowSet begun = own.session()
                .read(new ReadSet()
                        .add(Selection.all("members:fill:teams"), "all")
                        .add(Selection.all("teams"), team(1)));
        members.cluster().nodes().get(1).kill();
        Row progress = begun.row(0);
        if (progress != null && progress.getLong("done") < progress.getLong("of"))
            assertThat(begun.stale(1)).isTrue();
        // Without an index the query reads the table.
        assertThat(keys(members, Query.of(Members.TABLE).where("email:one@example.com")))
                .containsExactly("m1");
        awaitFilled(members);
        done.set(true);
        members.cluster().revive();
        return load.join();
    }

    private void awaitFilled(Members members) {
        await().atMost(Members.PATIENCE).until(() -> unfinished(members).isEmpty());
    }

    private Map<String, Integer> unfinished(Members members) {
        return members.client().job(job).withSnapshot(Snapshot::unfinishedFills);
    }

    private void rollBackAndReturn(Members members) {
        members.update("m2", "email", "two@example.com");
        Object[] flags = Pattern.compile("--drop [\\w:.]+")
                .matcher(members.run("job", "rollback", job).error())
                .results()
                .flatMap(flag -> Stream.of(flag.group().split(" ")))
                .toArray();
        assertThat(flags).contains("history:members.email", "writers:teams");
        members.run(Stream.concat(Stream.of("job", "rollback", job), Stream.of(flags))
                        .toArray())
                .json();
        assertThatThrownBy(() -> keys(members, Query.of(Members.TABLE).by("email:two@example.com")))
                .hasMessageContaining("indexed fields");
        assertThatThrownBy(() -> members.client().session().history(RowKey.of(Members.TABLE, "m2")))
                .hasMessageContaining("no history");
        members.update("m2", "email", "other@example.com");

        assertThat(members.run("job", "rollback", job, "--undo").error()).contains("--drop existing:members.teams");
        members.run("table", "delete", "teams", "--all").json();
        members.run("job", "rollback", job, "--undo", "--drop", "existing:members.teams")
                .json();
        awaitFilled(members);
        assertThat(keys(members, Query.of(Members.TABLE).by("email:two@example.com")))
                .isEmpty();
        assertThat(keys(members, Query.of(Members.TABLE).by("email:other@example.com")))
                .containsExactly("m2");
        History history = members.client().session().history(RowKey.of(Members.TABLE, "m2"));
        assertThat(history.changes())
                .singleElement()
                .matches(change -> change.timeMillis() < history.completeAfterMillis());
    }

    private void erase(Members members) throws IOException {
        members.update(ERASED, "email", "^private@example.com");
        members.update(ERASED, "email", "%secret@example.com");
        Session session = members.client().session();
        session.sync();
        try (Watch watch = session.watch(new ReadSet().add(Selection.all(Members.TABLE), ERASED))) {
            assertThat(watch.next().changes().getFirst().row()).isNotNull();

            assertThat(members.run("erase", Members.TABLE, ERASED).json().get("kept_in"))
                    .isEmpty();

            assertThat(Stream.generate(watch::next)
                            .flatMap(event -> event.changes().stream())
                            .findFirst()
                            .orElseThrow()
                            .row())
                    .isNull();
        }
        assertThat(session.history(RowKey.of(Members.TABLE, ERASED)).changes()).isEmpty();
        for (String trace : List.of("forget-me", "private@", "secret@")) members.assertNoFileHas(trace);
    }

    private void restore(int rounds, String oldToken) throws IOException {
        try (var restored = Members.empty(folder.resolve("second"), job, options -> options.with("partitions", 5))) {
            restored.run("restore", folder.resolve("backup"), "--job", job).json();
            Futures.await(restored.client().refresh());
            check(restored, rounds);
            Session session = restored.client().session();
            assertThat(session.history(RowKey.of(Members.TABLE, "m2")).changes())
                    .singleElement()
                    .matches(change -> "admin".equals(change.account()));
            assertThatThrownBy(() -> restored.client().session(oldToken)).hasMessageContaining("cluster");

            try (Watch watch = session.watch(new ReadSet().add(Selection.of(Members.TABLE, "moves_1h"), "m0"))) {
                assertThat(watch.next().changes().getFirst().row().getLong("moves_1h"))
                        .isEqualTo(1 + rounds);
                for (int step = 1; step <= 8; step++)
                    restored.move(IntStream.of(1, 2), Meetings::team, START + step * HOUR / 6);
                assertThat(Stream.generate(watch::next)
                                .flatMap(event -> event.changes().stream())
                                .findFirst()
                                .orElseThrow()
                                .row()
                                .getLong("moves_1h"))
                        .isZero();
            }
            checkTeams(restored);
        }
    }

    private static void check(Members members, int rounds) {
        checkTeams(members);
        assertThat(keys(members, Query.of(Members.TABLE).by("email:one@example.com")))
                .containsExactly("m1");
        await().atMost(Members.PATIENCE).untilAsserted(() -> {
            Map<String, Long> wrong = members.scan(Members.TABLE, row -> row.getLong("moves_1h"));
            for (int number = 0; number < ROWS; number++)
                assertThat(wrong.remove("m" + number)).isEqualTo(number < 1000 ? 1 + rounds : 1);
        });
    }

    private static void checkTeams(Members members) {
        Map<String, String> teamOf = members.scan(Members.TABLE, row -> row.getString("team"));
        Map<String, Long> scores = members.scan(Members.TABLE, row -> row.getLong("score"));
        Map<String, Long> sizes = members.scan("teams", row -> row.getLong("size"));
        assertThat(teamOf).hasSize(ROWS);
        for (int number = 0; number < TEAMS; number++) {
            String team = team(number);
            List<String> keys = teamOf.keySet().stream()
                    .filter(key -> teamOf.get(key).equals(team))
                    .sorted()
                    .toList();
            assertThat(sizes.get(team)).as("team %d", number).isEqualTo(keys.size());
            if (number % 33 != 1) continue;
            Query ofTeam = Query.of(Members.TABLE).fields("score");
            assertThat(keys(members, ofTeam.by("team:" + team).limit(1000))).isEqualTo(keys);
            assertThat(keys(
                            members,
                            ofTeam.where("team:" + team).orderBy("-score").limit(20)))
                    .isEqualTo(keys.stream()
                            .sorted(Comparator.comparing(scores::get, Comparator.reverseOrder()))
                            .limit(20)
                            .toList());
        }
    }

    private static List<String> keys(Members members, Query query) {
        Session session = members.client().session();
        List<String> keys = new ArrayList<>();
        long cursor = Listing.NO_CURSOR;
        do {
            Listing page = session.query(query.sync().after(cursor));
            page.rows().forEach(entry -> keys.add(new String(entry.key(), StandardCharsets.UTF_8)));
            cursor = page.cursor();
        } while (cursor != Listing.NO_CURSOR);
        return keys;
    }
}
