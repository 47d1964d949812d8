package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Futures;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.ClockJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class TimersOnClusterTest {
    private static final LocalCluster.Options SMALL = LocalCluster.Options.DEFAULTS.with("partitions", 8);

    @TempDir
    static Path folder;

    private static Path backup;

    @BeforeAll
    @Timeout(180)
    static void backUpATimerAndWaitingRecords() throws IOException {
        Path jar = LedgerJob.writeJar(ClockJob.class, folder.resolve("clock.jar"));
        backup = folder.resolve("backup");
        try (LocalCluster first = LocalCluster.start(folder.resolve("first"), SMALL.with("job", jar))) {
            Run.on(first, "update", "clocks", "big_ben", "--set", "due=1").json();
            visit(first, "ann,5000,bob\nbob,5000,\n");
            assertThat(Run.on(first, "erase", "users", "bob", "--no-wait")
                            .json()
                            .get("waits_for")
                            .toString())
                    .as("ann's waiting record names him")
                    .contains("users:held:count");
            Run.on(first, "backup", backup).json();
        }
    }

    @Test
    void timersAndWaitingRecordsComeThroughABackupUnlessTheyWereErased() throws IOException {
        try (LocalCluster second = LocalCluster.start(folder.resolve("second"), SMALL);
                Tidetable client = second.connect()) {
            Run.on(second, "restore", backup).json();
            visit(second, "cleo,9000,\n");
            Futures.await(client.refresh());
            Session session = client.session();

            // A tick during the restore would have been echoed into a row that was then loaded over it.
            long ticks = ticksInBoth(session);
            visit(second, "cleo,9001,\n");
            assertThat(ticksInBoth(session)).isGreaterThan(ticks);

            assertThat(session.get("users", "ann").row().getLong("visits")).isOne();
            assertThat(session.get("users", "bob").row()).isNull();
            assertThat(Futures.await(client.status()).problems())
                    .anyMatch(note ->
                            note.startsWith("note: the event time of source 'visits' stands at 1970-01-01T00:00:08"));
        }
    }

    private static void visit(LocalCluster cluster, String lines) throws IOException {
        Run.on(cluster, "ingest", Files.writeString(folder.resolve("visits.csv"), "user,at,friend\n" + lines))
                .json();
    }

    private static long ticksInBoth(Session session) {
        session.sync();
        var rows = session.getAll(List.of(RowKey.of("clocks", "big_ben"), RowKey.of("echoes", "big_ben")))
                .rows();
        assertThat(rows.getLast().getLong("ticks")).isEqualTo(rows.getFirst().getLong("ticks"));
        return rows.getFirst().getLong("ticks");
    }
}
