package io.tidetable.core.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentInputTest {
    private static final int BATCH = 1 << 20;
    private final RecentInput recent = new RecentInput();

    /** Each event is empty, and takes one byte. */
    private void add(String stream, long batch) {
        recent.add(new StreamId(0, stream), new Events(batch * BATCH, (batch + 1) * BATCH, new byte[BATCH]));
    }

    private List<Span> spans(String stream) {
        return recent.spans(new StreamId(0, stream), 0, Long.MAX_VALUE);
    }

    @Test
    void aBusyStreamKeepsItsLastBytesAndLeavesAQuietOneAlone() {
        add("quiet", 0);
        for (int batch = 0; batch < 100; batch++) add("busy", batch);

        assertThat(spans("quiet")).hasSize(1);
        assertThat(spans("busy")).map(Span::from).containsExactly(100L * BATCH - RecentInput.STREAM_BYTES);
    }

    @Test
    void theQuietestStreamGoesFirstWhenAllIsFull() {
        for (int stream = 0; stream < RecentInput.ALL_BYTES / BATCH; stream++) add("s" + stream, 0);

        assertThat(spans("s0")).isEmpty();
        assertThat(spans("s1")).hasSize(1);
    }

    @Test
    void offsetsThatAnotherNodeTookInBreakARun() {
        for (int batch : List.of(0, 2, 3)) add("s", batch);

        assertThat(spans("s")).map(Span::to).containsExactly(1L * BATCH, 4L * BATCH);
    }
}
