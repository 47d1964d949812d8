package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Any node can say which epoch has spread. The interval is so long that no wait ends for being late. */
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
    void anEpochIsWaitedForUntilANodeSaysThatItHasSpreadAndTheNextIsAskedForEarly() throws InterruptedException {
        CompletableFuture<Void> spread = client.whenEverywhere(10);
        answer(cluster.next(), 9);
        FakeCluster.Got again = cluster.next();
        assertThat(epochOf(again)).isEqualTo(10);
        assertThat(spread).isNotDone();

        answer(again, 10);
        assertThat(spread).succeedsWithin(SOON);
        assertThat(epochOf(cluster.next())).isEqualTo(11);
        assertThat(client.whenEverywhere(10)).isDone();
        assertThat(client.whenEverywhere(11)).isNotDone();
    }

    @Test
    void aNodeThatIsSilentOrCannotBeReachedExcusesNothingAndAnotherIsAsked() {
        CompletableFuture<Void> lastAsked = new CompletableFuture<>();
        cluster.script = got -> {
            if (got.node() == 1) got.hangUp();
            if (got.node() == 2) lastAsked.complete(null);
        };
        CompletableFuture<Void> spread = client.whenEverywhere(10);
        assertThat(lastAsked).succeedsWithin(SOON);
        assertThat(spread).isNotDone();

        cluster.script = got -> {
            if (got.node() == 2 && epochOf(got) <= 10) answer(got, 10);
        };
        assertThat(spread).succeedsWithin(SOON);
    }

    @Test
    void anOwnerThatFallsSilentBetweenTwoRareReadsHoldsUpNeither() {
        cluster.script = got -> {
            if (epochOf(got) <= 13) answer(got, epochOf(got));
        };
        assertThat(client.whenEverywhere(10)).succeedsWithin(SOON);

        cluster.paused.add(0);
        assertThat(client.whenEverywhere(13)).succeedsWithin(SOON);
        assertThat(client.whenEverywhere(14)).isNotDone();
    }

    @Test
    void anEpochThatHasSpreadIsStillWaitedForUntilItIsRevealed() throws InterruptedException {
        CompletableFuture<Void> revealed = client.whenEverywhere(10);
        cluster.next()
                .reply(id -> new Reply.AtEpoch(id, 10, Duration.ofMinutes(5).toNanos()));
        FakeCluster.Got ahead = cluster.next();
        assertThat(epochOf(ahead)).isEqualTo(11);
        assertThat(revealed).isNotDone();

        ahead.reply(id -> new Reply.AtEpoch(id, 11, 1));
        assertThat(revealed).succeedsWithin(SOON);
        assertThat(client.whenEverywhere(11)).isDone();
        assertThat(epochOf(cluster.next())).isEqualTo(12);
    }

    @Test
    void aPoolsSessionMovesToAnEpochOnlyOnceThatIsRevealed() throws InterruptedException {
        Session pool = client.session().forPool();
        String before = pool.token();
        CompletableFuture<Long> synced = pool.syncAsync();
        answer(cluster.next(), 10);
        FakeCluster.Got question = cluster.next();
        assertThat(synced).isNotDone();
        assertThat(pool.token()).isEqualTo(before);

        answer(question, 10);
        assertThat(synced).succeedsWithin(SOON).isEqualTo(10L);
        assertThat(pool.token()).isNotEqualTo(before);
    }

    @Test
    void aPoolsReadEndsOnlyOnceItsEpochIsRevealed() throws InterruptedException {
        Session pool = client.session().forPool();
        List<Supplier<CompletableFuture<?>>> reads = List.of(
                () -> pool.getAsync(FakeCluster.keyIn(0)), () -> pool.getAllAsync(List.of(FakeCluster.keyIn(0))));
        var questions = new LinkedBlockingQueue<FakeCluster.Got>();
        cluster.script = got -> {
            if (got.request() instanceof Request.Read) got.row(10, new byte[0]);
            else questions.add(got);
        };

        List<? extends CompletableFuture<?>> answers =
                reads.stream().map(Supplier::get).toList();
        FakeCluster.Got question = questions.take();
        assertThat(answers).noneMatch(CompletableFuture::isDone);

        answer(question, 10);
        for (CompletableFuture<?> read : answers) assertThat(read).succeedsWithin(SOON);
    }

    @Test
    void aClosedClientRevealsNothing() throws InterruptedException {
        Session pool = client.session().forPool();
        String before = pool.token();
        CompletableFuture<Long> synced = pool.syncAsync();
        answer(cluster.next(), 10);
        cluster.next();
        CompletableFuture<Void> waiting = client.whenEverywhere(10);

        client.close();

        for (CompletableFuture<?> wait : List.of(waiting, synced, client.whenEverywhere(11)))
            assertThat(wait).failsWithin(SOON).withThrowableThat().withCauseInstanceOf(RefusedException.class);
        assertThat(pool.token()).isEqualTo(before);
    }

    @Test
    void aVerdictWhoseEpochIsNeverRevealedIsAnUnknownOutcomeAndNoRefusal() throws InterruptedException {
        Update update = Update.of(FakeCluster.keyIn(0)).add("count", 1);
        CompletableFuture<Saved> verdict = client.session().forPool().updateAsync(update);
        cluster.next().reply(id -> new Reply.Judged(id, true, 10, 10, 0, 120, 0));
        cluster.next();

        client.close();

        assertThat(verdict).failsWithin(SOON).withThrowableThat().withCauseInstanceOf(OutcomeUnknownException.class);
    }

    private static long epochOf(FakeCluster.Got got) {
        return ((Request.AwaitEpoch) got.request()).epoch();
    }

    private static void answer(FakeCluster.Got got, long epoch) {
        got.reply(id -> new Reply.AtEpoch(id, epoch));
    }
}
