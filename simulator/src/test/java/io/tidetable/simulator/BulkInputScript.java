package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends bulk input that adds rows, and counts its lineage. A hundred batches make 4 MB. */
abstract class BulkInputScript extends Script {
    private static final int BATCH_EVENTS = 500;

    private final Map<ChunkId, Integer> lineage = new HashMap<>();
    private long offset;

    BulkInputScript(Setup setup) {
        super(Mode.FAULTS, setup);
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (!(message instanceof ToReplicator.Store store)) return;
                for (ChunkBatch batch : store.batches())
                    for (int i = 0; i < batch.size() && batch.kind() == ChunkId.Kind.LINEAGE; i++)
                        lineage.put(batch.id(i), batch.bytes(i));
            }
        });
    }

    /** One copy of all that no checkpoint covers. */
    int liveLineageBytes() {
        lineage.keySet().removeIf(id -> state.checkpoints(id.partition()).cover(id));
        return lineage.values().stream().mapToInt(bytes -> bytes).sum();
    }

    void commitNewRows() {
        long from = offset;
        var events = new ByteArrayOutputStream();
        for (; offset < from + BATCH_EVENTS; offset++) {
            String key = Long.toHexString(offset * 0x9e3779b97f4a7c15L);
            events.writeBytes(
                    Ledger.event(key, new Ledger.Key(Ledger.ACCOUNTS, key), new Ledger.Key(Ledger.TARGETS, key), 2));
        }
        List<Reply> answers = produce(
                follower(),
                new Request.Produce(
                        0,
                        0,
                        move(0).source(),
                        "s",
                        from,
                        offset,
                        BATCH_EVENTS,
                        events.toByteArray(),
                        Request.Produce.BULK));
        assertThat(world.timeline.runUntil(() -> !answers.isEmpty(), 15 * SECOND))
                .isTrue();
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
    }
}
