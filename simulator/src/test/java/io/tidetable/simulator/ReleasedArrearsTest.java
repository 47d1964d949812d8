package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.engine.definition.Catalogs;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.codec.Format;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each script turns one commit into a partial one, as 0.6.0 made them, and restarts all nodes. The cluster must finish that work, and never show a part of it. */
class ReleasedArrearsTest extends SmallEpochs {
    private static final int EVENTS = 300;
    private static final int APPLIED = 10;
    private static final Ledger.Key STORED = new Ledger.Key(0, "0-stored-batch-0");

    ReleasedArrearsTest() {
        super(Extra.NONE);
    }

    @BeforeEach
    void writeOneEvent() {
        trial.epochs.hasReleasedArrears = true;
        serve();
        answer(leader(), move(0));
    }

    enum Fault {
        NONE,
        THE_OWNER_OF_ITS_ROWS_DIES,
        THE_CONTROLLER_DIES,
        ALL_RESTART
    }

    @ParameterizedTest
    @EnumSource
    void theRestOfAStoredBatchIsAppliedOnceThoughNobodySendsItAgain(Fault fault) {
        leaveHalfApplied("large");
        switch (fault) {
            case NONE -> {}
            case THE_OWNER_OF_ITS_ROWS_DIES -> owner(StoredBatch.PARTITION).kill();
            case THE_CONTROLLER_DIES -> leader().kill();
            case ALL_RESTART -> restartAll();
        }
        delayShuffles(0);
        readForTenSecondsAndSeeOnly(1, 1 + EVENTS);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
        assertThat(((Reply.Row) read(STORED, state.committed())).found()).isFalse();
    }

    @Test
    void anUpdateFollowsTheWholeBatchAndAnAddIsRefusedUntilThen() {
        leaveHalfApplied("large");
        var edit = new RowUpdate.Edit(Ledger.COUNT, false, Ledger.varint(0));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        assertThat(answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 7, 1, Request.Update.CALLER_KEY, body)))
                .isInstanceOf(Reply.Saved.class);
        List<Reply> add = addOne(2);
        within(1, () -> !add.isEmpty());
        assertThat(((Reply.Refused) add.getFirst()).reason()).isEqualTo(Refusal.BUSY);
        assertThat(answer(leader(), new AdminRequest.Purge(0, state.committed())))
                .isInstanceOf(Reply.Refused.class);

        restartAll();
        finish();

        assertThat(countNow()).isZero();
    }

    @Test
    void anUpdateThatAPartialEpochHasAppliedIsNotAppliedAgain() {
        List<Reply> saved = addOne(1);
        stopAtAPartialCommit(() -> List.of(new Decision.Defer(
                List.of(new Decision.Applied(partition(ACCOUNT), ((Reply.Saved) saved.getFirst()).position())))));
        finish();

        assertThat(countNow()).isEqualTo(2);
    }

    @Test
    void aDeployThatWouldPackItsKafkaRecordsOtherwiseFollowsTheBatch() {
        int job = state.job().number();
        leaveHalfApplied(Catalog.KAFKA_STREAM_PREFIX + "moves:0");
        var repacks = new JobSpec.Parameter("kafka.moves.envelope", "payload");
        List<Reply> replies = ask(leader(), new AdminRequest.Deploy(0, Deployment.ofParameters(List.of(repacks))));
        world.timeline.runFor(3 * SECOND);
        assertThat(state.job().number()).isEqualTo(job);

        finish();
        within(10, () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Done.class);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
    }

    /** One epoch stores the batch and applies its first events. Returns while the epoch that applies the rest is held up. */
    private void leaveHalfApplied(String stream) {
        var row = new ByteArrayOutputStream();
        row.writeBytes(Packed.sized(STORED.bytes()));
        row.writeBytes(new byte[Catalogs.RECORD]);
        row.writeBytes(Packed.sized(batch("events", EVENTS).events()));
        int importing = state.job().catalog().sourceIndex("import:" + Catalog.DEAD_LETTERS);
        ask(leader(), new Request.Produce(0, 0, importing, "rows", 0, 1, 1, Packed.sized(row.toByteArray())));
        ask(follower(), batch("events", APPLIED));
        var stored = new StoredBatch(new StreamId(move(0).source(), stream), 0, EVENTS, APPLIED);
        stopAtAPartialCommit(() -> List.of(new Decision.Defer(List.of()), new Decision.Stored(stored)));
        untilAPartIsApplied();
        delayShuffles(SECOND / 5);
        within(
                10,
                () -> world.servers.stream().allMatch(Server::ready)
                        && state.layout().settled());
        assertThat(state.arrears().batch()).isPresent();
    }

    private void stopAtAPartialCommit(Supplier<List<Decision>> first) {
        world.control.rewriting = record -> {
            Proposal proposal = Proposal.CODEC.decode(record);
            if (proposal.decisions().stream().noneMatch(Decision.Commit.class::isInstance)) return record;
            world.control.rewriting = UnaryOperator.identity();
            List<Decision> decisions = new ArrayList<>(first.get());
            decisions.addAll(proposal.decisions());
            return Proposal.CODEC.encode(
                    Format.CURRENT, new Proposal(proposal.baseVersion(), proposal.nonce(), decisions));
        };
        within(5, () -> state.arrears().any());
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(Server::start);
    }

    private void finish() {
        delayShuffles(0);
        within(60, () -> !state.arrears().any());
    }
}
