package io.tidetable.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.io.Sizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ChunkStoreTest {
    private static final int PARTITIONS = 4;

    /** The naive twin: a map of what was synced, and every version that was ever put. */
    private static final class Twin {
        final Map<ChunkId, String> synced = new HashMap<>();
        final Set<String> unsynced = new HashSet<>();
        final Set<String> everPut = new HashSet<>();

        void act(Rig rig) {
            switch (rig.random.nextInt(6)) {
                case 0, 1, 2 -> put(rig);
                case 3 -> drop(rig);
                case 4 -> read(rig);
                default -> assertThat(new HashSet<>(rig.held(PARTITIONS))).isEqualTo(synced.keySet());
            }
            for (int steps = rig.random.nextInt(5); steps > 0; steps--) rig.step();
        }

        void put(Rig rig) {
            var kind = ChunkId.Kind.values()[rig.random.nextInt(2)];
            List<HistoryChunk> chunks = Stream.generate(() -> rig.chunk(anyId(rig, kind)))
                    .limit(rig.random.nextInt(6))
                    .toList();
            List<String> texts = chunks.stream().map(Rig::text).toList();
            everPut.addAll(texts);
            unsynced.addAll(texts);
            rig.put(chunks, () -> chunks.forEach(chunk -> synced.put(chunk.id(), Rig.text(chunk))));
        }

        void drop(Rig rig) {
            int partition = rig.random.nextInt(PARTITIONS);
            int below = rig.random.nextInt(12);
            rig.storage.chunks().drop(partition, id -> id.to() < below);
            synced.keySet().removeIf(id -> id.partition() == partition && id.to() < below);
        }

        void read(Rig rig) {
            List<ChunkId> ids = Stream.generate(() -> anyId(rig, ChunkId.Kind.values()[rig.random.nextInt(2)]))
                    .limit(40)
                    .toList();
            List<String> expected =
                    ids.stream().map(synced::get).filter(Objects::nonNull).toList();
            rig.storage
                    .chunks()
                    .read(
                            ids,
                            chunks -> assertThat(chunks.stream().map(Rig::text)).isEqualTo(expected));
        }

        static ChunkId anyId(Rig rig, ChunkId.Kind kind) {
            SplittableRandom random = rig.random;
            return new ChunkId(
                    random.nextInt(PARTITIONS),
                    random.nextInt(2),
                    kind,
                    random.nextInt(2),
                    random.nextInt(10),
                    random.nextInt(2),
                    random.nextBoolean());
        }
    }

    @Property(tries = 500)
    void matchesAMapThroughCrashesAtAnyPoint(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        matchAMap(rig);
    }

    @Property(tries = 500)
    void soDoesAStoreWhoseFilesListTheirChunks(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        rig.sizes = rig.sizes.listingFrom(1);
        rig.reopenAfter(_ -> {});
        matchAMap(rig);
    }

    private static void matchAMap(Rig rig) throws IOException {
        var twin = new Twin();
        for (int life = 0; life < 6; life++) {
            rig.disk.failAfter(rig.random.nextInt(1 << rig.random.nextInt(12)));
            for (int acts = rig.random.nextInt(150); acts > 0; acts--) {
                twin.act(rig);
                if (rig.random.nextInt(10) > 0) continue;
                rig.settle();
                if (rig.failures.isEmpty()) twin.unsynced.clear();
            }
            assertThat(rig.failures).allMatch(IOException.class::isInstance).hasSizeLessThan(2);
            rig.crash();
            Sizes old = rig.sizes;
            rig.sizes = new Sizes(
                    old.journalBytes(),
                    old.fileBytes(),
                    old.stepBytes(),
                    1 << rig.random.nextInt(16),
                    old.listedFileBytes());
            rig.open();

            List<ChunkId> held = rig.held(PARTITIONS);
            Map<ChunkId, String> found = rig.read(held).stream().collect(Collectors.toMap(HistoryChunk::id, Rig::text));
            assertThat(found).hasSameSizeAs(held);
            assertThat(twin.everPut.containsAll(found.values())).isTrue();
            twin.synced.forEach((id, text) -> {
                if (!twin.unsynced.contains(found.get(id)))
                    assertThat(found.get(id)).isEqualTo(text);
            });
            twin.synced.putAll(found);
            twin.unsynced.clear();
        }
    }

    private static List<HistoryChunk> fill(Rig rig, int epochs) {
        List<HistoryChunk> all = new ArrayList<>();
        for (int epoch = 1; epoch <= epochs; epoch++) {
            List<HistoryChunk> chunks = List.of(rig.chunk(Rig.lineage(0, epoch)), rig.chunk(Rig.lineage(1, epoch)));
            rig.put(chunks, () -> all.addAll(chunks));
            rig.settle();
        }
        return all;
    }

    private static byte[] anyChunkFile(Rig rig, NavigableMap<String, byte[]> files) {
        List<byte[]> contents = List.copyOf(files.tailMap("lineage").values());
        return contents.get(rig.random.nextInt(contents.size()));
    }

    @Property(tries = 1000)
    void aFlippedByteCostsOneChunkAtMost(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        List<String> all = fill(rig, 15).stream().map(Rig::text).toList();
        rig.reopenAfter(files -> {
            byte[] file = anyChunkFile(rig, files);
            file[rig.random.nextInt(file.length)] ^= (byte) rig.random.nextInt(1, 256);
        });
        List<ChunkId> held = rig.held(2);
        assertThat(held).hasSizeGreaterThanOrEqualTo(all.size() - 1);
        assertThat(rig.read(held).stream().map(Rig::text)).hasSameSizeAs(held).isSubsetOf(all);
    }

    @Property(tries = 300)
    void aCutOrMissingFileCostsOnlyItsOwnChunks(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        List<String> all = fill(rig, 30).stream().map(Rig::text).toList();
        var whole = rig.disk.contents();
        String name = whole.ceilingKey("lineage");
        rig.reopenAfter(files -> files.remove(name));
        List<ChunkId> others = rig.held(2);
        rig.reopenAfter(files -> files.putAll(whole));
        rig.reopenAfter(files ->
                files.put(name, Arrays.copyOf(whole.get(name), rig.random.nextInt(whole.get(name).length))));

        List<ChunkId> held = rig.held(2);
        assertThat(others).isNotEmpty().hasSizeLessThan(all.size()).isSubsetOf(held);
        assertThat(rig.read(held).stream().map(Rig::text)).hasSameSizeAs(held).isSubsetOf(all);
    }

    @Test
    void aLargeStoreOfCheckpointsHoldsLittleMoreThanItsLiveChunks() throws IOException {
        var rig = new Rig(1, 8, new Sizes(1000, 8000, 1000));
        for (int partition = 0; partition < 1000; partition++) {
            var id = new ChunkId(partition, 1, ChunkId.Kind.CHECKPOINT, 0, 1, 0, true);
            rig.put(List.of(new HistoryChunk(id, List.of(new byte[1000]))), () -> {});
            rig.settle();
        }
        long allBytes = rig.disk.usedBytes();

        for (int partition = 0; partition < 1000; partition += 3)
            rig.storage.chunks().drop(partition, _ -> true);
        rig.settle();
        // New chunks go to the files that compaction has emptied.
        for (int partition = 0; partition < 1000; partition += 3) {
            var id = new ChunkId(partition, 1, ChunkId.Kind.CHECKPOINT, 0, 2, 0, true);
            rig.put(List.of(new HistoryChunk(id, List.of(new byte[1000]))), () -> {});
            rig.settle();
        }

        assertThat(rig.disk.usedBytes()).isLessThan(allBytes * 5 / 4);
        assertThat(rig.read(rig.held(1000))).hasSize(1000);
    }

    @Test
    void aChunkDamagedWhileOpenIsLeftOutAndForgotten() throws IOException {
        var rig = new Rig(3);
        List<ChunkId> ids = List.of(Rig.lineage(0, 1), Rig.lineage(0, 2));
        rig.put(
                ids.stream()
                        .map(id -> new HistoryChunk(id, List.of(new byte[500])))
                        .toList(),
                () -> {});
        rig.settle();
        rig.disk.open(rig.disk.list().getLast()).write(rig.disk.allocate(rig.disk.blockBytes()), 0);

        assertThat(rig.read(ids)).extracting(HistoryChunk::id).containsExactly(ids.get(1));
        assertThat(rig.held(1)).containsExactly(ids.get(1));
    }

    @Property(tries = 30)
    void diskUseLevelsOffThoughSomeChunksNeverDie(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        for (int epoch = 1; epoch <= 1000; epoch++) {
            long now = epoch;
            List<HistoryChunk> chunks =
                    new ArrayList<>(List.of(new HistoryChunk(Rig.lineage(0, epoch), List.of(new byte[900]))));
            if (epoch % 5 == 0) chunks.add(new HistoryChunk(Rig.lineage(1, epoch), List.of(new byte[100])));
            rig.put(chunks, () -> {});
            rig.storage.chunks().drop(0, id -> id.to() < now - 20);
            rig.settle();
        }
        long liveBytes = 21 * 968 + 200 * 168;
        assertThat(rig.disk.usedBytes()).isLessThan(liveBytes * 5 / 2);
        assertThat(rig.storage.chunks().diskBytes()).isBetween(rig.disk.usedBytes() - 128, rig.disk.usedBytes());
        assertThat(rig.read(rig.held(2))).hasSize(221);

        for (int partition = 0; partition < 2; partition++) rig.storage.chunks().drop(partition, id -> true);
        rig.settle();
        assertThat(rig.disk.usedBytes()).isLessThan(2000);
    }

    @Property(tries = 100)
    void aFullDiskStillServesReadsAndDropsAndThenWritesAgain(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        rig.disk.limitTo(30_000);
        List<HistoryChunk> synced = fill(rig, 400);
        assertThat(rig.failures).singleElement().hasToString("java.io.IOException: No space left on device");
        rig.storage.close();
        rig.disk.limitTo(rig.disk.usedBytes());
        rig.open();

        rig.storage.chunks().drop(0, id -> true);
        List<HistoryChunk> kept =
                synced.stream().filter(chunk -> chunk.id().partition() == 1).toList();
        assertThat(rig.read(kept.stream().map(HistoryChunk::id).toList())).hasSameSizeAs(kept);
        rig.storage.chunks().drop(1, id -> true);
        rig.settle();
        assertThat(fill(rig, 1)).hasSize(2);
        assertThat(rig.failures).isEmpty();
    }
}
