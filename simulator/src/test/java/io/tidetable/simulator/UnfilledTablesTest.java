package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What readers are told of the tables and outputs that a deploy adds or drops. */
class UnfilledTablesTest extends Script {
    private static final int WITH_TOTALS = 5;

    UnfilledTablesTest() {
        super(Mode.FAULTS, Extra.NONE, UnfilledTablesTest::define, setup(5, 5, 2, false));
    }

    private static void define(JobBuilder job) {
        var members = job.table("members");
        var level = members.integer("level");
        if (job.intParameter("version", 1) != WITH_TOTALS) return;
        var changes = members.changesWithExistingRows("totals");
        var after = changes.after(level);
        var totals = job.table("totals");
        var sum = totals.integer("sum");
        changes.keyBy(changes.key()).fold("total", totals, (change, row, _) -> row.set(sum, change.get(after)));
        totals.publish(Duration.ofHours(1), sum);
    }

    @Test
    void aNewDerivedTableIsMarkedAtTheEpochsBeforeItsDeploy() {
        serve();
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(WITH_TOTALS))))
                .isInstanceOf(Reply.Done.class);

        assertThat(state.recent(10))
                .filteredOn(epoch -> epoch.epoch() < state.job().firstEpoch())
                .isNotEmpty()
                .allMatch(epoch -> epoch.isUnfinished(state.job().catalog().tableIndex("totals")));
        assertThat(isStale("members", state.committed())).isFalse();
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(isStale("totals", state.committed())).isFalse();
    }

    @Test
    void aDroppedOutputIsMarked() {
        serve();
        answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(WITH_TOTALS)));
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(feedIsStale()).isFalse();

        var without = Deployment.of(LedgerJob.version(WITH_TOTALS + 2))
                .dropping(List.of(Duty.parse("writers:totals"), Duty.parse("changes:members")));
        assertThat(answer(leader(), new AdminRequest.Deploy(0, without))).isInstanceOf(Reply.Done.class);
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(feedIsStale()).isTrue();
    }

    private boolean isStale(String table, long epoch) {
        return ((Reply.Row) read(new Ledger.Key(state.job().catalog().tableIndex(table), "ann"), epoch)).stale();
    }

    private boolean feedIsStale() {
        int log = state.job().catalog().tableIndex(Outputs.PREFIX + "totals_feed");
        var read = new Request.ReadOutput(0, 0, log, 0, 0, Request.ReadOutput.OLDEST, 1, 0, 1000);
        return ((Reply.OutputSlice) answer(owner(Outputs.partitionOf(0, state.partitions())), read)).stale();
    }
}
