package io.tidetable.core.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
    private final Arrivals arrivals = new Arrivals();

    private Arrivals.Part add(long epoch, int part, boolean last) {
        var id = new ChunkId(0, 1, ChunkId.Kind.LINEAGE, epoch - 1, epoch, part, last);
        var added = Arrivals.Part.of(ChunkBatch.of(List.of(new HistoryChunk(id, List.of(new byte[10])))), 0);
        arrivals.add(added);
        return added;
    }

    @Test
    void anEpochIsGivenOnceItIsWholeInWhateverOrderItCame() {
        Arrivals.Part later = add(6, 0, true);
        Arrivals.Part last = add(5, 2, true);
        Arrivals.Part first = add(5, 0, false);
        assertThat(arrivals.after(4)).isEmpty();
        Arrivals.Part middle = add(5, 1, false);
        assertThat(arrivals.after(3)).isEmpty();
        assertThat(arrivals.after(4)).containsExactly(first, middle, last);
        assertThat(arrivals.dropWhile(epoch -> epoch == 5)).isEqualTo(30);
        assertThat(arrivals.after(5)).containsExactly(later);
    }

    @Test
    void onlyTheOldestEpochsOfABacklogAreLookedAt() {
        for (int epoch = 1; epoch <= 30; epoch++) add(epoch, 0, true);
        List<Long> asked = new ArrayList<>();
        arrivals.dropWhile(epoch -> asked.add(epoch) && epoch == 1);
        assertThat(asked).containsExactly(1L, 2L);
    }
}
