package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.Node;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The next epoch's input is gathered while the open epoch ends. The control log is held up here, so that epochs end slowly. */
class EarlyTickTest {
    abstract static class Slow extends Script {
        final Set<Long> earlyTicks = new HashSet<>();
        final Map<Long, Long> ticksByEpoch = new HashMap<>();
        final List<ToController.Range> offered = new ArrayList<>();
        private long commitNanos;

        Slow(Extra extra, int nodes) {
            super(Mode.FAULTS, extra, setup(nodes, 2 * nodes, 2, false));
            world.watch(new Watcher() {
                @Override
                public void sent(Server from, Server to, Message message) {
                    if (message instanceof ToExecutor.Tick tick && tick.isEarly()) earlyTicks.add(tick.tick());
                    if (message instanceof ToController.Report report)
                        offered.addAll(report.input().ranges());
                    if (message instanceof ToExecutor.Opening opening
                            && ticksByEpoch.put(opening.epoch().epoch(), opening.tick()) == null
                            && commitNanos > 0) world.control.stall(commitNanos);
                }
            });
        }

        /** Quick reports would make an early tick needless. */
        void delayReports() {
            for (Server member : world.servers)
                if (!member.equals(leader())) world.network.delay(member, leader(), TrafficClass.PROMPT, 12 * MILLI);
        }

        void workSlowly(int seconds) {
            work();
            delayReports();
            for (int second = 0; second < seconds; second++) {
                commitNanos = world.dice.between(150, 650) * MILLI;
                world.timeline.runFor(SECOND);
            }
        }

        void settle() {
            commitNanos = 0;
            trial.settle(Set.of());
            trial.judge();
        }
    }

    @Nested
    class OneEpoch extends Slow {
        private long offset;
        private Server taker;

        OneEpoch() {
            super(Extra.NONE, 5);
            taker = world.servers.getFirst();
        }

        @BeforeEach
        void begin() {
            serve();
            delayReports();
            taker = follower();
            world.timeline.every(50 * MILLI, () -> ask(taker, move(offset++)));
            world.timeline.runFor(3 * SECOND);
            world.dice.endLongDelays();
            world.timeline.runFor(2 * SECOND);
            earlyTicks.clear();
            offered.clear();
        }

        /** Returns its number. */
        private long openAnEpochThatCommitsAfter(int millis) {
            untilSent(ToExecutor.Opening.class, () -> world.control.stall(millis * MILLI));
            return state.nextEpoch();
        }

        @Test
        void quickEpochsNeedNoEarlyTick() {
            world.timeline.runFor(3 * SECOND);
            assertThat(earlyTicks).isEmpty();
        }

        @Test
        void theNextEpochOpensWithTheCommitAndNoRangeIsOfferedTwice() {
            long epoch = openAnEpochThatCommitsAfter(400);
            within(1, () -> state.committed() > epoch);

            assertThat(earlyTicks).contains(ticksByEpoch.get(epoch + 1));
            assertThat(offered).extracting(ToController.Range::attempt).doesNotHaveDuplicates();
        }

        @Test
        void aTickThatHasWaitedLongIsSentAnew() {
            long epoch = openAnEpochThatCommitsAfter(650);
            within(2, () -> state.committed() > epoch);

            assertThat(earlyTicks).hasSize(1).doesNotContain(ticksByEpoch.get(epoch + 1));
        }

        /** The loser's first batch is as long as the winner's, so its second would continue the stream. */
        @Test
        void aBatchIsNotAppliedBehindOneThatLostToTheOpenEpoch() {
            untilSent(ToExecutor.Opening.class, () -> {});
            world.timeline.runFor(50 * MILLI);
            List<Reply> winner = ask(taker, batch(0, "a"));
            long epoch = openAnEpochThatCommitsAfter(400);
            List<Reply> loser = new ArrayList<>();
            var connection = new RecordingCaller(loser);
            Node node = Objects.requireNonNull(leader().incarnation()).node();
            node.handle(batch(0, "X"), connection);
            node.handle(batch(1, "Y"), connection);
            within(2, () -> state.committed() > epoch + 2);

            assertThat(earlyTicks).isNotEmpty();
            assertThat(winner).singleElement().isInstanceOf(Reply.Committed.class);
            assertThat(loser).hasSize(2).noneMatch(Reply.Committed.class::isInstance);
            assertThat(state.stream(new StreamId(move(0).source(), "raced")).next())
                    .isEqualTo(batch(0, "a").to());
        }

