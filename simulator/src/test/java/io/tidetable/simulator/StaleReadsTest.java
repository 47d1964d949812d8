package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.RowBudget;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P6: which input makes reads stale although no epoch is late, and which must not. */
class StaleReadsTest extends Script {
    private static final int OLD_MILLIS = 100_000;

    private List<Sources.Posted> atPort = List.of();
    private Server reader;
    private Server taker;
    private ToController.Heartbeat lastHeartbeat;

    @BeforeEach
    void begin() {
        for (Server server : world.servers) {
            server.sources = new Sources() {
                @Override
                public List<Posted> posted() {
                    return server.equals(taker) ? atPort : List.of();
                }
            };
        }
        serve();
        world.timeline.runFor(6 * SECOND);
        reader = owner(partition(ACCOUNT));
        taker = world.servers.stream()
                .filter(server -> !server.equals(reader) && !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (from.equals(taker) && message instanceof ToController.Heartbeat heartbeat)
                    lastHeartbeat = heartbeat;
            }
        });
    }

    @Test
    void eventsAtAnHttpPortCountUntilTheyAreCommittedThroughAnyNode() {
        atPort = List.of(posted(1), posted(0));
        assertThat(staleShare()).isOne();
        answer(reader, move(0));
        assertThat(staleShare()).isOne();
        answer(reader, move(1));
        assertThat(staleShare()).isZero();
    }

    @Test
    void eventsAtAnHttpPortDoNotCountBehindAGap() {
        atPort = List.of(posted(1), posted(2));
        assertThat(staleShare()).isZero();
    }

    /** The node wakes as the tick comes, and reads the batch some time later, if there is one. */
    @ParameterizedTest
    @CsvSource({"10, true, false", "70, false, true", ", false, false"})
    void afterAStallWhatLayInASocketIsWaitedForOrCountsFromItsStart(Integer readMillis, boolean found, boolean stale) {
        taker.handicaps.stalledNanos = 725 * MILLI;
        untilSent(ToExecutor.Tick.class, () -> {});
        if (readMillis != null) world.timeline.after(readMillis * MILLI, () -> ask(taker, move(0)));
        world.timeline.runFor(490 * MILLI);

        assertThat(read().found()).isEqualTo(found);
        assertThat(read().stale()).isEqualTo(stale);
    }

    /** Its last batch is not routed in time. That is as old as it is, and not older by the tick's wait for the node. */
    @Test
    void aPauseThatBeginsAtATickDoesNotAgeWhatTheNodeLeavesBehind() {
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(490 * MILLI);
        taker.handicaps.workSlowdown = 10_000;
        ask(taker, move(0));
        world.timeline.runFor(5 * MILLI);
        taker.setPaused(true);
        world.timeline.runFor(200 * MILLI);
        taker.setPaused(false);
        world.timeline.runFor(700 * MILLI);

        assertThat(read().found()).isFalse();
        assertThat(read().stale()).isFalse();
        world.timeline.runFor(100 * MILLI);
        assertThat(read().stale()).isTrue();
    }

    @Test
    void inputThatIsBeingRoutedWhenAPauseBeginsStillGetsIntoItsEpoch() {
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(10 * MILLI);
        taker.handicaps.workSlowdown = 40;
        ask(taker, move(0));
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(MILLI);
        taker.handicaps.workSlowdown = 1;
        taker.setPaused(true);
        world.timeline.runFor(300 * MILLI);
        taker.setPaused(false);
        world.timeline.runFor(180 * MILLI);
        assertThat(read().found()).isTrue();
    }

    /** Most batches are routed ahead of the tick. The last must not be left behind just because those are ready. */
    @Test
    void aLateReadTaskIsWaitedForWhileThereIsSlack() {
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(10 * MILLI);
        for (int offset = 0; offset < 50; offset++) ask(taker, move(offset));
        world.timeline.runFor(440 * MILLI);
        taker.handicaps.workSlowdown = 300;
        List<Reply> late = ask(taker, move(50));
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(MILLI);
        taker.handicaps.workSlowdown = 1;
        world.timeline.runFor(60 * MILLI);
        assertThat(late).isEmpty();

        world.timeline.runFor(390 * MILLI);
        assertThat(late).singleElement().isInstanceOf(Reply.Committed.class);
    }

    @Test
    void eventsThatAProducerSaysItHoldsCountUntilTheyAreCommitted() {
        var producer = new MarkingProducer();
        assertThat(staleShare(producer::answer)).isZero();
        producer.give();
        assertThat(staleShare(producer::answer)).isOne();
        ask(taker, move(0));
        assertThat(staleShare(producer::answer)).isZero();
    }

    @Test
    void aSilentProducersEventsCountOnlyOnceItIsHeardAgain() {
        var producer = new MarkingProducer();
        assertThat(staleShare(producer::answer)).isZero();
        producer.give();
        for (int step = 0; step < 300; step++) {
            world.timeline.runFor(10 * MILLI);
            assertThat(read().stale()).as("after %d steps", step).isFalse();
        }
        assertThat(status().healthy()).isTrue();
        assertThat(status().problems()).singleElement().asString().contains("stream 's' is silent");
        assertThat(staleShare(producer::answer)).as("once it is back").isOne();
        assertThat(status().problems()).noneMatch(line -> line.contains("silent"));
    }

    @Test
    void aSilentProducerCountsWhileItsNodeHasBytesOfItUnread() {
        var producer = new MarkingProducer();
        assertThat(staleShare(producer::answer)).isZero();
        callersRead = false;
        assertThat(staleShare()).isOne();
        world.timeline.runFor(2 * SECOND);
        assertThat(staleShare()).as("once it is given up").isZero();
    }

    @Test
    void aSilentProducerCountsIfItWasBeingPushedBackOn() {
        var producer = new MarkingProducer();
        assertThat(staleShare(producer::answer)).isZero();
        int events = 3 << 20;
        ask(taker, new Request.Produce(0, 0, move(0).source(), "other", 1, 1 + events, events, new byte[events]));
        assertThat(answer(taker, move(0))).isInstanceOf(Reply.Refused.class);
        assertThat(staleShare()).isOne();
    }

    @Test
    void aSilentProducerCountsIfItsNodeHasStalled() {
        var producer = new MarkingProducer();
        assertThat(staleShare(producer::answer)).isZero();
        taker.handicaps.stalledNanos = 300 * MILLI;
        world.timeline.runFor(600 * MILLI);
        taker.handicaps.stalledNanos = 0;
        assertThat(staleShare()).isOne();
    }

    @Test
    void oneThatFallsSilentWhileItIsBehindCountsUntilItWouldFailItsEvents() {
        var producer = new MarkingProducer();
        producer.give();
        assertThat(staleShare(producer::answer)).isOne();
        world.timeline.runFor(115 * SECOND);
        assertThat(staleShare()).isOne();
        world.timeline.runFor(3 * SECOND);
        assertThat(staleShare()).isZero();
    }

    @Test
    void oneWhoseMachineHasVanishedIsGivenUpSoonAlthoughItWasBehind() {
        var producer = new MarkingProducer();
        producer.give();
        assertThat(staleShare(producer::answer)).isOne();
        callersReachable = false;
        world.timeline.runFor(5 * SECOND);
        assertThat(staleShare()).isZero();
    }

    /** A client takes no leave of a node that is not on its map, and keeps the connection. */
    @Test
    void oneThatWasBehindWhenItsNodeWasFencedDoesNotCountOnceThatIsBack() {
        var producer = new MarkingProducer();
        producer.give();
        assertThat(staleShare(producer::answer)).isOne();
        taker.setPaused(true);
        within(5, () -> state.nodes().fencedWithHistory(taker.name));
        taker.setPaused(false);
        within(30, () -> state.nodes().fenced().isEmpty());
        world.timeline.runFor(5 * SECOND);
        assertThat(staleShare()).isZero();
    }

    @Test
    void aPauseOfTheNodesIsNotAProducersSilence() {
        var producer = new MarkingProducer();
        assertThat(staleShare(producer::answer)).isZero();
        world.timeline.runFor(SECOND / 2);
        world.servers.forEach(server -> server.setPaused(true));
        world.timeline.runFor(10 * SECOND);
        world.servers.forEach(server -> server.setPaused(false));
        assertThat(staleShare()).isOne();
    }

    @Test
    void aProducerThatHasHungUpDoesNotCount() {
        ask(taker, new Request.ProgressReport(0, 0, 1, move(0).source(), "s", false, 0), true);
        assertThat(staleShare()).isZero();
    }

    @Test
    void oneThatHangsUpWhileItIsBehindCountsUntilItIsGivenUp() {
        var producer = new MarkingProducer();
        producer.give();
        assertThat(staleShare(producer::answer)).isOne();
        ask(taker, new Request.ProgressReport(0, 0, 1, move(0).source(), "s", false, producer.givenNanos), true);
        assertThat(staleShare()).isOne();
        world.timeline.runFor(2 * SECOND);
        assertThat(staleShare()).isZero();
    }

    @Test
    void aProducerThatLeavesCountsUntilAnotherNodeHasCommittedItsEvents() {
        var producer = new MarkingProducer();
        assertThat(staleShare(producer::answer)).isZero();
        answer(taker, new Request.Leave(0, 1, 1));
        assertThat(staleShare()).isOne();
        ask(reader, move(0));
        assertThat(staleShare()).isZero();
    }

    /** Answers the taker's questions about stream "s" when it is told to. */
    private final class MarkingProducer {
        private List<Reply> questions = send(0);
        private long givenNanos = Long.MAX_VALUE;

        /** It is given the stream's first event, and does not send it. */
        void give() {
            givenNanos = clock();
        }

        void answer() {
            if (!questions.isEmpty() && questions.getFirst() instanceof Reply.WantProgressReport question)
                questions = send(question.offset() > 0 ? clock() : Math.min(givenNanos, clock()));
        }

        private List<Reply> send(long nanos) {
            return ask(taker, new Request.ProgressReport(0, 0, 1, move(0).source(), "s", false, nanos));
        }

        private long clock() {
            return world.now() + taker.clockOffsetNanos;
        }
    }

    /** No worker routes the batch in time. The last one of its stream was not held up at the producer. */
    @ParameterizedTest
    @CsvSource({"0, 0, false", "300, 0, true", "0, 300, true"})
    void inputThatIsLeftBehindIsOlderByItsTimeOnTheWay(int queuedMillis, int stalledMillis, boolean stale) {
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(300 * MILLI);
        taker.handicaps.workSlowdown = 10_000;
        taker.handicaps.stalledNanos = stalledMillis * MILLI;
        ask(taker, queued(move(0), queuedMillis));
        ask(taker, move(1));
        world.timeline.runFor(700 * MILLI);

        assertThat(read().found()).isFalse();
        assertThat(read().stale()).isEqualTo(stale);
    }

    @Test
    void theLagOfARefusedBatchCounts() {
        Request.Produce first = move(0);
        int events = 3 << 20; // Each is a length of zero, and together they overfill the backlog.
        var behindGap = new Request.Produce(0, 0, first.source(), "other", 1, 1 + events, events, new byte[events]);
        Runnable refused = () -> {
            ask(taker, behindGap);
            assertThat(answer(taker, queued(first, OLD_MILLIS)))
                    .isInstanceOfSatisfying(
                            Reply.Refused.class, no -> assertThat(no.reason()).isEqualTo(Refusal.BUSY));
        };
        assertThat(staleShare(refused)).isOne();
    }

    @Test
    void theLagOfABatchThatCannotCommitDoesNotCount() {
        assertThat(staleShare(() -> ask(taker, queued(move(5), OLD_MILLIS)))).isZero();

        answer(taker, move(0));
        Request.Produce other = move(1);
        var differing = new Request.Produce(0, 0, other.source(), other.stream(), 0, 1, 1, other.events(), OLD_MILLIS);
        assertThat(answer(taker, differing)).isInstanceOf(Reply.Conflict.class);
        assertThat(staleShare(() -> ask(taker, differing))).isZero();
    }

    /** A node that has just been added is such a member, and its code is cold. The epoch waits out only the shorter pause. */
    @ParameterizedTest
    @ValueSource(ints = {200, 300})
    void aMemberThatOwnsNothingAndReportsLateMakesNoReadStale(int pauseMillis) {
        assertThat(answer(leader(), new AdminRequest.HandOver(0, taker.name))).isInstanceOf(Reply.Done.class);
        world.timeline.runFor(10 * SECOND);
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(100 * MILLI);
        ask(leader(), move(0));
        untilSent(ToExecutor.Tick.class, () -> taker.setPaused(true));
        world.timeline.after(pauseMillis * MILLI, () -> taker.setPaused(false));

        for (int step = 0; step < 100; step++) {
            world.timeline.runFor(10 * MILLI);
            assertThat(read().stale()).as("after %d steps", step).isFalse();
        }
    }

    /** The node owns nothing, so no recovery delays the next epoch. */
    @Test
    void inputThatAFencedNodeHandsBackLeavesReadsStaleUntilItCanHaveBeenSentAgain() {
        assertThat(answer(leader(), new AdminRequest.HandOver(0, taker.name))).isInstanceOf(Reply.Done.class);
        world.timeline.runFor(10 * SECOND);
        answer(leader(), new AdminRequest.Drain(0, taker.name, false));
        untilSent(ToExecutor.Tick.class, () -> {});
        assertThat(owned(taker)).isZero();
        world.timeline.runFor(10 * MILLI);
        List<Reply> replies = ask(taker, move(0));
        world.timeline.runFor(350 * MILLI);
        reportFullDisk();
        world.timeline.runFor(630 * MILLI);

        assertThat(state.nodes().fenced()).containsExactly(taker.name);
        assertThat(state.member(taker.name)).isNotNull();
        assertThat(replies).singleElement().isInstanceOf(Reply.Unknown.class);
        assertThat(read().found()).isFalse();
        assertThat(read().stale()).isTrue();
        assertThat(staleShare()).isZero();
    }

    private void reportFullDisk() {
        var usual = Objects.requireNonNull(lastHeartbeat);
        var full = new ToController.Heartbeat(
                usual.sentNanos(),
                new ToController.Vitals(
                        0,
                        0,
                        ToController.Cores.NONE,
                        ToController.Waited.NONE,
                        0,
                        true,
                        false,
                        List.of(),
                        RowBudget.NONE,
                        0,
                        ToController.Strain.NONE),
                usual.warm(),
                List.of(),
                List.of(),
                usual.load(),
                usual.job(),
                List.of());
        Objects.requireNonNull(leader().incarnation())
                .node()
                .receive(state.member(taker.name).peer(), new Envelope(state.routingVersion(), full));
    }

    @Test
    void aLostNodesSenderEndsTheWaitByTurningUpAtAnother() {
        answer(taker, move(0));
        taker.kill();
        within(5, () -> state.member(taker.name) == null && state.layout().settled());
        world.timeline.runFor(500 * MILLI);
        answer(reader, move(1));
        world.timeline.runFor(200 * MILLI);
        assertThat(read().stale()).isFalse();
    }

    @Test
    void aSenderWithoutProgressReportsGetsTwoIntervalsFromTheEndOfARecoveryToFindANewNode() {
        answer(taker, move(0));
        world.timeline.runFor(200 * MILLI);
        taker.kill();
        within(5, () -> state.member(taker.name) == null && state.layout().settled());

        world.timeline.runFor(980 * MILLI);
        assertThat(read().stale()).isTrue();
        assertThat(staleShare()).isZero();
    }

    @Test
    void soDoesOneThatWasSendingThroughAnotherNodeToo() {
        answer(taker, move(0));
        answer(reader, move(1));
        taker.kill();
        within(5, () -> state.member(taker.name) == null && state.layout().settled());

        world.timeline.runFor(980 * MILLI);
        assertThat(read().stale()).isTrue();
        assertThat(staleShare()).isZero();
    }

    private double staleShare() {
        return staleShare(() -> {});
    }

    /** Of the reads in the second that begins 1.5 s from now. The step is taken every 50 ms throughout. */
    private double staleShare(Runnable step) {
        int stale = 0;
        for (int turn = -30; turn < 20; turn++) {
            step.run();
            world.timeline.runFor(50 * MILLI);
            if (turn >= 0 && read().stale()) stale++;
        }
        return stale / 20.0;
    }

    private Reply.Row read() {
        return (Reply.Row) answer(reader, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0));
    }

    private Sources.Posted posted(long offset) {
        Request.Produce batch = move(offset);
        return new Sources.Posted(batch.source(), batch.stream(), batch.from(), batch.to(), OLD_MILLIS * MILLI);
    }

    private static Request.Produce queued(Request.Produce batch, int millis) {
        return new Request.Produce(
                0, 0, batch.source(), batch.stream(), batch.from(), batch.to(), batch.count(), batch.events(), millis);
    }
}
