package io.tidetable.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Tidetable;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Grant;
import io.tidetable.system.support.Backups;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import io.tidetable.tools.backup.BackupAddress;
import io.tidetable.tools.backup.BackupStreams;
import io.tidetable.tools.backup.Crew;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.backup.PartData;
import io.tidetable.tools.backup.RestoreTarget;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A restore that stopped after its rows is run again. */
class UnfinishedRestoreTest extends LedgerCluster {
    private static LocalCluster.Options small;
    private static Path keysOnly;
    private static Path backup;
    private static Path events;

    @BeforeAll
    static void backUpBeforeAndAfterEvents() throws IOException {
        small = LocalCluster.Options.DEFAULTS.with("partitions", 2).with("job", jar);
        run("update", "totals", "eve", "--add", "sum=3", "--id", "once").json();
        keysOnly = backUp("keys");
        events = file(payment("ann", 5));
        run("ingest", events).json();
        backup = backUp("offsets");
    }

    @Test
    void itGoesOnOnlyWithTheFirstRunsLifetimes() throws IOException {
        try (var second = LocalCluster.start(folder.resolve("second"), small)) {
            loadRows(backup, second, RestoreTarget::markLoaded);
            try (Tidetable client = second.connect()) {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> client.status().join().serving());
                assertThat(client.status().join().healthy()).isFalse();
                assertThat(client.session().get("totals", "ann").stale()).isTrue();
            }
            aReaderOfOneTableGetsNoSnapshot(second);

            assertThat(Run.on(second, "restore", backup, "--restart-lifetimes").error())
                    .contains("without --restart-lifetimes");
            Run.on(second, "restore", backup).json();
            assertThat(Run.on(second, "restore", backup, "--restart-lifetimes").error())
                    .contains("without --restart-lifetimes");
            assertThat(Run.on(second, "ingest", events).json().get("applied").asInt())
                    .isZero();
        }
    }

    @Test
    void oneThatWasGivenUpBeforeItsOffsetsIsRefused() throws IOException {
        try (var third = LocalCluster.start(folder.resolve("third"), small)) {
            loadRows(backup, third, RestoreTarget::markLoaded);
            giveUp(third);

            try (Tidetable client = third.connect()) {
                assertThat(new RestoreTarget(client, Backups.mainJob(backup).manifest()).hasFinished())
                        .as("a restore of several jobs passes over one that has finished")
                        .isFalse();
            }
            assertThat(Run.on(third, "restore", backup).error()).contains("given up");
        }
    }

    @Test
    void soIsOneThatLacksOnlyItsIdempotencyKeys() throws IOException {
        try (var fourth = LocalCluster.start(folder.resolve("fourth"), small)) {
            loadRows(keysOnly, fourth, _ -> {});
            giveUp(fourth);

            assertThat(Run.on(fourth, "restore", keysOnly).error()).contains("given up");
        }
    }

    @Test
    void itMayBeRunAgainThoughTheBackupClosesTheRestoresOwnStreams() throws IOException {
        run("close-streams", "re", "--for-good").json();
        Path closing = backUp("closure");
        try (var fifth = LocalCluster.start(folder.resolve("fifth"), small)) {
            loadRows(closing, fifth, target -> {
                target.markLoaded();
                BackupStreams.restore(
                        target.client(),
                        target.client().map().catalog(),
                        target.manifest().streams().stream()
                                .filter(each -> each.stream().equals("re*"))
                                .toList(),
                        Map.of(),
                        source -> source);
            });

            Run.on(fifth, "restore", closing).json();
            Run.on(fifth, "restore", closing).json();
            assertThat(Run.on(fifth, "ingest", events).json().get("applied").asInt())
                    .isZero();
        }
    }

    private static void aReaderOfOneTableGetsNoSnapshot(LocalCluster cluster) throws IOException {
        Path accounts = new ClusterFolder(cluster.dir()).secrets().accounts();
        String secret = AccountsFile.add(accounts, "reader", List.of(Grant.parse("read:table=totals")));
        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(() -> {
            try (Tidetable reader = Tidetable.connect(cluster.clientOptions().withCredentials("reader", secret))) {
                assertThatThrownBy(reader::snapshot).hasMessageContaining("a restore has not finished");
            }
        });
    }

    private static Path backUp(String name) {
        run("backup", folder.resolve(name)).json();
        return folder.resolve(name);
    }

    private static void giveUp(LocalCluster restored) {
        Run.on(restored, "job", "deploy", "--drop-param", JobSpec.RESTORING).json();
    }

    /** The first steps of a restore without options. */
    private static void loadRows(Path backup, LocalCluster into, Consumer<RestoreTarget> then) throws IOException {
        JobBackup job = Backups.mainJob(backup);
        try (Tidetable client = into.connect();
                var rows = new PartData(
                        job, new Crew(BackupAddress.ofFolder(backup).place(), false, _ -> {}), true)) {
            var target = new RestoreTarget(client, job.manifest());
            target.begin(job.spec(), job.catalog());
            target.fixTtls(true);
            rows.loadRows(target, false);
            then.accept(target);
        }
    }
}
