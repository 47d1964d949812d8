package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.NewJob;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Releases up to 0.7.0 let a named job have a table with the name of a watermark of main. */
class HiddenTableTest extends Script {
    private static final String TABLE = "moves_time";

    private Ledger.Key ann;
    private Ledger.Key watermark;

    HiddenTableTest() {
        super(Mode.FAULTS, Extra.TIMERS, setup(5, 5, 2, false));
    }

    @BeforeEach
    void letInSuchAJob() {
        serve();
        int table = state.job().catalog().tableIndex(TABLE);
        ann = new Ledger.Key(table, "ann");
        watermark = new Ledger.Key(table, Catalog.CLOCK_KEY);
        assertThat(read(ann)).isInstanceOf(Reply.Row.class);

        world.control.rewriting = HiddenTableTest::withTheTakenName;
        assertThat(answer(leader(), new AdminRequest.AddJob(0, jobWith("free"), LedgerJob.version(1), 8L << 30)))
                .isInstanceOf(Reply.Done.class);
        restartAll();
    }

    @Test
    void aKeyThatOnlyTheHiddenTableCanHaveIsRefused() {
        assertNamesTheJob(read(ann));
        assertNamesTheJob(delete(ann));
        assertNamesTheJob(importRow(ann));
        assertThat(readInAList(ann).answered()).as("reads answered in a list").isZero();
    }

    @Test
    void theWatermarkCanStillBeReadAndChanged() {
        assertThat(read(watermark)).isInstanceOf(Reply.Row.class);
        assertThat(delete(watermark)).isInstanceOf(Reply.Saved.class);
        assertThat(importRow(watermark)).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void otherTablesAreStillReadInLists() {
        assertThat(readInAList(ACCOUNT).answered()).isOne();
    }

    private Reply read(Ledger.Key key) {
        return askOwner(key, new Request.Read(0, state.cluster(), key.table(), key.bytes(), 0, false, 0));
    }

    private Reply.Rows readInAList(Ledger.Key key) {
        byte[] head = new byte[ReadList.MAX_HEAD_BYTES];
        int headEnd = ReadList.putHead(head, 0, 0, 0, false, key.bytes().length);
        var plain = new Request.Read(0, state.cluster(), key.table(), key.bytes(), 0, false, 0);
        var targets = List.of(new Request.ReadTarget(key.table(), plain.fields()));
        byte[] reads = Packed.concat(Arrays.copyOf(head, headEnd), key.bytes());
        return (Reply.Rows) askOwner(key, new Request.ReadRows(0, state.cluster(), plain.options(), targets, reads));
    }

    private Reply delete(Ledger.Key key) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), true, List.of()));
        return askOwner(key, new Request.Update(0, 0, 7, 1, state.committed(), body));
    }

    private Reply importRow(Ledger.Key key) {
        int source = state.job().catalog().sourceIndex(Catalog.IMPORT_PREFIX + TABLE);
        byte[] row = Packed.sized(Packed.sized(key.bytes()));
        return askOwner(key, new Request.Produce(0, 0, source, "file", 0, 1, 1, row));
    }

    private Reply askOwner(Ledger.Key key, Request request) {
        return answer(owner(partition(key)), request);
    }

    private static void assertNamesTheJob(Reply reply) {
        assertThat(reply).isInstanceOfSatisfying(Reply.Refused.class, refused -> {
            assertThat(refused.reason()).isEqualTo(Refusal.INVALID);
            assertThat(refused.message()).contains("in job 'plays'");
        });
    }

    private static byte[] withTheTakenName(byte[] record) {
        Proposal proposal = Proposal.CODEC.decode(record);
        List<Decision> decisions = proposal.decisions().stream()
                .map(decision -> decision instanceof Decision.AddJob add
                        ? new Decision.AddJob(jobWith(TABLE), add.seeds(), add.first(), add.absent())
                        : decision)
                .toList();
        return Proposal.CODEC.encode(Format.CURRENT, new Proposal(proposal.baseVersion(), proposal.nonce(), decisions));
    }

    private static NewJob jobWith(String table) {
        var names = new JobNames(1, false, List.of(table), List.of(), List.of(), List.of());
        return new NewJob("plays", new JobResources(8, 1L << 30, 1), names);
    }
}
