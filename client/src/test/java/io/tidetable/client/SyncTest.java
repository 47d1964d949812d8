package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.time.Duration;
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

    @Test
    void commitsThatTakeLongerThanTheTimeoutAreWaitedFor() throws IOException {
        try (FakeCluster cluster = new FakeCluster();
                Tidetable client = slowCommits(cluster, Duration.ofMillis(3500))) {
            assertThat(client.session().sync()).isEqualTo(22);
        }
    }

    @Test
    void aCallersOwnTimeoutHoldsForEachCommitAndNoNodeIsBlamed() throws IOException {
        try (FakeCluster cluster = new FakeCluster();
                Tidetable client = slowCommits(cluster, Duration.ofHours(1))) {
            assertThatThrownBy(() ->
                            client.session().withTimeout(Duration.ofSeconds(3)).sync())
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("the next epoch has not committed");
        }
    }

    /** Its nodes answer, but no sync ends, and an epoch commits each time that the period has passed. */
    private static Tidetable slowCommits(FakeCluster cluster, Duration period) {
        cluster.intervalMillis = 50;
        Tidetable client = Tidetable.connect(cluster.options().withTimeout(Duration.ofSeconds(3)));
        long began = System.nanoTime();
        cluster.script = got -> {
            long committed = 20 + Math.min(2, (System.nanoTime() - began) / period.toNanos());
            if (got.request() instanceof Request.GetEpoch) got.reply(id -> new Reply.AtEpoch(id, 20));
            else if (got.request() instanceof Request.AwaitEpoch wait && wait.epoch() <= committed)
                got.reply(id -> new Reply.AtEpoch(id, wait.epoch()));
            else got.refuse(Refusal.UNAVAILABLE);
        };
        return client;
    }
}
