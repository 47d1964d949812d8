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
import java.io.ByteArrayOutputStream;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stream "slow" holds the watermark, while "fast" sends one account's events of a later time as fast as they commit. */
class StreamAheadTest extends Script {
    private static final long SLOW = 1000, FAST = 100_000, END = 200_000;
    private static final int BATCHES = 20;

    /** Each of its waiting records takes over 200 bytes. */
    private static final Ledger.Key BUSY = new Ledger.Key(Ledger.ACCOUNTS, "b".repeat(200));

    /** The batches together are more than may wait for a key. */
    private static final int LARGE = 300;

    private static final int SMALL = 20;

    private boolean slowHasBacklog = true;
    private Server taker;
    private int source;
    private int batchEvents;
    private int committedBatches;
    private long lastCommitNanos;
    private List<Reply> replies = List.of(new Reply.Done(0));

    StreamAheadTest() {
        super(Mode.FAULTS, Extra.TIMERS, setup(5, 5, 2, false));
    }

    @BeforeEach
    void begin() {
        for (Server server : world.servers) {
            server.sources = new Sources() {
                @Override
                public List<Behind> behind() {
                    return slowHasBacklog ? List.of(new Behind(source, "slow")) : List.of();
                }
            };
        }
        serve();
        taker = follower();
        source = move(0).source();
        sendSlow(0, SLOW);
    }

    @Test
    void aBusyKeyLosesNoRecordToTheSpeedOfItsStream() {
        batchEvents = LARGE;
        sendFast(20, () -> {});
        assertThat(committedBatches).isLessThan(BATCHES);
        assertThat(status().problems())
                .contains(
                        "note: event time waits for the backlog of [slow]",
                        "note: too many records wait for event time, so it must catch up before more is taken of [fast]");
        sendFast(2, () -> {});
        assertThat(diary().stale()).isTrue();
        assertThat(answer(taker, new Request.Produce(0, 0, source, "fast", 0, 0, 0, new byte[0])))
                .as("the answer to a question for its position")
                .isInstanceOf(Reply.Committed.class);

        sendSlow(1, END);
        sendFast(20, () -> {});
        assertAllFolded();
    }

    @Test
    void itIsPushedBackOnAgainAfterAFailoverAndGoesOnWhenTheSlowStreamFallsSilent() {
        batchEvents = LARGE;
        sendFast(10, () -> {});
        leader().kill();
        sendFast(30, () -> {});
        assertThat(committedBatches).isLessThan(BATCHES);

        slowHasBacklog = false;
        sendFast(30, () -> {});
        assertAllFolded();
    }

    @Test
    void waitingRecordsLeaveMemoryForTheSlowStream() {
        batchEvents = SMALL;
        double pressurePerBatch = 0.1;
        world.servers.forEach(server -> server.handicaps.pressurePerByte = pressurePerBatch / (SMALL * 200));
        sendFast(
                20,
                () -> world.servers.forEach(
                        server -> server.handicaps.memoryPressure = committedBatches * pressurePerBatch));

        sendSlow(1, END);
        world.servers.forEach(server -> server.handicaps.memoryPressure = 0);
        sendFast(20, () -> {});
        assertAllFolded();
    }

    /** Only that stream would move the clock, and so free the memory. */
    @Test
    void theSlowStreamGetsInThoughWaitingRecordsHaveFilledMemory() {
        batchEvents = SMALL;
        sendFast(5, () -> {});
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        world.timeline.runFor(SECOND);
        List<Reply> answers =
                ask(taker, new Request.Produce(0, 0, source, "slow", 1, 2, 1, event("slow1", ACCOUNT, END)));
        world.timeline.runFor(10 * SECOND);
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
    }

    /** A Kafka source keeps its marks in such streams. Refused, they would pass for the slowest. */
    @Test
    void atTheLimitABatchWithoutEventsGetsIn() {
        batchEvents = SMALL;
        sendFast(5, () -> {});
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        world.timeline.runFor(SECOND);
        List<Reply> answers = ask(taker, new Request.Produce(0, 0, source, "mark", 0, 7, 0, new byte[0]));
        world.timeline.runFor(2 * SECOND);
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
    }

