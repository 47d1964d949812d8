package io.tidetable.core.controller.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.kind.StreamKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

class StreamSpreadTest {
    private final Map<Peer, Map<StreamId, Long>> offered = new LinkedHashMap<>();

    @Test
    void aCrowdedMemberKeepsALittleMoreThanItsShare() {
        Peer crowded = member("s", 7, 100);
        for (int count : new int[] {3, 2, 2, 2, 1, 1, 1, 1, 0}) member("s", count, 100);
        assertThat(surplus(_ -> 1))
                .containsOnlyKeys(crowded)
                .allSatisfy((_, streams) -> assertThat(streams).hasSize(4));
    }

    @Test
    void aSlowMemberHasASmallerShare() {
        Peer slow = member("s", 10, 100);
        for (int i = 0; i < 4; i++) member("s", 10, 100);
        assertThat(surplus(_ -> 1)).isEmpty();
        assertThat(surplus(member -> member.equals(slow) ? 0.25 : 1).get(slow)).hasSize(6);
    }

    @Test
    void aLoneLargeStreamAndKafkasReadersStay() {
        member("s", 1, 1000);
        member(StreamKind.KAFKA_PREFIX, 10, 100);
        for (int i = 0; i < 8; i++) member("s", 1, 10);
        assertThat(surplus(_ -> 1)).isEmpty();
    }

    private Peer member(String prefix, int streams, long bytes) {
        var peer = new Peer("n" + offered.size(), offered.size(), "");
        Map<StreamId, Long> own = new LinkedHashMap<>();
        for (int i = 0; i < streams; i++) own.put(new StreamId(0, prefix + peer.name() + "/" + i), bytes);
        offered.put(peer, own);
        return peer;
    }

    private Map<Peer, List<StreamId>> surplus(ToDoubleFunction<Peer> capacity) {
        var spread = new StreamSpread();
        for (int epoch = 1; epoch < 8; epoch++)
            assertThat(spread.committed(offered, capacity)).isEmpty();
        return spread.committed(offered, capacity);
    }
}
