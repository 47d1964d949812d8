package io.tidetable.system.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.History;
import io.tidetable.client.Query;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowSet;
import io.tidetable.client.Selection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Where histories, indexes, new derived tables and windows meet cold rows, a deploy beside a load, a failover and a rollback. */
@Timeout(300)
abstract class FailoverMeetings {
    private static final int ROWS = 40_000, BUSY_ROWS = 1000, TEAMS = 100;
    private static final long TIME = 3_600_000_000L;
    /** So that the walks over the existing rows take many epochs. */
    private static final String PADDING = "x".repeat(500);

    private static final Query ALL = Query.of(Members.TABLE);

    @TempDir
    Path folder;

    private final String job;

    FailoverMeetings(String job) {
        this.job = job;
    }

    private static String team(int number) {
        return number % TEAMS + PADDING;
    }

    @Test
    void eachRowCountsOnce() throws IOException {
        try (var members = Members.start(
                folder.resolve("cluster"), job, options -> options.with("row-memory-limit", "8MiB"), "windows=1")) {
            for (int from = 0; from < ROWS; from += 5000)
                members.move(IntStream.range(from, from + 5000), FailoverMeetings::team, TIME);
            members.update("m1", "email", "one@example.com");
            await().atMost(Members.PATIENCE)
                    .untilAsserted(() -> assertThat(
                                    members.run("status", "--job", job).json().findValues("spill"))
                            .anyMatch(spill -> spill.get("rows").asLong() > 0));

            int rounds = fillBesideMovesAndAKill(members);
            members.check(ROWS, number -> number < BUSY_ROWS ? 1 + rounds : 1);
            assertThat(members.keys(ALL.by("email:one@example.com"))).containsExactly("m1");

            rollBackAndReturn(members);
            members.check(ROWS, number -> number < BUSY_ROWS ? 1 + rounds : 1);
        }
    }

    /** Returns how often each of the busy members has moved meanwhile. */
    private int fillBesideMovesAndAKill(Members members) throws IOException {
        var done = new AtomicBoolean();
        CompletableFuture<Integer> load = CompletableFuture.supplyAsync(
                () -> {
                    int rounds = 0;
                    while (!done.get()) {
                        int round = ++rounds;
                        members.move(IntStream.range(0, BUSY_ROWS), number -> team(number * round), TIME);
                    }
                    return rounds;
                },
                Thread::startVirtualThread);
        members.deploy("--param", "derived=1").json();
        RowSet begun = members.client()
                .job(job)
                .session()
                .read(new ReadSet()
                        .add(Selection.all("members:fill:teams"), "all")
                        .add(Selection.all("teams"), team(1)));
        members.cluster().nodes().get(1).kill();
        Row progress = begun.row(0);
        if (progress != null && progress.getLong("done") < progress.getLong("of"))
            assertThat(begun.stale(1)).isTrue();
        // Until the index is filled, the query reads the table.
        assertThat(members.keys(ALL.where("email:one@example.com"))).containsExactly("m1");
        members.awaitFilled();
        done.set(true);
        return load.join();
    }

    private void rollBackAndReturn(Members members) {
        RowKey second = RowKey.of(Members.TABLE, "m2");
        members.update("m2", "email", "two@example.com");
        members.client().job(job).session().sync();
        List<String> flags = Pattern.compile("--drop [\\w:.]+")
                .matcher(members.run("job", "rollback", job).error())
                .results()
                .flatMap(flag -> Stream.of(flag.group().split(" ")))
                .toList();
        assertThat(flags).contains("history:members.email", "writers:teams");
        members.run(Stream.concat(Stream.of("job", "rollback", job), flags.stream())
                        .toArray())
                .json();
        assertThatThrownBy(() -> members.keys(ALL.by("email:two@example.com"))).hasMessageContaining("indexed fields");
        assertThatThrownBy(() -> members.client().session().history(second)).hasMessageContaining("no history");
        members.update("m2", "email", "other@example.com");

        assertThat(members.run("job", "rollback", job, "--undo").error()).contains("--drop existing:members.teams");
        members.run("table", "delete", "teams", "--all").json();
        members.run("job", "rollback", job, "--undo", "--drop", "existing:members.teams")
                .json();
        members.awaitFilled();
        assertThat(members.keys(ALL.by("email:two@example.com"))).isEmpty();
        assertThat(members.keys(ALL.by("email:other@example.com"))).containsExactly("m2");
        History history = members.client().session().history(second);
        assertThat(history.changes())
                .singleElement()
                .matches(change -> change.timeMillis() < history.completeAfterMillis());
    }
}
