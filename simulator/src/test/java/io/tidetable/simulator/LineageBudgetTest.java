package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Live input that the nodes fold with ease, but that checkpoints at the bulk rate cannot follow. */
class LineageBudgetTest extends BulkInputScript {
    private static final int NODES = 5;
    private static final int MIB = 1 << 20;

    /** Twice the most input of an epoch, since lineage-size is lower still. */
    private static final int BUDGET_BYTES = 2 * MIB;

    private static final int EVENTS = 1000;
    private static final long DISK_BYTES = 20 * MIB;

    private final List<Reply> refusals = new ArrayList<>();
    private long offset;
    private boolean sending = true;
    private long leastFreeBytes = Long.MAX_VALUE;
    private long updates;

    LineageBudgetTest() {
        super(withLittleLineage(NODES, 64 << 10, 1 << 10));
    }

    @Test
    void checkpointsLeaveTheBulkRateBehindBeforeInputHasToWait() {
        serve();
        send();
        while (offset < 120 * EVENTS) {
            long before = offset;
            within(5, () -> offset > before);
            assertThat(liveLineageBytes()).isLessThan(NODES * BUDGET_BYTES);
        }
    }

    @Test
    void eventsWaitWhileNoCheckpointEndsAndUpdatesAndReadsGoOn() {
        serve();
        delayCheckpoints(130 * SECOND);
        send();
        world.timeline.runFor(100 * SECOND);
        long stoppedAt = offset;
        world.timeline.runFor(10 * SECOND);
        assertThat(offset).isEqualTo(stoppedAt);
        assertThat(liveLineageBytes()).isLessThan(NODES * BUDGET_BYTES * 11 / 10);
        assertThat(status().healthy()).isFalse();
        assertThat(status().problems()).anyMatch(line -> line.contains("checkpoints cannot keep up"));
        assertThat(update(false)).isNotInstanceOf(Reply.Refused.class);
        assertThat(readAccount().stale()).isTrue();

        delayCheckpoints(0);
        within(200, () -> offset > stoppedAt);
    }

    @Test
    void noDiskFillsThoughItIsSmallerThanTheBudget() {
        world.servers.forEach(server -> server.drive().limit(DISK_BYTES, 12 * MIB));
        serve();
        watchDisks();
        send();
        within(300, () -> offset >= 150 * EVENTS);
        assertThat(leastFreeBytes).isGreaterThan(MIB);
        assertThat(world.servers).allMatch(server -> server.damage.failures() == 0);
        assertThat(state.nodes().fenced()).isEmpty();
    }

    @Test
    void disksThatOthersHaveFilledStopEventsAndThenUpdatesButNeverDeletesOrReads() {
        serve();
        send();
        world.timeline.runFor(2 * SECOND);
        leaveFree(world.servers, 3 * MIB);
        assertThat(refusals.getLast().toString()).contains("disk is nearly full");
        assertThat(status().problems()).anyMatch(line -> line.contains("disk is nearly full"));
        assertThat(update(false)).isNotInstanceOf(Reply.Refused.class);

        leaveFree(world.servers, MIB);
        assertThat(update(false).toString()).contains("disk is nearly full");
        assertThat(update(true)).isNotInstanceOf(Reply.Refused.class);
        assertThat(readAccount()).isNotNull();
        assertThat(state.nodes().fenced()).isEmpty();

        long stoppedAt = offset;
        leaveFree(world.servers, 15 * MIB);
        assertThat(offset).isGreaterThan(stoppedAt);
        sending = false;
        within(30, () -> status().healthy());
    }

    @Test
    void oneSuchDiskIsFencedAndHoldsNothingBack() {
        world.servers.forEach(server -> server.drive().limit(100 * DISK_BYTES, 0));
        serve();
        Server sick = world.servers.stream()
                .filter(server -> !server.equals(leader()) && !server.equals(follower()))
                .findFirst()
                .orElseThrow();
        leaveFree(List.of(sick), 3 * MIB);
        send();
        world.timeline.runFor(15 * SECOND);
        assertThat(state.nodes().fenced()).containsExactly(sick.name);
        assertThat(status().problems()).contains(sick.name + ": its disk is nearly full");
        assertThat(refusals).isEmpty();
        assertThat(offset).isPositive();

        sick.drive().limit(100 * DISK_BYTES, 0);
        within(30, () -> state.nodes().fenced().isEmpty());
    }

    private void leaveFree(List<Server> servers, long bytes) {
        servers.forEach(server ->
                server.drive().limit(DISK_BYTES, DISK_BYTES - server.drive().bytes() - bytes));
        world.timeline.runFor(4 * SECOND);
    }

    private void watchDisks() {
        world.timeline.every(
                50 * MILLI,
                () -> world.servers.forEach(server -> leastFreeBytes =
                        Math.min(leastFreeBytes, server.drive().capacity().freeBytes())));
    }

    private void delayCheckpoints(long nanos) {
        for (Server from : world.servers)
            for (Server to : world.servers) world.network.delay(from, to, TrafficClass.BULK, nanos);
    }

    private Reply update(boolean deletes) {
        List<RowUpdate.Edit> edits = deletes ? List.of() : List.of(new RowUpdate.Edit(0, false, Ledger.varint(2)));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), deletes, edits));
        return answer(
                owner(partition(ACCOUNT)), new Request.Update(0, 0, 7, updates++, Request.Update.CALLER_KEY, body));
    }

    private Reply.Row readAccount() {
        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        return (Reply.Row) answer(owner(partition(ACCOUNT)), read);
    }

    /** Sends each batch once the last is answered. All batches have the same keys, so lineage far outgrows the rows. */
    private void send() {
        Server node = follower();
        List<List<Reply>> calls = new ArrayList<>(List.of(ask(node, batch())));
        world.timeline.every(100 * MILLI, () -> {
            if (!sending || calls.getFirst().isEmpty()) return;
            Reply reply = calls.getFirst().getFirst();
            if (reply instanceof Reply.Committed) offset += EVENTS;
            else refusals.add(reply);
            calls.set(0, ask(node, batch()));
        });
    }

    private Request.Produce batch() {
        var events = new ByteArrayOutputStream();
        var random = new Random(1);
        for (int event = 0; event < EVENTS; event++) {
            String key = new BigInteger(200, random).toString(36);
            events.writeBytes(
                    Ledger.event("e", new Ledger.Key(Ledger.ACCOUNTS, key), new Ledger.Key(Ledger.TARGETS, key), 2));
        }
        return new Request.Produce(
                0, 0, move(0).source(), "live", offset, offset + EVENTS, EVENTS, events.toByteArray());
    }
}
