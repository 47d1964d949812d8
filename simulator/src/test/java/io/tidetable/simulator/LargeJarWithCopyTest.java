package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LargeJarWithCopyTest extends Script {
    private static final int WITH_COPY = 5;

    LargeJarWithCopyTest() {
        super(Mode.FAULTS, Extra.NONE, LargeJarWithCopyTest::define, setup(5, 5, 2, false));
    }

    private static void define(JobBuilder job) {
        var notes = job.table("notes");
        notes.integer("count");
        var changed = job.table("changed");
        var times = changed.integer("times");
        notes.changes().keyBy(notes.changes().key()).fold("count", changed, (_, row, _) -> row.add(times, 1));
        var events = job.source("events");
        events.keyBy(events.key("key")).fold("hear", changed, (_, row, _) -> row.add(times, 1));
        if (job.intParameter("version", 1) == WITH_COPY)
            job.copyOf("their_staff", "staff").integer("level");
    }

    @Test
    void updatesAreRefusedOnlyOnceTheJarHasArrived() {
        serve();
        var job = new JobSpec(new byte[3_000_000], LedgerJob.version(WITH_COPY).parameters());
        long before = state.committed();
        List<Reply> deployed = ask(leader(), new AdminRequest.Deploy(0, job));
        Set<Long> refusingEpochs = new HashSet<>();
        for (int id = 1; deployed.isEmpty(); id++)
            if (update(id) instanceof Reply.Refused) refusingEpochs.add(state.committed() - before);

        assertThat(deployed.getFirst()).isInstanceOf(Reply.Done.class);
        assertThat(refusingEpochs).as("the epochs around the old job's last").hasSizeLessThan(4);
    }

    private Reply update(int id) {
        var key = new Ledger.Key(state.job().catalog().tableIndex("notes"), "ann");
        var edit = new RowUpdate.Edit(0, false, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), false, List.of(edit)));
        return answer(owner(partition(key)), new Request.Update(0, 0, 7, id, Request.Update.CALLER_KEY, body));
    }
}
