package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.input.Sources;
import io.tidetable.simulator.job.Alarms;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each way in which a node knows of a stream's backlog holds the watermark, for longer than the job waits for a silent stream. */
class EventTimeBacklogTest extends Script {
    private static final long SLOW = 1000, FAST = 9000, LATENESS = 200;

    private List<Sources.Behind> outside = List.of();
    private List<Reply> questions = List.of();
    private Server taker;
    private int source;

    EventTimeBacklogTest() {
        super(Mode.FAULTS, Extra.TIMERS, setup(5, 5, 2, false));
    }

    @BeforeEach
    void begin() {
        for (Server server : world.servers) {
            server.sources = new Sources() {
                @Override
                public List<Behind> behind() {
                    return server.equals(taker) ? outside : List.of();
                }
            };
        }
        serve();
        taker = follower();
        source = move(0).source();
    }

    @Test
    void aStreamOfWhichNothingIsKnownIsLeftBehind() {
        sendBoth();
        assertThat(eventTimeAfter(15, () -> {})).isEqualTo(FAST - LATENESS);
    }

    @Test
    void aBacklogThatWaitsOutsideHoldsItThroughAFailover() {
        outside = List.of(new Sources.Behind(source, "slow"));
        sendBoth();
        leader().kill();
        assertThat(eventTimeAfter(15, () -> {})).isEqualTo(SLOW - LATENESS);
        assertThat(status().problems()).contains("note: event time waits for the backlog of [slow]");

        outside = List.of();
        assertThat(eventTimeAfter(5, () -> {})).isEqualTo(FAST - LATENESS);
    }

    @Test
    void aProducerHoldsItWhileItTellsOfOldEvents() {
        long given = clock() - 60 * SECOND;
        mark(false, given);
        eventTimeAfter(1, () -> answerWith(false, given));
        sendBoth();
        assertThat(eventTimeAfter(15, () -> answerWith(false, given))).isEqualTo(SLOW - LATENESS);
        assertThat(eventTimeAfter(5, () -> answerWith(false, clock()))).isEqualTo(FAST - LATENESS);
    }

    @Test
    void aBackfillHoldsItUntilItIsClosed() {
        mark(true, clock());
        sendBoth();
        assertThat(eventTimeAfter(15, () -> answerWith(true, clock()))).isEqualTo(SLOW - LATENESS);

        answer(taker, new Request.Leave(0, 1, 0));
        assertThat(eventTimeAfter(5, () -> {})).isEqualTo(FAST - LATENESS);
    }

    @Test
    void aProducerThatHasStoppedHoldsItWhileItsMachineIsThere() {
        mark(false, clock());
        world.timeline.runFor(2 * SECOND);
        sendBoth();
        assertThat(eventTimeAfter(15, () -> {})).isEqualTo(SLOW - LATENESS);

        callersReachable = false;
        assertThat(eventTimeAfter(5, () -> {})).isEqualTo(FAST - LATENESS);
    }

    @Test
    void inputThatIsPushedBackOnHoldsIt() {
        sendBoth();
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        // Or the slowest stream would be let in.
        world.servers.forEach(server -> server.handicaps.heapExhausted = true);
        world.timeline.runFor(100 * MILLI);
        List<Reply> replies = produce(taker, event("slow", 1, SLOW + 1));
        assertThat(eventTimeAfter(15, () -> {})).isLessThanOrEqualTo(SLOW - LATENESS);
        assertThat(replies).isEmpty();
    }

    private void sendBoth() {
        List<Reply> slow = ask(taker, event("slow", 0, SLOW));
        List<Reply> fast = ask(taker, event("fast", 0, FAST));
        within(5, () -> !slow.isEmpty() && !fast.isEmpty());
    }

    private Request.Produce event(String stream, long offset, long time) {
        byte[] event = Ledger.event(stream + offset, ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2, time);
        return new Request.Produce(0, 0, source, stream, offset, offset + 1, 1, event);
    }

    private void mark(boolean bulk, long nanos) {
        questions = ask(taker, new Request.ProgressReport(0, 0, 1, source, "slow", bulk, nanos));
    }

    private void answerWith(boolean bulk, long nanos) {
        if (!questions.isEmpty()) mark(bulk, nanos);
    }

    private long clock() {
        return world.now() + taker.clockOffsetNanos;
    }

    private long eventTimeAfter(int seconds, Runnable often) {
        for (int step = 0; step < seconds * 100; step++) {
            world.timeline.runFor(10 * MILLI);
            often.run();
        }
        var key = new Ledger.Key(Alarms.CLOCK, "now");
        var row = (Reply.Row)
                answer(owner(partition(key)), new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 1000));
        return Packed.unzigzag(new PackedReader(row.row(), 0, row.row().length).varint());
    }
}
