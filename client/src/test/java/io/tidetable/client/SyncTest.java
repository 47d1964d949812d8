package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SyncTest {
    @Test
    void behindABacklogASyncTakesTheSecondCommitAfterTheNewestOfAnyNode() throws IOException {
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.intervalMillis = 50;
            NavigableSet<Long> committed = new TreeSet<>(List.of(20L, 21L, 23L, 24L, 25L));
            cluster.script = got -> {
                if (got.request() instanceof Request.GetEpoch)
                    got.reply(id -> new Reply.AtEpoch(id, got.node() == 1 ? 21 : 20));
                else if (got.request() instanceof Request.AwaitEpoch wait)
                    got.reply(id -> new Reply.AtEpoch(id, committed.ceiling(wait.epoch())));
            };

            assertThat(cluster.connect().session().sync()).isEqualTo(24);
        }
    }
}
