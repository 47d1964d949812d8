package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.*;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a producer makes of offsets that are taken already. */
class ProducerResendTest extends ProducerFixture {
    @Test
    void aResendThatDiffersStopsTheProducer() throws Exception {
        Producer producer = cluster.connect().producer(options);
        var unused = List.of(send(producer), send(producer));
        cluster.next().reply(id -> new Reply.Conflict(id, 9, true, "differs"));
        assertThatExceptionOfType(ConflictException.class)
                .isThrownBy(producer::flush)
                .matches(e -> e.differs() && e.nextOffset() == 9);
        assertThatThrownBy(() -> await(send(producer))).isInstanceOf(ConflictException.class);
    }

    @Test
    void offsetsOlderThanTheMarksAreSaidToBeForgotten() throws Exception {
        Producer producer = cluster.connect().producer(options);
        var epoch = send(producer);
        commit(cluster.next(), new Reply.Mark(90, 1, 50));
        await(epoch);
        assertThat(marks).containsExactly(new Reply.Mark(Producer.FORGOTTEN_EPOCH, 0, 1), new Reply.Mark(90, 1, 2));
    }

    @Test
    void aOneShotSendReportsAGapButNotAfterALostTry() throws Exception {
        Tidetable client = cluster.connect();
        EventBatch batch = batch(new EventBatch(client.source("events")));
        var clean = client.send("s", 5, 20, batch);
        cluster.next().reply(id -> new Reply.Conflict(id, 3, false, "gap"));
        assertThatExceptionOfType(ConflictException.class)
                .isThrownBy(() -> await(clean))
                .matches(e -> e.nextOffset() == 3);

        var lost = client.send("s", 5, batch);
        cluster.next().hangUp();
        cluster.next().reply(id -> new Reply.Conflict(id, 3, false, "gap"));
        assertThatThrownBy(() -> await(lost)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void batchesThatCannotBeComparedFailAndAreReportedOnceWithoutStoppingTheProducer() throws Exception {
        Producer producer = cluster.connect().producer(options);
        var epoch = send(producer);
        uncompared(cluster.next(), 9, List.of());
        assertThatThrownBy(() -> await(epoch)).isInstanceOf(OverlapException.class);
        assertThatThrownBy(producer::flush).hasMessageContainingAll("offsets 0 to 2", "no longer be compared");

        var next = send(producer);
        commit(cluster.next(), new Reply.Mark(11, 2, 9));
        producer.flush();
        assertThat(await(next)).isEqualTo(11);
    }

    @Test
    void aStreamThatIsSentAgainFromItsStartIsComparedAsAWhole() throws Exception {
        for (boolean same : List.of(true, false)) {
            Producer producer = cluster.connect().producer(options);
            CRC32C whole = new CRC32C();
            for (int i = 0; i < 2; i++) whole.update(batch(producer.newBatch()).toBytes());
            whole.update(
                    batch(producer.newBatch()).toBytes(),
                    0,
                    batch(producer.newBatch()).sizeBytes() / 2);
            var proof = List.of(new Reply.Checksum(0, 5, whole.getValue() ^ (same ? 0 : 1)));
            var epochs = List.of(send(producer), send(producer), send(producer));
            uncompared(cluster.next(), 5, proof);
            uncompared(cluster.next(), 5, proof);
            commit(cluster.next(), new Reply.Mark(12, 5, 6));

            if (same) producer.flush();
            else assertThatThrownBy(producer::flush).hasMessageContainingAll("offsets 0 to 4", "differ");
            assertThatThrownBy(() -> await(epochs.get(0))).isInstanceOf(OverlapException.class);
        }
    }

    /** The node that gets the last batch may never have seen the first ones, so it cannot be left to compare them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newEventsAreNotSentBeforeTheResentOnesAreProved(boolean same) throws Exception {
        Producer producer = cluster.connect().producer(options);
        tellPosition(3);
        byte[] events = batch(producer.newBatch()).toBytes();
        CRC32C whole = new CRC32C();
        whole.update(events);
        whole.update(events, 0, events.length / 2);
        var proof = List.of(new Reply.Checksum(0, 3, whole.getValue() ^ (same ? 0 : 1)));
        var unused = send(producer);
        var straddling = send(producer);

        uncompared(cluster.next(), 3, proof);

        if (same) {
            cluster.next().reply(id -> new Reply.Uncompared(new Reply.Committed(id, 12, 4, List.of()), 2, 3, proof));
            producer.flush();
            assertThat(await(straddling)).isEqualTo(12);
        } else {
            assertThatThrownBy(() -> await(straddling)).as("it was never sent").isInstanceOf(RefusedException.class);
            assertThatThrownBy(producer::flush).hasMessageContaining("differ");
        }
    }

    @Test
    void aRetryAfterALostAnswerSucceedsThoughItCannotBeCompared() throws Exception {
        Producer producer = cluster.connect().producer(options);
        tellPosition(0);
        var epoch = send(producer);
        cluster.next().hangUp();
        uncompared(cluster.next(), 2, List.of());
        producer.flush();
        assertThat(await(epoch)).isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetryWaitsForTheVerdictOnTheLaterBatchesOfItsRange(boolean same) throws Exception {
        Producer producer = cluster.connect().producer(options);
        tellPosition(0);
        var first = send(producer);
        var second = send(producer);
        var lost = cluster.next();
        cluster.next();
        lost.hangUp();
        uncompared(cluster.next(), 4, List.of());

        if (same) {
            uncompared(cluster.next(), 4, List.of());
            producer.flush();
            assertThat(List.of(await(first), await(second))).containsOnly(11L);
        } else {
            cluster.next().reply(id -> new Reply.Conflict(id, 4, true, "these and those before them differ"));
            assertThatThrownBy(() -> await(first)).isInstanceOf(OverlapException.class);
            assertThatThrownBy(() -> await(second)).isInstanceOf(ConflictException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, others with gaps, false", "5, others with gaps, false", "5, others, false", "5, its own, true"})
    void aRetryIsNotTakenForARangeThatSkipsOtherOffsetsThanItDoes(long to, String taken, boolean own) throws Exception {
        Producer producer = cluster.connect().producer(options);
        tellPosition(0);
        CRC32C events = new CRC32C();
        if (own) events.update(batch(producer.newBatch()).toBytes());
        long checksum = taken.equals("others") ? 7 : Reply.Checksum.ofSkipping(events.getValue());
        var epoch = producer.send(batch(producer.newBatch()), to);
        cluster.next().hangUp();
        uncompared(cluster.next(), to, List.of(new Reply.Checksum(0, 0, 0), new Reply.Checksum(0, to, checksum)));

        if (own) assertThat(await(epoch)).isEqualTo(11);
        else assertThatThrownBy(() -> await(epoch)).isInstanceOf(OverlapException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"never seen", "taken from the start", "taken while the producer was idle"})
    void aRetryIsNotTakenForTheCauseOfOffsetsThatWereNotSeenFree(String offsets) throws Exception {
        Producer producer = cluster.connect().producer(options);
        if (offsets.contains("idle")) tellPosition(0, 2);
        else if (offsets.contains("start")) tellPosition(2);
        var epoch = send(producer);
        cluster.next().hangUp();
        uncompared(cluster.next(), 2, List.of());

        assertThatThrownBy(() -> await(epoch)).isInstanceOf(OverlapException.class);
        assertThatThrownBy(producer::flush).isInstanceOf(OverlapException.class);
    }

    /** None of those batches completes before all are answered, and after an outage they may be thousands. */
    @Test
    void aWindowThatHasShrunkGrowsAgainWhileResendsAwaitTheirVerdict() throws Exception {
        Producer producer = cluster.connect().producer(options);
        tellPosition(0);
        var epochs = Stream.generate(() -> send(producer)).limit(5).toList();
        for (int i = 0; i < 4; i++) cluster.next();
        cluster.next().hangUp();
        for (int i = 0; i < 5; i++) cluster.next().refuse(Refusal.BUSY);
        for (int i = 0; i < 3; i++) uncompared(cluster.next(), 10, List.of());

        List.of(cluster.next(), cluster.next()).forEach(together -> uncompared(together, 10, List.of()));

        assertThat(await(epochs.get(4))).isEqualTo(11);
    }

    @Test
    void aOneShotSendReportsAnOverlapAlsoAfterALostTry() throws Exception {
        Tidetable client = cluster.connect();
        var sent = client.send("s", 5, batch(new EventBatch(client.source("events"))));
        cluster.next().hangUp();
        uncompared(cluster.next(), 100, List.of());

        assertThatThrownBy(() -> await(sent)).isInstanceOf(OverlapException.class);
    }

    /** Returns once the producer has heard each of them. */
    private void tellPosition(long... offsets) throws InterruptedException {
        var question = cluster.nextProgressReport();
        for (long offset : offsets) {
            question.reply(id -> new Reply.WantProgressReport(id, System.nanoTime(), offset, Long.MAX_VALUE));
            question = cluster.nextProgressReport();
        }
    }

    private static void uncompared(FakeCluster.Got got, long nextOffset, List<Reply.Checksum> whole) {
        got.reply(id -> new Reply.Uncompared(
                new Reply.Committed(id, 11, nextOffset, List.of()),
                got.produce().from(),
                got.produce().to(),
                whole));
    }
}
