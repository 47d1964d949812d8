package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.metadata.Checkpoints;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner that was fenced for a pause goes on with deltas when it is back, and they lack nothing that happened in its absence. */
class PausedOwnerTest extends Script {
    private Server owner;
    private int partition;
    private List<Ledger.Key> rows;
    private long offset;

    PausedOwnerTest() {
        super(Mode.FAULTS, withRareCheckpoints(6, 6));
    }

    @BeforeEach
    void begin() {
        serve();
        world.dice.endLongDelays();
        partition = IntStream.range(0, state.partitions())
                .filter(p ->
                        !state.placement(p).assigned().names().subList(0, 2).contains(leader().name))
                .findFirst()
                .orElseThrow();
        owner = owner(partition);
        rows = IntStream.range(0, 3000)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "account-" + i))
                .filter(key -> partition(key) == partition)
                .limit(300)
                .toList();
        send(rows, 2);
        awaitCheckpoint();
        world.timeline.runFor(8 * SECOND);
        owner.setPaused(true);
        within(2, () -> !owner(partition).equals(owner) && state.layout().settled());
    }

    @Test
    void itsNextCheckpointIsADeltaWithTheHeirsChanges() {
        long base = state.checkpoints(partition).base();
        // After so long a silence it stays out for some seconds, in which a mere standby would forget the deletions.
        world.timeline.runFor(3 * SECOND);
        changeAndDelete();

        comeBack();
        awaitCheckpoint();

        assertThat(state.checkpoints(partition).base()).isEqualTo(base);
        assertALoadGivesTheRows();
    }

    /** The heir's base would have ended the owner's claim, had it not come in the very record that gives the place back. */
    @Test
    void itWritesABaseIfItsHeirHasWrittenOne() {
        Server heir = owner(partition);
        long base = state.checkpoints(partition).base();
        changeAndDelete();
        boolean[] written = {false};
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (written[0]
                        || !(message instanceof ToReplicator.Store store)
                        || !store.batches().getFirst().anyMatch(id -> endsCheckpoint(id))) return;
                written[0] = true;
                world.network.cut(heir, leader());
            }
        });
        ask(leader(), new AdminRequest.Purge(0, state.committed()));
        within(1, () -> written[0]);
        owner.setPaused(false);
        world.timeline.runFor(550 * MILLI);
        world.network.mend(heir, leader());

        within(1, () -> owner(partition).equals(owner));
        assertThat(state.checkpoints(partition).base()).isGreaterThan(base);
        send(rows.subList(2, 3), 2);
        awaitCheckpoint();

        assertALoadGivesTheRows();
    }

    private boolean endsCheckpoint(ChunkId id) {
        return id.partition() == partition && id.kind() == ChunkId.Kind.CHECKPOINT && id.last();
    }

    private void changeAndDelete() {
        send(rows.subList(5, 25), Ledger.CLOSES_ACCOUNT);
        send(rows.subList(1, 2), 2);
    }

    private void comeBack() {
        owner.setPaused(false);
        for (int turn = 0; turn < 200 && !owner(partition).equals(owner); turn++) {
            send(rows.subList(3, 4), 2);
            world.timeline.runFor(50 * MILLI);
        }
        assertThat(owner(partition)).isEqualTo(owner);
    }

    private void awaitCheckpoint() {
        within(40, () -> {
            Checkpoints recorded = state.checkpoints(partition);
            return recorded.newest() == state.head(partition);
        });
    }

    private void assertALoadGivesTheRows() {
        List<byte[]> before = firstRows();
        restartAll();

        assertThat(firstRows()).containsExactlyElementsOf(before);
        assertThat(before.get(5)).isEmpty();
    }

    private List<byte[]> firstRows() {
        return rows.subList(0, 25).stream()
                .map(key -> ((Reply.Row) read(key, state.committed())).row())
                .toList();
    }

    private void send(List<Ledger.Key> keys, long amount) {
        var events = new ByteArrayOutputStream();
        var target = new Ledger.Key(Ledger.TARGETS, "t");
        for (Ledger.Key key : keys) events.writeBytes(Ledger.event("e", key, target, amount));
        var batch = new Request.Produce(
                0, 0, move(0).source(), "s", offset, offset + keys.size(), keys.size(), events.toByteArray());
        offset += keys.size();
        List<Reply> answer = produce(leader(), batch);
        within(10, () -> !answer.isEmpty());
        assertThat(answer.getFirst()).isInstanceOf(Reply.Committed.class);
    }
}
