package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.metadata.Checkpoints;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * R14: an heir writes a base that is never recorded. The paused owner may return, and go on with a delta from the older
 * base. So no copy may count as whole by the heir's base.
 */
class UnrecordedBaseTest extends Script {
    private Server owner;
    private int partition;
    private List<Ledger.Key> rows;
    private long offset;

    UnrecordedBaseTest() {
        super(Mode.FAULTS, setup(5, 5, 2, true));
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
        send(rows);
        awaitCheckpoint();
        world.timeline.runFor(8 * SECOND);
    }

    @Test
    void aNewcomerWithOnlyThatBaseCountsOnceItIsRepaired() {
        Checkpoints recorded = state.checkpoints(partition);
        owner.setPaused(true);
        within(2, () -> !owner(partition).equals(owner) && state.layout().settled());
        Server heir = owner(partition);
        Server newcomer = world.serverAt(
                state.placement(partition).assigned().peers().getLast().address());
        List<Server> others = world.servers.stream()
                .filter(server -> !List.of(owner, heir, newcomer).contains(server))
                .toList();
        send(rows.subList(0, 1));
        awaitTheEndOfABase(() -> others.forEach(other -> holdBulk(heir, other)));
        holdBulk(heir, newcomer);

        // With the others gone, the newcomer stays in the replica set.
        owner.setPaused(false);
        world.timeline.runFor(500 * MILLI);
        others.forEach(Server::kill);
        within(5, () -> state.placement(partition).active().names().contains(owner.name));

        assertThat(state.checkpoints(partition)).isEqualTo(recorded);
        assertThat(chunksOf(newcomer))
                .anyMatch(id -> endsBase(id) && id.to() == state.head(partition))
                .noneMatch(id -> id.to() == recorded.newest());
        assertThat(state.placement(partition).active().names()).contains(newcomer.name);
        assertThat(state.placement(partition).inSync()).containsExactlyInAnyOrder(owner.name, heir.name);

        within(30, () -> state.placement(partition).complete());
        assertThat(chunksOf(newcomer))
                .anyMatch(id ->
                        endsBase(id) && id.to() == state.checkpoints(partition).base());
    }

    private List<ChunkId> chunksOf(Server server) {
        return server
                .diskOf(Objects.requireNonNull(state.member(server.name)).peer())
                .orElseThrow()
                .inventory(partition)
                .stream()
                .map(ChunkStore.Held::id)
                .toList();
    }

    private void holdBulk(Server from, Server to) {
        world.network.delay(from, to, TrafficClass.BULK, 8 * SECOND);
    }

    /** Acts as the heir stores the last part on its own disk, which is before it sends that part to its followers. */
    private void awaitTheEndOfABase(Runnable action) {
        boolean[] written = {false};
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (written[0]
                        || !(message instanceof ToReplicator.Store store)
                        || !store.batches().getFirst().anyMatch(id -> endsBase(id))) return;
                written[0] = true;
                action.run();
            }
        });
        within(5, () -> written[0]);
        world.timeline.runFor(20 * MILLI);
    }

    private boolean endsBase(ChunkId id) {
        return id.partition() == partition && id.kind() == ChunkId.Kind.CHECKPOINT && id.from() == 0 && id.last();
    }

    private void awaitCheckpoint() {
        within(10, () -> state.checkpoints(partition).newest() == state.head(partition));
    }

    private void send(List<Ledger.Key> keys) {
        var events = new ByteArrayOutputStream();
        var target = new Ledger.Key(Ledger.TARGETS, "t");
        for (Ledger.Key key : keys) events.writeBytes(Ledger.event("e", key, target, 2));
        var batch = new Request.Produce(
                0, 0, move(0).source(), "s", offset, offset + keys.size(), keys.size(), events.toByteArray());
        offset += keys.size();
        List<Reply> answer = produce(leader(), batch);
        within(10, () -> !answer.isEmpty());
        assertThat(answer.getFirst()).isInstanceOf(Reply.Committed.class);
    }
}
