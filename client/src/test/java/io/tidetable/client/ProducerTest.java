package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.*;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProducerTest extends ProducerFixture {
    @Test
    void aNewBatchHasTheFieldsOfADeployButStaysWithItsSource() {
        Tidetable client = cluster.connect();
        Producer producer = client.producer(options);
        List<Catalog.Field> fields = new ArrayList<>(FakeCluster.EVENT_FIELDS);
        fields.add(new Catalog.Field("tip", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false));
        var grown = new Catalog.Source("events", fields, true);

        cluster.catalog = new Catalog(2, cluster.catalog.tables(), List.of(grown));
        await(client.refresh());
        assertThat(producer.newBatch().source().fields()).isEqualTo(fields);

        var replaced = new Catalog.Source("replaced:3:events", fields, true);
        cluster.catalog = new Catalog(3, cluster.catalog.tables(), List.of(replaced, grown));
        await(client.refresh());
        assertThat(producer.newBatch().source().number()).isZero();
    }

    @Test
    void afterAFailureAnotherNodeGetsWhatIsUncommittedAndMarksAreToldOnce() throws Exception {
        Producer producer = cluster.connect().producer(options);
        var epochs = List.of(send(producer), send(producer), send(producer));
        var first = List.of(cluster.next(), cluster.next(), cluster.next()).get(0);
        commit(first, new Reply.Mark(11, 0, 3));
        await(epochs.get(0));
        first.hangUp();

        var resent = List.of(cluster.next(), cluster.next());
        assertThat(resent).extracting(got -> got.produce().from()).containsExactly(2L, 4L);
        assertThat(resent).noneMatch(got -> got.node() == first.node());
        resent.forEach(got -> commit(got, new Reply.Mark(11, 0, 3), new Reply.Mark(14, 3, 6)));
        producer.flush();
        assertThat(marks).containsExactly(new Reply.Mark(11, 0, 3), new Reply.Mark(14, 3, 6));
        assertThat(producer.counters()).isEqualTo(new Producer.Counters(6, 0, 2, 0));
    }

    /** By that, {@code ingest} knows that it must go on waiting. */
    @Test
    void aTimeoutSaysThatTheStreamRanAheadThoughAFailoverCameLast() throws Exception {
        Producer producer = cluster.connect().producer(options.withTimeout(Duration.ofSeconds(3)));
        var epoch = send(producer);
        cluster.next().reply(id -> new Reply.Refused(id, Refusal.BUSY, "wait", RefusalDetail.RUNS_AHEAD));
        cluster.next().hangUp();

        assertThatThrownBy(() -> await(epoch))
                .hasMessageContaining("runs ahead of event time")
                .isInstanceOfSatisfying(
                        TidetableException.class, e -> assertThat(e.detail()).isEqualTo(RefusalDetail.RUNS_AHEAD));
    }

    @Test
    void aBusyNodeGetsTheRefusedBatchAndThoseAfterItAgain() throws Exception {
        Producer producer = cluster.connect().producer(options);
        var epochs = List.of(send(producer), send(producer), send(producer));
        var tries = List.of(cluster.next(), cluster.next(), cluster.next());
        tries.get(1).refuse(Refusal.BUSY);
        tries.get(2).reply(id -> new Reply.Conflict(id, 2, false, "gap"));
        commit(tries.get(0), new Reply.Mark(11, 0, 2));
        for (long from = 2; from < 6; from += 2) {
            var again = cluster.next();
            assertThat(again.produce().from()).isEqualTo(from);
            assertThat(again.node()).isEqualTo(tries.get(0).node());
            commit(again, new Reply.Mark(10 + from, from, from + 2));
        }
        assertThat(epochs.stream().map(Futures::await)).containsExactly(11L, 12L, 14L);
    }

    @Test
    void aLateNodeIsHedgedWhileEpochsAdvance() throws Exception {
        cluster.intervalMillis = 100;
        cluster.epochsPerMap = 1;
        Producer producer = cluster.connect().producer(options);
        var epoch = send(producer);
        var slow = cluster.next();
        var second = cluster.next();
        commit(slow, new Reply.Mark(30, 0, 2));

        assertThat(await(epoch)).isEqualTo(30);
        assertThat(second.node()).isNotEqualTo(slow.node());
        assertThat(producer.counters().hedges()).isPositive();
    }

    @Test
    void aNodeThatStaysBusyIsLeftWhileEpochsAdvance() {
        cluster.intervalMillis = 100;
        cluster.epochsPerMap = 1;
        var busy = new AtomicInteger(-1);
        cluster.script = got -> {
            busy.compareAndSet(-1, got.node());
            if (got.node() == busy.get()) got.refuse(Refusal.BUSY);
            else commit(got, new Reply.Mark(30, 0, 2));
        };
        Producer producer = cluster.connect().producer(options.withTimeout(Duration.ofSeconds(20)));

        assertThat(await(send(producer))).isEqualTo(30);
    }

    @Test
    void aStalledClusterIsNotHedgedAndEndsAsUnknown() {
        cluster.intervalMillis = 50;
        Producer producer = cluster.connect().producer(options.withTimeout(Duration.ofSeconds(1)));
        var epoch = send(producer);
        assertThatThrownBy(() -> await(epoch)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(producer.counters().hedges()).isZero();
    }

    @Test
    void thereIsNoRoomUntilACommit() throws Exception {
        Producer producer = cluster.connect().producer(options.withPendingBytes(100));
        var epoch = send(producer);
        assertThat(producer.hasRoomFor(batch(producer.newBatch()))).isFalse();
        commit(cluster.next(), new Reply.Mark(11, 0, 2));
        await(epoch);
        assertThat(producer.hasRoomFor(batch(producer.newBatch()))).isTrue();
    }

    @Test
    void aBatchSaysHowLongTheNetworkThreadKeptItWaiting() throws Exception {
        var reporting = new CountDownLatch(1);
        var given = new CompletableFuture<Void>();
        Producer producer = cluster.connect().producer(options.withOnCommit(mark -> {
            reporting.countDown();
            given.join();
        }));
        var first = send(producer);
        commit(cluster.next(), new Reply.Mark(11, 0, 2));
        reporting.await();
        var second = send(producer);
        Thread.sleep(100);
        given.complete(null);

        var late = cluster.next();
        assertThat(late.produce().queuedMillis()).isGreaterThanOrEqualTo(100);
        commit(late, new Reply.Mark(12, 2, 4));
        assertThat(List.of(await(first), await(second))).containsExactly(11L, 12L);
    }

    /** A batch says how long it has waited when it is encoded. */
    @Test
    void batchesAreEncodedOnlyWhenTheSocketHasRoom() throws Exception {
        var reading = new CompletableFuture<Void>();
        var waited = new LinkedBlockingQueue<Integer>();
        cluster.script = got -> {
            waited.add(got.produce().queuedMillis());
            reading.join();
        };
        Producer producer = cluster.connect().producer(options.withPendingBytes(128 << 20));
        EventBatch batch = producer.newBatch();
        while (batch.sizeBytes() < 1 << 20) batch.setString(0, "x".repeat(16)).endEvent();
        int batches = 64;
        for (int i = 0; i < batches; i++) {
            var unused = producer.send(batch);
        }
        waited.take();
        Thread.sleep(300);
        reading.complete(null);

        for (int i = 2; i < batches; i++) waited.take();
        assertThat(waited.take()).isGreaterThanOrEqualTo(300);
        producer.abort();
    }

    @Test
    void producersThatShareAFullSocketTakeTurns() throws Exception {
        var reading = new CompletableFuture<Void>();
        var streams = new LinkedBlockingQueue<String>();
        cluster.script = got -> {
            streams.add(got.produce().stream());
            reading.join();
        };
        Tidetable client = cluster.connect();
        Producer large = client.producer(options.withStream("large", 0).withPendingBytes(128 << 20));
        int node = cluster.nextProgressReport().node();
        Producer small;
        do small = client.producer(options.withStream("small", 0));
        while (cluster.nextProgressReport().node() != node);
        EventBatch batch = large.newBatch();
        while (batch.sizeBytes() < 1 << 20) batch.setString(0, "x".repeat(16)).endEvent();
        for (int i = 0; i < 64; i++) {
            var unused = large.send(batch);
        }
        var unused = send(small);
        reading.complete(null);

        int ahead = 0;
        while (streams.take().equals("large")) ahead++;
        assertThat(ahead).isLessThan(60);
        client.abort();
    }

    @Test
    void aProducerThatIsTurnedAwayAgainAndAgainTriesWithOneBatch() throws Exception {
        Producer producer = cluster.connect().producer(options);
        var unused = List.of(send(producer), send(producer), send(producer));
        for (int node = 0; node < 2; node++)
            List.of(cluster.next(), cluster.next(), cluster.next()).forEach(got -> got.refuse(Refusal.UNAVAILABLE));

        cluster.next().refuse(Refusal.UNAVAILABLE);
        var next = cluster.next();
        assertThat(next.produce().from()).isZero();
        commit(next, new Reply.Mark(11, 0, 2));
        assertThat(cluster.next().produce().from()).isEqualTo(2);
        producer.abort();
    }

    @Test
    void closingAClientWaitsForItsOpenProducersAndReportsTheirLoss() throws Exception {
        Tidetable client = cluster.connect();
        var lost = send(client.producer(options));
        cluster.next().refuse(Refusal.FORBIDDEN);
        var epoch = send(client.producer(options));
        var closed = CompletableFuture.runAsync(client::close);
        commit(cluster.next(), new Reply.Mark(11, 0, 2));

        assertThatThrownBy(() -> await(closed)).isInstanceOf(RefusedException.class);
        assertThat(await(epoch)).isEqualTo(11);
        assertThat(lost).isCompletedExceptionally();
    }

    @Test
    void aFailureThatLeavesATryWithTheProducerKeepsItsType() {
        assertThatThrownBy(() -> {
                    try (Producer refused = cluster.connect().producer(options)) {
                        var lost = send(refused);
                        cluster.next().refuse(Refusal.FORBIDDEN);
                        Futures.await(lost);
                    }
                })
                .isInstanceOf(RefusedException.class);
    }

    @Test
    void closingWaitsForWhatWasSentAndReportsItsLoss() throws Exception {
        Tidetable client = cluster.connect();
        Producer committing = client.producer(options);
        var epoch = send(committing);
        var closed = CompletableFuture.runAsync(committing::close);
        commit(cluster.next(), new Reply.Mark(11, 0, 2));
        await(closed);
        assertThat(await(epoch)).isEqualTo(11);

        Producer refused = client.producer(options);
        var lost = send(refused);
        cluster.next().refuse(Refusal.FORBIDDEN);
        assertThatThrownBy(refused::close).isInstanceOf(RefusedException.class);
        assertThat(lost).isCompletedExceptionally();
    }
}
