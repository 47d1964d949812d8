package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.backup.part.PartReader;
import io.tidetable.backup.part.PartWriter;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.Erasure;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.core.idempotency.RowTag;
import io.tidetable.system.support.Backups;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.backup.BackupParts;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.frame.FingerprintPage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup of 0.6.0 does not say whose idempotency keys it holds, so a restore copies each key into several partitions. */
@Timeout(300)
class EraseAfterRestoreTest {
    private static final int PARTITIONS = 8;

    @Test
    void noCopyOfTheErasedRowsKeyStaysAndOtherRowsRetriesApplyOnce(@TempDir Path folder) throws IOException {
        var options = LocalCluster.Options.DEFAULTS
                .with("interval", "100ms")
                .with("job", LedgerJob.writeJar(folder.resolve("job.jar")));
        Update erased = addOneIn(0);
        Update neighbour = addOneIn(2);
        Update stranger = addOneIn(6);
        Path backup = folder.resolve("backup");
        try (var first = LocalCluster.start(folder.resolve("first"), options.with("partitions", 2));
                Tidetable client = first.connect()) {
            List.of(erased, neighbour, stranger).forEach(client.session()::update);
            Run.on(first, "backup", backup).json();
        }
        try (var second = LocalCluster.start(folder.resolve("second"), options.with("partitions", PARTITIONS));
                Tidetable client = second.connect()) {
            dropRowsOfKeys(backup, Duration.ofSeconds(25));
            Run.on(second, "restore", backup).json();
            Erasure erasure = client.erase(List.of(erased.row()));
            Session session = client.session();
            session.update(neighbour);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.erasure(erasure.number()).gone());

            byte[] hash = ByteBuffer.allocate(Long.BYTES)
                    .putLong(erased.identity().orElseThrow().high())
                    .array();
            assertThat(EraseCommandTest.filesWith(second.dir(), new String(hash, ISO_8859_1)))
                    .isEmpty();
            assertThatThrownBy(() -> session.update(stranger)).hasMessageContaining("its answer has expired");
            long epoch = session.sync();
            for (int partition = 0; partition < PARTITIONS / 2; partition++) {
                UsedKeys left =
                        client.admin().usedKeys(partition, 0, epoch, 0).join().used();
                assertThat(left.keys()).isEmpty();
                FingerprintPage.forEach(
                        left.fingerprints(), (_, _, tag) -> assertThat(tag).isEqualTo(RowTag.NONE));
            }
            for (Update other : List.of(neighbour, stranger))
                assertThat(requireNonNull(session.get(other.row()).row()).getLong("sum"))
                        .isOne();
        }
    }

    private static Update addOneIn(int partition) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> Update.of("totals", "user" + i).add("sum", 1).withKey("order-1"))
                .filter(update -> Partitioning.of(1, update.row().key(), PARTITIONS) == partition)
                .findFirst()
                .orElseThrow();
    }

    /** Leaves in the backup the keys that 0.6.0 would have written just now: no fingerprints, and no row's tag. */
    private static void dropRowsOfKeys(Path place, Duration lifeLeft) throws IOException {
        JobBackup job = Backups.mainJob(place);
        BackupParts parts = BackupParts.read(job.folder());
        BackupStore store = BackupStore.of(place);
        long now = System.currentTimeMillis();
        var out = new PartWriter(store, "data/bare", 0, new BackupPart(List.of(), List.of(), ""));
        for (BackupPart part : parts.keys())
            new PartReader(store, part).forEach(entry -> {
                UsedKeys page = UsedKeys.CODEC.decode(entry.value());
                out.addValue(UsedKeys.CODEC.encode(new UsedKeys(
                        page.partition(),
                        page.keys().stream()
                                .map(key -> new UsedKeys.Key(
                                        key.high(), key.low(), key.bodyHash(), key.applied(), lifeLeft.toMillis()))
                                .toList(),
                        FingerprintPage.forgottenUpTo(now))));
            });
        job.folder().delete("backup.json");
        new BackupParts(
                        "main",
                        parts.cluster(),
                        parts.partitions(),
                        now,
                        List.of(out.finish()),
                        parts.outputs(),
                        parts.tables())
                .write(job.folder());
        job.manifest().write(job.folder());
    }
}
