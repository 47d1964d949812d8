package io.tidetable.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.Checkpoints;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final Peer SELF = new Peer("a", 1, "a:1");
    private static final Peer OTHER = new Peer("b", 2, "b:1");
    private static final Checkpoints NONE = new Checkpoints(0, 0, 0, 0);

    private static History.Copy lineage(long from, long to) {
        return new History.Copy(
                new ChunkStore.Held(new ChunkId(0, 1, ChunkId.Kind.LINEAGE, from, to, 0, true), 100), SELF);
    }

    private static History.Copy part(long term, long from, long to, int part, boolean last, Peer holder) {
        return new History.Copy(
                new ChunkStore.Held(new ChunkId(0, term, ChunkId.Kind.CHECKPOINT, from, to, part, last), 100), holder);
    }

    private static Optional<List<History.Copy>> chain(Checkpoints recorded, long head, History.Copy... copies) {
        return History.chain(List.of(copies), recorded, 0, head, SELF);
    }

    @Test
    void anEmptyPartitionNeedsNothingAndAMissingOneIsNotEmpty() {
        assertThat(chain(NONE, 0)).contains(List.of());
        assertThat(chain(NONE, 3)).isEmpty();
    }

    @Test
    void theQuickLookAgreesWithTheSearchForAChain() {
        var dice = new Random(1);
        int whole = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            Map<List<Object>, ChunkStore.Held> byName = new LinkedHashMap<>();
            for (int count = dice.nextInt(30); count > 0; count--) {
                int from = dice.nextInt(6);
                var id = new ChunkId(
                        0,
                        dice.nextInt(1, 3),
                        ChunkId.Kind.values()[dice.nextInt(2)],
                        from,
                        from + dice.nextInt(1, 3),
                        dice.nextInt(4) / 2 * dice.nextInt(1, 3),
                        dice.nextInt(4) > 0);
                byName.put(List.of(id.term(), id.kind(), id.from(), id.to(), id.part()), new ChunkStore.Held(id, 1));
            }
            List<ChunkStore.Held> held = List.copyOf(byName.values());
            int base = dice.nextInt(3);
            var recorded = new Checkpoints(base, dice.nextInt(1, 3), base + dice.nextInt(2), 2);
            int head = dice.nextInt(7);

            boolean expected = History.chain(History.copies(held, SELF), recorded, 0, head, SELF)
                    .isPresent();

            assertThat(History.isWhole(held, recorded, head)).as("%s", held).isEqualTo(expected);
            if (expected && head > 0) whole++;
        }
        assertThat(whole).isGreaterThan(1000);
    }

    @Test
    void passesOverAnAbortedEpoch() {
        assertThat(chain(NONE, 4, lineage(0, 2), lineage(2, 3), lineage(2, 4)))
                .contains(List.of(lineage(0, 2), lineage(2, 4)));
    }

    @Test
    void aHoleInTheLineageIsNoChain() {
        assertThat(chain(NONE, 4, lineage(0, 2), lineage(3, 4))).isEmpty();
    }

    @Test
    void neverMixesThePartsOfTwoOwners() {
        assertThat(chain(NONE, 5, part(1, 0, 5, 0, false, SELF), part(2, 0, 5, 1, true, SELF)))
                .isEmpty();
    }

    @Test
    void takesAMissingPartFromAnotherHolder() {
        History.Copy first = part(1, 0, 5, 0, false, OTHER);
        History.Copy second = part(1, 0, 5, 1, true, SELF);
        assertThat(chain(new Checkpoints(5, 1, 5, 1), 6, second, lineage(5, 6), first))
                .contains(List.of(first, second, lineage(5, 6)));
    }

    @Test
    void doesNotReplayWhatACheckpointCovers() {
        assertThat(chain(new Checkpoints(2, 1, 2, 1), 3, lineage(0, 2), lineage(2, 3)))
                .isEmpty();
    }
}