        /** Each is larger than a range. */
        private Request.Produce batch(int number, String text) {
            int count = 30;
            var events = new ByteArrayOutputStream();
            for (int i = 0; i < count; i++)
                events.writeBytes(Ledger.event(text.repeat(50), ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2));
            long from = (long) number * count;
            return new Request.Produce(
                    0, 0, move(0).source(), "raced", from, from + count, count, events.toByteArray());
        }

        @Test
        void anAbortVoidsTheEarlyTickAndLosesNoInput() {
            Server victim = world.servers.stream()
                    .filter(server -> !server.equals(leader()) && !server.equals(taker))
                    .findFirst()
                    .orElseThrow();
            untilSent(ToExecutor.Opening.class, () -> victim.handicaps.diskDelayNanos = SECOND);
            long epoch = state.nextEpoch();
            within(1, () -> !earlyTicks.isEmpty());
            Set<Long> voided = Set.copyOf(earlyTicks);
            world.timeline.runFor(20 * MILLI);
            assertThat(state.committed()).isLessThan(epoch);
            long sent = offset;
            victim.kill();

            within(1, () -> state.stream(new StreamId(move(0).source(), "s")).next() >= sent);

            assertThat(ticksByEpoch.values()).doesNotContainAnyElementsOf(voided);
            byte[] row = ((Reply.Row) read(ACCOUNT, state.committed())).row();
            assertThat(Ledger.row(row, 0, row.length)[Ledger.COUNT])
                    .isEqualTo(state.stream(new StreamId(move(0).source(), "s")).next());
        }

        /** The early tick is 250 ms after the epoch's own, and the commit comes later still. */
        @Test
        void anEpochIsAsOldAsItsOwnTick() {
            long epoch = openAnEpochThatCommitsAfter(400);
            long tickNanos = world.now() - 12 * MILLI;
            within(1, () -> state.committed() == epoch);
            world.control.stall(SECOND);
            assertTurnsStaleAt(tickNanos + 975 * MILLI);
        }

        @Test
        void theNextIsAsOldAsTheEarlyTickThoughItOpensLater() {
            long epoch = openAnEpochThatCommitsAfter(400);
            within(1, () -> !earlyTicks.isEmpty());
            long tickNanos = world.now();
            within(1, () -> state.committed() == epoch + 1);
            world.control.stall(SECOND);
            assertTurnsStaleAt(tickNanos + 975 * MILLI);
        }

        private void assertTurnsStaleAt(long nanos) {
            world.timeline.runFor(nanos - 50 * MILLI - world.now());
            assertThat(isStale()).isFalse();
            world.timeline.runFor(nanos + MILLI - world.now());
            assertThat(isStale()).isTrue();
        }

        private boolean isStale() {
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
            return ((Reply.Row) answer(owner(partition(ACCOUNT)), read)).stale();
        }

        /** Members offer only what follows the open epoch. So if that had left a range out, the range would never be offered again. */
        @Test
        void noTickIsEarlyWhileTheOpenEpochHasLeftInputOut() {
            untilSent(ToExecutor.Opening.class, () -> {});
            world.timeline.runFor(50 * MILLI);
            ask(taker, batch(0, "a"));
            ask(leader(), batch(0, "a"));
            long epoch = openAnEpochThatCommitsAfter(400);
            within(1, () -> state.committed() == epoch);

            assertThat(earlyTicks).isEmpty();
        }
    }

    @Nested
    class WithRelays extends Slow {
        WithRelays() {
            super(Extra.OUTPUTS, 9);
        }

        @Test
        void everyPromiseHoldsWhileProducersResendThroughOtherNodes() {
            trial.clients.setLossRate(0.1);
            workSlowly(40);
            trial.clients.setLossRate(0);
            settle();
            assertThat(ticksByEpoch.values()).filteredOn(earlyTicks::contains).hasSizeGreaterThan(20);
        }
    }

    @Nested
    class InEventTime extends Slow {
        InEventTime() {
            super(Extra.TIMERS, 5);
        }

        /** A tick carries the watermarks by which batches are refused, and the open epoch is still moving them. */
        @Test
        void noTickIsEarly() {
            workSlowly(10);
            settle();
            assertThat(earlyTicks).isEmpty();
        }
    }
}
