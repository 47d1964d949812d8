package io.tidetable.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.spi.storage.Scrubber;
import io.tidetable.storage.Rig;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Sizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubTest {
    private static final int CHUNKS = 20;

    private static Rig used() throws IOException {
        var rig = new Rig(1, 64, new Sizes(1 << 12, 1 << 20, 128));
        for (int epoch = 1; epoch <= CHUNKS; epoch++) {
            var checkpoint = new ChunkId(1, 1, ChunkId.Kind.CHECKPOINT, epoch - 1, epoch, 0, true);
            rig.put(List.of(rig.chunk(Rig.lineage(0, epoch))), () -> {});
            rig.put(List.of(rig.chunk(checkpoint)), () -> {});
            rig.storage.journal().append(new byte[] {1}, () -> {});
            rig.settle();
        }
        return rig;
    }

    /** Gives the last step. */
    private static Scrubber.Step pass(Rig rig) {
        List<Scrubber.Step> steps = new ArrayList<>();
        do {
            rig.storage.scrubber().step(steps::add);
            rig.settle();
        } while (!steps.getLast().endsPass());
        return steps.getLast();
    }

    private static void spoilFirstBlock(Rig rig, String name) throws IOException {
        try (Disk.File file = rig.disk.open(name)) {
            file.write(rig.disk.allocate(rig.disk.blockBytes()), 0);
            file.sync();
        }
    }

    @ParameterizedTest
    @CsvSource({"lineage-000000000001, LINEAGE, 0", "checkpoint-000000000001, CHECKPOINT, 1"})
    void aDamagedChunkIsForgottenAndReportedOnce(String file, DamageLog.Kind kind, int partition) throws IOException {
        var rig = used();
        spoilFirstBlock(rig, file);

        pass(rig);
        pass(rig);

        assertThat(rig.storage.chunks().inventory(partition)).hasSize(CHUNKS - 1);
        assertThat(rig.storage.scrubber().takeHarmed().stream()).containsExactly(partition);
        assertThat(List.of(rig.damage.count(), rig.damage.count(kind))).containsOnly(1L);
    }

    @Test
    void aDeletedFileIsMissedThoughItIsStillOpenAndLaterChunksGoToAnother() throws IOException {
        var rig = used();
        rig.disk.delete("lineage-000000000001");

        pass(rig);
        assertThat(rig.storage.chunks().inventory(0)).isEmpty();
        rig.put(List.of(rig.chunk(Rig.lineage(0, 99))), () -> {});

        rig.reopenAfter(_ -> {});
        assertThat(rig.held(1)).containsExactly(Rig.lineage(0, 99));
    }

    @Test
    void aDeletedJournalAsksForASnapshotAndBothOfItsFilesWorkAgain() throws IOException {
        var rig = used();
        rig.disk.delete("journal-a");
        assertThat(pass(rig).journalDamaged()).isTrue();

        for (byte snapshot = 2; snapshot <= 3; snapshot++) {
            rig.storage.journal().snapshot(new byte[] {snapshot});
            rig.settle();
            assertThat(pass(rig).journalDamaged()).isFalse();
        }

        rig.reopenAfter(_ -> {});
        assertThat(rig.storage.journal().recover()).containsExactly(new byte[] {3});
    }

    @Test
    void aDamagedMarkIsWrittenAnew() throws IOException {
        var rig = used();
        spoilFirstBlock(rig, ClusterIdFile.FILE);

        pass(rig);

        rig.reopenAfter(_ -> {});
        assertThat(rig.held(2)).hasSize(2 * CHUNKS);
        assertThat(rig.damage.count(DamageLog.Kind.MARK)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"lineage-000000000001, LINEAGE", "checkpoint-000000000001, CHECKPOINT", "journal-a, JOURNAL"})
    void damageThatOpeningFindsIsReported(String file, DamageLog.Kind kind) throws IOException {
        var rig = used();

        rig.reopenAfter(files -> files.get(file)[20] ^= 1);

        assertThat(List.of(rig.damage.count(), rig.damage.count(kind))).containsOnly(1L);
    }

    @Test
    void filesThatAreWrittenCompactedAndRecycledMeanwhileRaiseNoAlarm() throws IOException {
        for (long seed = 0; seed < 100; seed++) {
            var rig = new Rig(seed);
            scrubForEver(rig);
            for (int epoch = 1; epoch <= 300; epoch++) {
                long oldest = epoch - 10L;
                rig.put(List.of(rig.chunk(Rig.lineage(epoch % 3, epoch))), () -> {});
                rig.storage.chunks().drop(epoch % 2, id -> id.to() < oldest);
                rig.storage.journal().append(rig.bytes(50), () -> {});
                if (rig.random.nextInt(4) == 0) rig.storage.journal().snapshot(rig.bytes(50));
                for (int steps = rig.random.nextInt(30); steps > 0; steps--) rig.step();
            }
            rig.storage.close();
            rig.open();

            assertThat(rig.damage.passes()).isPositive();
            assertThat(rig.damage.latest()).as("seed %d", seed).isEmpty();
        }
    }

    private static void scrubForEver(Rig rig) {
        rig.storage.scrubber().step(step -> {
            rig.damage.scrubbed(step);
            scrubForEver(rig);
        });
    }
}
