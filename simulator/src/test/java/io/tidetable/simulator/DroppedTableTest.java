package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Version 2 of the job has the table "lately", and version 1 does not. */
class DroppedTableTest extends Script {
    private static final AdminRequest DROP = new AdminRequest.DropTable(0, "lately", false);

    private int imports;

    @BeforeEach
    void leaveTheTableUndeclared() {
        serve();
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2))))
                .isInstanceOf(Reply.Done.class);
        Deployment without = Deployment.of(LedgerJob.version(1)).dropping(List.of(Duty.parse("writers:lately")));
        assertThat(answer(leader(), new AdminRequest.Deploy(0, without))).isInstanceOf(Reply.Done.class);
        imports = state.job().catalog().sourceIndex("import:lately");
        assertThat(answer(leader(), row(0))).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void aLaterImportIsRefusedButAResendGetsItsAnswer() {
        assertThat(answer(leader(), DROP)).isInstanceOf(Reply.Done.class);
        assertThat(answer(leader(), row(0))).isInstanceOf(Reply.Committed.class);
        assertThat(answer(leader(), row(1))).isInstanceOf(Reply.Refused.class);
    }

    @Test
    void soIsAnImportThatWasWaitingForItsEpoch() {
        List<Reply> waiting = ask(leader(), row(1));
        assertThat(answer(leader(), DROP)).isInstanceOf(Reply.Done.class);
        within(5, () -> !waiting.isEmpty());
        assertThat(waiting.getFirst()).isInstanceOf(Reply.Refused.class);
    }

    @Test
    void itTakesOnlyTheDeletesOfASenderThatKnowsOfTheDrop() {
        var key = new Ledger.Key(state.job().catalog().tableIndex("lately"), "a");
        assertThat(answer(leader(), DROP)).isInstanceOf(Reply.Done.class);
        Server owner = owner(partition(key));

        assertThat(answer(owner, update(key, true))).isInstanceOf(Reply.Refused.class);
        assertThat(answer(owner, new Request.DeleteDropped(update(key, false)))).isInstanceOf(Reply.Refused.class);
        assertThat(answer(owner, new Request.DeleteDropped(update(key, true)))).isInstanceOf(Reply.Saved.class);
    }

    private static Request.Update update(Ledger.Key key, boolean deletes) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), deletes, List.of()));
        return new Request.Update(0, 0, 1, 1, Request.Update.CALLER_KEY, body);
    }

    private Request.Produce row(long offset) {
        return new Request.Produce(
                0, 0, imports, "rows", offset, offset + 1, 1, Packed.sized(Packed.sized(ACCOUNT.bytes())));
    }
}
