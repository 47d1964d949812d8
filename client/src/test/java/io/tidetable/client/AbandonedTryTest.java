package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P5: once an update has ended as unknown, none of its tries can be logged any more. */
class AbandonedTryTest {
    private final FakeCluster cluster = new FakeCluster();
    private final Update update = Update.of(FakeCluster.keyIn(0)).set("count", 1);
    private final AtomicLong offsetNanos = new AtomicLong(-Duration.ofDays(400).toNanos());

    @BeforeEach
    void tellTheTime() {
        cluster.welcome = id -> new Reply.Clock(id, nodeNanos());
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aTryThatIsNeverAnsweredEndsWithItsCall() throws Exception {
        var saved =
                cluster.connect().session().withTimeout(Duration.ofSeconds(3)).updateAsync(update);
        long limit = limit(cluster.next());

        assertThatThrownBy(() -> await(saved)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(nodeNanos()).isGreaterThanOrEqualTo(limit);
    }

    @Test
    void aRefusalWaitsUntilAnEarlierLostTryHasEnded() throws Exception {
        var saved = cluster.connect().session().updateAsync(update);
        var lost = cluster.next();
        lost.hangUp();
        cluster.next().refuse(Refusal.FORBIDDEN);

        assertThatThrownBy(() -> await(saved)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(nodeNanos()).isGreaterThanOrEqualTo(limit(lost));
    }

    @Test
    void aRefusalWaitsForATryThatANodeHasPassedOnAndLost() throws Exception {
        var saved = cluster.connect().session().updateAsync(update);
        var lost = cluster.next();
        lost.reply(id -> new Reply.Unknown(id, "the owner did not answer"));
        cluster.next().refuse(Refusal.FORBIDDEN);

        assertThatThrownBy(() -> await(saved)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(nodeNanos()).isGreaterThanOrEqualTo(limit(lost));
    }

    @Test
    void aTryThatCameTooLateIsSentAgainByTheNodesNewReading() throws Exception {
        var saved = cluster.connect().session().updateAsync(update);
        var first = cluster.next();
        offsetNanos.addAndGet(Duration.ofHours(1).toNanos());
        long reading = nodeNanos();
        first.reply(id -> new Reply.Clock(id, reading));

        var second = cluster.next();
        assertThat(limit(second)).isGreaterThan(reading);
        second.reply(id -> new Reply.Saved(id, 11, 7, 0));
        assertThat(await(saved)).isEqualTo(new Saved(11, 7));
    }

    private long nodeNanos() {
        return System.nanoTime() + offsetNanos.get();
    }

    private static long limit(FakeCluster.Got got) {
        return got.update().beforeNanos();
    }
}
