package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 0 and 1 are the owners. The interval is so long that no owner is given up for being late. */
class EpochSpreadTest {

    private static final Duration SOON = Duration.ofSeconds(30);

    private final FakeCluster cluster = new FakeCluster();
    private Tidetable client;

    @BeforeEach
    void connect() {
        cluster.intervalMillis = 600_000;
        client = cluster.connect();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aSilentOwnerIsWaitedForUntilItIsReplaced() {
        cluster.script = got -> {
            if (got.node() != 0 && epochOf(got) == 10) answer(got);
        };
        CompletableFuture<Void> spread = client.whenEverywhere(10);
        client.refresh().join();
        assertThat(spread).isNotDone();

        cluster.move(2, 1);

        assertThat(spread).succeedsWithin(SOON);
    }

    @Test
    void anOwnerThatCannotBeReachedIsWaitedForToo() throws InterruptedException {
        CountDownLatch tries = new CountDownLatch(2);
        cluster.script = got -> {
            if (epochOf(got) != 10) return;
            if (got.node() != 0) answer(got);
            else {
                tries.countDown();
                got.hangUp();
            }
        };

        CompletableFuture<Void> spread = client.whenEverywhere(10);

        assertThat(tries.await(SOON.toSeconds(), TimeUnit.SECONDS)).isTrue();
        assertThat(spread).isNotDone();
    }

    @Test
    void aNodeThatHasBecomeAnOwnerSinceTheMapIsWaitedFor() {
        List<Reply.Endpoint> nodes = client.map().nodes();
        long owners = Request.AwaitEpoch.digest(
                List.of(nodes.get(1).address(), nodes.get(2).address()));
        CompletableFuture<FakeCluster.Got> newOwnerAsked = new CompletableFuture<>();
        cluster.move(2, 1);
        cluster.script = got -> {
            if (((Request.AwaitEpoch) got.request()).owners() != owners) got.refuse(Refusal.NOT_OWNER);
            else if (epochOf(got) == 10 && got.node() == 2) newOwnerAsked.complete(got);
            else if (epochOf(got) == 10) answer(got);
        };

        CompletableFuture<Void> spread = client.whenEverywhere(10);

        assertThat(newOwnerAsked).succeedsWithin(SOON);
        assertThat(spread).isNotDone();
        answer(newOwnerAsked.join());
        assertThat(spread).succeedsWithin(SOON);
    }

    @Test
    void anOwnerThatFallsSilentBetweenTwoRareReadsHoldsUpNeither() {
        CompletableFuture<Void> followed = new CompletableFuture<>();
        cluster.script = got -> {
            if (epochOf(got) <= 13) answer(got);
            else followed.complete(null);
        };
        assertThat(client.whenEverywhere(10)).succeedsWithin(SOON);
        assertThat(followed).succeedsWithin(SOON);

        cluster.paused.add(0);

        assertThat(client.whenEverywhere(13)).succeedsWithin(SOON);
        assertThat(client.whenEverywhere(14)).isNotDone();
    }

    private static long epochOf(FakeCluster.Got got) {
        return ((Request.AwaitEpoch) got.request()).epoch();
    }

    private static void answer(FakeCluster.Got got) {
        got.reply(id -> new Reply.AtEpoch(id, epochOf(got)));
    }
}