    @Test
    void atTheLimitNoOtherStreamGetsInAndTheSlowOneOnlyWhileSpareMemoryLasts() {
        batchEvents = SMALL;
        sendFast(2, () -> {});
        int before = committedBatches;
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        sendFast(15, () -> {});
        assertThat(committedBatches).isBetween(before, before + 1).isLessThan(BATCHES);
        sendSlow(1, SLOW + 1);

        world.servers.forEach(server -> server.handicaps.memoryPressure = 1.06);
        world.timeline.runFor(2 * SECOND);
        List<Reply> answers =
                produce(taker, new Request.Produce(0, 0, source, "slow", 2, 3, 1, event("slow2", ACCOUNT, END)));
        sendFast(5, () -> {});
        assertThat(answers).isEmpty();

        world.servers.forEach(server -> server.handicaps.memoryPressure = 0);
        sendFast(20, () -> {});
        assertAllFolded();
    }

    @Test
    void noStreamWaitsWhileThereIsRoom() {
        batchEvents = SMALL;
        sendFast(20, () -> {});
        assertThat(committedBatches).isEqualTo(BATCHES);
    }

    /** Such batches count against no backlog, so nothing would bound the memory that they take. */
    @Test
    void aNodeKeepsNoBatchWhileItsRefusalWaits() {
        batchEvents = LARGE;
        sendFast(10, () -> {});
        var next = new ArrayDeque<>(List.of(nextBatch()));
        var events = new WeakReference<>(next.element().events());
        List<Reply> answers = ask(taker, next.remove());
        world.timeline.runFor(50 * MILLI);
        System.gc();
        assertThat(answers).isEmpty();
        assertThat(events.refersTo(null)).as("the events are freed").isTrue();
        world.timeline.runFor(SECOND);
        assertThat(answers).singleElement().isInstanceOf(Reply.Refused.class);
    }

    private void sendSlow(long offset, long time) {
        byte[] event = event("slow" + offset, ACCOUNT, time);
        assertThat(answer(taker, new Request.Produce(0, 0, source, "slow", offset, offset + 1, 1, event)))
                .isInstanceOf(Reply.Committed.class);
    }

    /** One batch at a time, each until it has committed. */
    private void sendFast(int seconds, Runnable often) {
        for (long end = world.now() + seconds * SECOND; world.now() < end; world.timeline.runFor(10 * MILLI)) {
            often.run();
            if (replies.isEmpty() || committedBatches == BATCHES) continue;
            if (replies.getFirst() instanceof Reply.Committed) committedBatches++;
            if (!(replies.getFirst() instanceof Reply.Refused)) lastCommitNanos = world.now();
            if (committedBatches < BATCHES) replies = ask(taker, nextBatch());
        }
    }

    private Request.Produce nextBatch() {
        long from = (long) committedBatches * batchEvents;
        var events = new ByteArrayOutputStream();
        for (long offset = from; offset < from + batchEvents; offset++)
            events.writeBytes(event("fast" + offset, BUSY, FAST + offset));
        int queuedMillis = (int) ((world.now() - lastCommitNanos) / MILLI);
        return new Request.Produce(
                0, 0, source, "fast", from, from + batchEvents, batchEvents, events.toByteArray(), queuedMillis);
    }

    private static byte[] event(String id, Ledger.Key account, long time) {
        return Ledger.event(id, account, new Ledger.Key(Ledger.TARGETS, "t"), 2, time);
    }

    private void assertAllFolded() {
        assertThat(committedBatches).isEqualTo(BATCHES);
        byte[] last = event("last", ACCOUNT, END);
        long offset = (long) BATCHES * batchEvents;
        answer(taker, new Request.Produce(0, 0, source, "fast", offset, offset + 1, 1, last));
        world.timeline.runFor(2 * SECOND);
        byte[] row = diary().row();
        var fields = new PackedReader(row, 0, row.length);
        fields.varint();
        assertThat(Packed.unzigzag(fields.varint())).as("entries").isEqualTo(offset);
    }

    private Reply.Row diary() {
        var key = new Ledger.Key(Alarms.DIARIES, BUSY.name());
        return (Reply.Row)
                answer(owner(partition(key)), new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 1000));
    }
}
