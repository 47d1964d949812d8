package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.job.Alarms;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.batch.TimeRules;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What senders are told when the watermark objects to a batch. The job waits 1.5 s for a silent stream. */
class LateBatchesTest extends Script {
    private static final long LATENESS = 200, DAY = Duration.ofDays(1).toMillis();
    private static final TimeRules STRICT = new TimeRules(TimeRules.Late.REFUSED, true);

    private int source;
    private long deadLetters;

    LateBatchesTest() {
        super(Mode.FAULTS, Extra.TIMERS, setup(5, 5, 2, false));
    }

    @BeforeEach
    void begin() {
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToController.Prepared prepared) deadLetters += prepared.deadLetters();
            }
        });
        serve();
        source = move(0).source();
    }

    @Test
    void aLateBatchIsRefusedWholeWithThoseBehindItUntilItsSenderAcceptsDeadLetters() {
        leaveBehind("slow");
        List<Reply> late = ask(follower(), batch("slow", 1, STRICT, 2000, 9500));
        List<Reply> next = ask(follower(), batch("slow", 3, STRICT, 9600));
        within(5, () -> !late.isEmpty() && !next.isEmpty());
        assertRefused(late.getFirst(), Refusal.LATE);
        assertThat(next.getFirst()).isNotInstanceOf(Reply.Committed.class);
        assertThat(offset("slow")).isEqualTo(1);
        assertThat(deadLetters).isZero();

        assertThat(send("slow", new TimeRules(TimeRules.Late.ACCEPTED, true), 2000, 9500))
                .isInstanceOf(Reply.Committed.class);
        assertThat(deadLetters).isEqualTo(1);
        assertThat(status().healthy()).isTrue();
        assertThat(answer(follower(), batch("slow", 0, STRICT, 1000)))
                .as("a resend")
                .isInstanceOf(Reply.Committed.class);
    }

    @Test
    void aNewControllerRefusesItToo() {
        leaveBehind("slow");
        Server taker = follower();
        leader().kill();
        assertRefused(answer(taker, batch("slow", 1, STRICT, 2000)), Refusal.LATE);
    }

    @Test
    void anEventThatBreaksItsOwnStreamsOrderIsADeadLetter() {
        leaveBehind("slow");
        assertThat(send("fast", STRICT, 9100, 2000, 9200)).isInstanceOf(Reply.Committed.class);
        assertThat(deadLetters).isEqualTo(1);
    }

    @Test
    void anEventThatOnlyANewLatenessAllowsIsRefusedRightAfterTheDeploy() {
        leaveBehind("slow");
        var longer = new JobSpec(new byte[0], List.of(new JobSpec.Parameter("lateness", "5000")));
        long epoch = state.committed();
        within(5, () -> state.committed() > epoch);

        List<Reply> late = ask(follower(), batch("fast", 1, STRICT, 6000));
        assertThat(answer(leader(), new AdminRequest.Deploy(0, longer))).isInstanceOf(Reply.Done.class);
        assertThat(late).isEmpty();
        within(5, () -> !late.isEmpty());

        assertRefused(late.getFirst(), Refusal.LATE);
        assertThat(deadLetters).isZero();
        assertThat(send("fast", STRICT, 8900)).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void aLateBatchThatCannotBeRefusedMakesTheStatusUnhealthyForAnyController() {
        leaveBehind("slow");
        assertThat(send("slow", TimeRules.UNREFUSABLE, 2000)).isInstanceOf(Reply.Committed.class);
        assertThat(deadLetters).isEqualTo(1);
        assertThat(status().healthy()).isFalse();

        restartAll();
        world.timeline.runFor(5 * SECOND);
        assertThat(status().problems().toString()).contains("event time had gone on without [slow]");
    }

    @Test
    void aBatchThatEndsInALeapIsRefusedUnlessItsSenderSaysThatTheLeapIsReal() {
        assertRefused(send("s", STRICT, 1000, 2000, 5 * DAY), Refusal.LEAP);
        assertThat(send("s", STRICT, 1000, 2000)).isInstanceOf(Reply.Committed.class);
        assertRefused(send("s", STRICT, 5 * DAY), Refusal.LEAP);
        assertThat(send("s", STRICT, 3000, 5 * DAY, 4000)).isInstanceOf(Reply.Committed.class);
        assertThat(eventTimeAfter(5)).isEqualTo(4000 - LATENESS);

        assertThat(send("s", new TimeRules(TimeRules.Late.REFUSED, false), 5 * DAY))
                .isInstanceOf(Reply.Committed.class);
        assertThat(eventTimeAfter(5)).isEqualTo(5 * DAY - LATENESS);
        assertThat(deadLetters).isZero();
    }

    @Test
    void aStreamThatWasSilentForDaysHasNotLeapt() {
        assertThat(send("s", STRICT, 1000)).isInstanceOf(Reply.Committed.class);
        world.servers.forEach(server -> server.handicaps.wallStepMillis = 3 * DAY);
        assertThat(send("s", STRICT, 3 * DAY)).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void afterARestartOfAllMachinesTheClockWaitsForAnEvent() {
        sendBoth("slow");
        restartAll();
        assertThat(eventTimeAfter(20)).isLessThanOrEqualTo(1000 - LATENESS);
        assertThat(send("slow", STRICT, 2000)).isInstanceOf(Reply.Committed.class);
    }

    /** Pauses are about as long as the clock waits, so batches arrive just before, just after and while it passes their streams. */
    @Test
    void noAcknowledgedEventOfAnOrderedStreamIsLate() {
        Random random = new Random(1);
        List<List<Reply>> answers = new ArrayList<>();
        for (int step = 0; step < 600; step++) {
            world.timeline.runFor(random.nextInt(300) * MILLI);
            if (step % 150 == 149) leader().kill();
            if (step % 150 == 30)
                world.servers.stream()
                        .filter(server -> server.incarnation() == null)
                        .forEach(Server::start);
            Server taker = world.servers.get(random.nextInt(5));
            String stream = "s" + random.nextInt(8);
            long time = state.committedMillis() - (stream.equals("s0") ? 2500 : 0);
            if (taker.incarnation() != null) answers.add(ask(taker, batch(stream, offset(stream), STRICT, time)));
        }
        List<Reply> replies = answers.stream().flatMap(List::stream).toList();
        assertThat(replies)
                .anyMatch(reply -> reply instanceof Reply.Refused refused && refused.reason() == Refusal.LATE);
        assertThat(offset("s0")).isPositive();
        assertThat(deadLetters).isZero();
    }

    private void leaveBehind(String slow) {
        sendBoth(slow);
        assertThat(eventTimeAfter(4)).isEqualTo(9000 - LATENESS);
    }

    private void sendBoth(String slow) {
        List<Reply> fast = ask(follower(), batch("fast", 0, STRICT, 9000));
        assertThat(send(slow, STRICT, 1000)).isInstanceOf(Reply.Committed.class);
        within(5, () -> !fast.isEmpty());
    }

    private static void assertRefused(Reply reply, Refusal reason) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(reason));
    }

    private long offset(String stream) {
        return state.stream(new StreamId(source, stream)).next();
    }

    private Reply send(String stream, TimeRules rules, long... times) {
        return answer(follower(), batch(stream, offset(stream), rules, times));
    }

    private Request.Produce batch(String stream, long from, TimeRules rules, long... times) {
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < times.length; i++)
            events.writeBytes(
                    Ledger.event(stream + "-" + (from + i), ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2, times[i]));
        return new Request.Produce(
                0,
                0,
                source,
                stream,
                from,
                from + times.length,
                times.length,
                events.toByteArray(),
                0,
                StreamState.NONE,
                BatchOptions.PLAIN.withTimeRules(rules));
    }

    private long eventTimeAfter(int seconds) {
        world.timeline.runFor(seconds * SECOND);
        var row = (Reply.Row) read(new Ledger.Key(Alarms.CLOCK, "now"), state.committed());
        return Packed.unzigzag(new PackedReader(row.row(), 0, row.row().length).varint());
    }
}
