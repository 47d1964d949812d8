package io.tidetable.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.core.spi.storage.Journal;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** After a purge, not even a power cut brings a dropped byte back, and nothing that is needed has gone with it. */
class PurgeTest {
    private static final String SECRET = "forget-me";
    private static final int SEEDS = 200;
    private static final int PURGED_EPOCH = 150;

    @Test
    void droppedChunksLeaveFilesThatAreSharedRecycledSpareOrStillToBeWritten() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Rig rig = new Rig(seed);
            List<HistoryChunk> kept = new ArrayList<>();
            for (int epoch = 1; epoch <= PURGED_EPOCH; epoch++) {
                putAndDrop(rig, epoch, SECRET);
                if (epoch % 10 == 0) putAndKeep(rig, epoch, kept);
                if (epoch < PURGED_EPOCH - 3) rig.settle();
            }
            assertThat(filesWithSecret(rig)).isNotEmpty();

            Deque<Runnable> steps = new ArrayDeque<>();
            var done = new AtomicBoolean();
            rig.storage.chunks().purge(PURGED_EPOCH, (_, next) -> steps.add(next), () -> done.set(true));
            for (int epoch = PURGED_EPOCH + 1; !done.get(); epoch++) {
                assertThat(epoch).as("the purge ends beside new writes").isLessThan(10_000);
                putAndDrop(rig, epoch, "innocent");
                for (int tasks = rig.random.nextInt(20); tasks > 0 && !done.get(); tasks--) rig.step();
                if (!steps.isEmpty()) steps.remove().run();
            }
            cutPowerAndOpen(rig);

            assertThat(filesWithSecret(rig)).as("seed %d", seed).isEmpty();
            assertThat(rig.read(kept.stream().map(HistoryChunk::id).toList()).stream()
                            .map(Rig::text))
                    .containsExactlyElementsOf(kept.stream().map(Rig::text).toList());
        }
    }

    @Test
    void aFileThatHoldsNothingOldIsNotCopied() throws IOException {
        Rig rig = new Rig(1);
        for (int epoch = 1; epoch <= PURGED_EPOCH; epoch++) putAndKeep(rig, epoch, new ArrayList<>());
        rig.settle();
        long written = rig.disk.writtenBytes();
        var done = new AtomicBoolean();

        rig.storage.chunks().purge(PURGED_EPOCH, (_, next) -> next.run(), () -> done.set(true));
        rig.settle();

        assertThat(done).isTrue();
        assertThat(rig.disk.writtenBytes()).isEqualTo(written);
    }

    @Test
    void theJournalKeepsOnlyItsSnapshotAndWhatFollows() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Rig rig = new Rig(seed);
            Journal journal = rig.storage.journal();
            for (int record = 0; record < 100; record++) {
                journal.append(bytes(SECRET), () -> {});
                if (record % 30 == 29) journal.snapshot(bytes(SECRET));
                if (rig.random.nextBoolean()) rig.settle();
            }
            var done = new AtomicBoolean();
            journal.purgeAtNextSnapshot(() -> done.set(true));
            journal.snapshot(bytes("summary"));
            journal.append(bytes("later"), () -> {});
            rig.settle();
            cutPowerAndOpen(rig);

            assertThat(done).isTrue();
            assertThat(filesWithSecret(rig)).as("seed %d", seed).isEmpty();
            assertThat(rig.storage.journal().recover()).containsExactly(bytes("summary"), bytes("later"));
        }
    }

    private static void putAndDrop(Rig rig, long epoch, String content) {
        ChunkStore store = rig.storage.chunks();
        ChunkId id = Rig.lineage(0, epoch);
        rig.put(
                List.of(new HistoryChunk(id, List.of(bytes(content), rig.bytes(200)))),
                () -> store.drop(0, id::equals));
    }

    private static void putAndKeep(Rig rig, long epoch, List<HistoryChunk> kept) {
        kept.add(rig.chunk(Rig.lineage(1, epoch)));
        rig.put(List.of(kept.getLast()), () -> {});
    }

    private static void cutPowerAndOpen(Rig rig) throws IOException {
        rig.storage.close();
        rig.disk.cutPower();
        rig.open();
    }

    private static List<String> filesWithSecret(Rig rig) {
        return rig.disk.contents().entrySet().stream()
                .filter(file -> new String(file.getValue(), ISO_8859_1).contains(SECRET))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
