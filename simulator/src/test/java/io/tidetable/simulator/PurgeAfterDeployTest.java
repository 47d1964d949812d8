package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.client.Eraser;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An expired row names the erased key, and all nodes start between a deploy and its first epoch. */
class PurgeAfterDeployTest extends Script {
    PurgeAfterDeployTest() {
        super(
                Mode.FAULTS,
                Extra.NONE,
                job -> job.table("notes").expireAfter(Duration.ofSeconds(20)).string("about"),
                setup(5, 5, 2, false));
    }

    @Test
    void noBaseKeepsTheExpiredRow() {
        serve();
        var eraser = new Eraser(trial.clients, state);
        var note = new Ledger.Key(state.job().catalog().tableIndex("notes"), "note");
        var edit = new RowUpdate.Edit(0, false, Packed.sized("forget-me".getBytes(StandardCharsets.UTF_8)));
        update(note, 1, List.of(edit));
        purge();
        world.timeline.runFor(25 * Timeline.SECOND);
        update(new Ledger.Key(0, partition(note) + "-erasure"), 2, List.of());
        world.servers.forEach(server -> server.handicaps.unloadableJobs.add(LedgerJob.version(2)));
        answer(leader(), new AdminRequest.Deploy(0, LedgerJob.deployment(LedgerJob.version(2))));
        within(120, () -> state.jobs().size() == 1);
        world.servers.forEach(server -> server.cutPower());
        world.servers.forEach(server -> server.start());
        world.timeline.runFor(10 * Timeline.SECOND);
        assertThat(eraser.holders()).isNotEmpty();

        long epoch = purge();
        world.timeline.runFor(10 * Timeline.SECOND);
        world.servers.forEach(server -> server.handicaps.unloadableJobs.clear());

        within(
                60,
                () -> world.servers.stream().allMatch(server -> state.purges().purged(server.name) >= epoch));
        assertThat(eraser.holders()).isEmpty();
    }

    private void update(Ledger.Key key, int id, List<RowUpdate.Edit> edits) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), edits.isEmpty(), edits));
        assertThat(answer(owner(partition(key)), new Request.Update(0, 0, 7, id, Request.Update.CALLER_KEY, body)))
                .isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(2 * Timeline.SECOND);
    }

    private long purge() {
        long epoch = state.committed();
        assertThat(answer(leader(), new AdminRequest.Purge(0, epoch))).isInstanceOf(Reply.Done.class);
        return epoch;
    }
}
