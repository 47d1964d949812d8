package io.tidetable.system.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Futures;
import io.tidetable.client.History;
import io.tidetable.client.Query;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Watch;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Where histories, indexes, new derived tables, windows and watches meet an erasure and a restore. */
@Timeout(300)
abstract class RestoreMeetings {
    private static final int ROWS = 3000;
    private static final long HOUR = 3_600_000, START = 1000 * HOUR;
    private static final String ERASED = "~forget-me";

    @TempDir
    Path folder;

    private final String job;

    RestoreMeetings(String job) {
        this.job = job;
    }

    private static String team(int number) {
        return "team" + number % 10;
    }

    @Test
    void anErasedKeyLeavesNoTraceAndAllElseComesBack() throws IOException {
        Path backup = folder.resolve("backup");
        String token;
        try (var members = Members.start(folder.resolve("first"), job, options -> options, "windows=1")) {
            members.move(IntStream.range(0, ROWS), RestoreMeetings::team, START);
            members.deploy("--param", "derived=1").json();
            members.update("m1", "email", "one@example.com");
            token = erase(members);
            members.run("backup", backup, "--job", job).json();
            LocalNode.kill(members.cluster().nodes());
        }
        try (var restored = Members.empty(folder.resolve("second"), job, options -> options.with("partitions", 5))) {
            restored.run("restore", backup, "--job", job).json();
            Futures.await(restored.client().refresh());
            Session session = restored.client().session();

            restored.check(ROWS, _ -> 1);
            assertThat(restored.keys(Query.of(Members.TABLE).by("email:one@example.com")))
                    .containsExactly("m1");
            assertThat(session.history(RowKey.of(Members.TABLE, "m1")).changes())
                    .extracting(History.Change::account)
                    .containsExactly("admin");
            // The old cluster's epochs mean nothing here, so its watches start again.
            assertThatThrownBy(() -> restored.client().session(token)).hasMessageContaining("cluster");
            try (Watch watch = session.watch(new ReadSet().add(Selection.of(Members.TABLE, "moves_1h"), "m0"))) {
                assertThat(nextRow(watch).getLong("moves_1h")).isOne();
                for (int step = 1; step <= 8; step++)
                    restored.move(IntStream.of(1, 2), _ -> "team0", START + step * HOUR / 6);
                assertThat(nextRow(watch).getLong("moves_1h")).isZero();
            }
            restored.check(ROWS, number -> number == 1 || number == 2 ? 6 : 0);
        }
    }

    /** Returns the token of the session that has watched it. */
    private static String erase(Members members) throws IOException {
        members.update(ERASED, "email", "^private@example.com");
        members.update(ERASED, "email", "%secret@example.com");
        Session session = members.client().session();
        session.sync();
        try (Watch watch = session.watch(new ReadSet().add(Selection.all(Members.TABLE), ERASED))) {
            assertThat(nextRow(watch)).isNotNull();

            assertThat(members.run("erase", Members.TABLE, ERASED).json().get("kept_in"))
                    .isEmpty();

            assertThat(nextRow(watch)).isNull();
        }
        assertThat(session.history(RowKey.of(Members.TABLE, ERASED)).changes()).isEmpty();
        for (String trace : List.of("forget-me", "private@", "secret@")) members.assertNoFileHas(trace);
        return session.token();
    }

    private static Row nextRow(Watch watch) {
        return Stream.generate(watch::next)
                .flatMap(event -> event.changes().stream())
                .findFirst()
                .orElseThrow()
                .row();
    }
}
