package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P2: an add that is answered as saved is applied, whatever the events of the running epoch do to its field. */
class OverflowBesideEventsTest extends SmallEpochs {
    private static final Ledger.Key RAISED = new Ledger.Key(Ledger.ACCOUNTS, "raised");

    private final List<List<Reply>> answers = new ArrayList<>();

    OverflowBesideEventsTest() {
        super(Extra.NONE);
    }

    @BeforeEach
    void deployAJobThatSumsAmounts() {
        serve();
        answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2)));
        world.timeline.runFor(2 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(classes = {ToExecutor.Shuffles.class, ToController.Ran.class})
    void anAddThatComesWhileTheEpochRunsGoesBeforeItsEvents(Class<? extends Message> step) {
        List<Reply> posted = raiseAfter(0);
        untilSent(ToExecutor.Opening.class, () -> {});
        delayShuffles(20 * MILLI);
        // The row's owner ends last. Once it has run all rounds, an add gets its verdict instead.
        Server owner = owner(partition(RAISED));
        world.servers.forEach(sender -> world.network.delay(sender, owner, TrafficClass.EPOCH, 20 * MILLI));
        untilSent(step, () -> {});
        world.servers.forEach(sender -> world.network.delay(sender, owner, TrafficClass.EPOCH, 0));
        // A steady flow of adds must not keep the epoch from committing.
        for (int i = 0; i < 20; i++) {
            add();
            world.timeline.runFor(20 * MILLI);
        }

        assertThat(posted).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(savedAndLost()).isZero();
        assertThat(answers.getFirst()).singleElement().isInstanceOf(Reply.Saved.class);
    }

    @Test
    void anAddThatComesJustBeforeTheCommitGetsItsVerdict() {
        raiseAfter(0);
        untilSent(ToController.Prepared.class, () -> {});
        add();

        assertThat(savedAndLost()).isZero();
    }

    @Test
    void addsThatComeDuringALargeBatchGoBeforeItsEvents() {
        List<Reply> posted = raiseAfter(300);
        untilAPartIsApplied();
        while (posted.isEmpty()) {
            assertThat(answers).hasSizeLessThan(200);
            add();
            world.timeline.runFor(20 * MILLI);
        }

        assertThat(savedAndLost()).isZero();
        assertThat(answers.getFirst()).singleElement().isInstanceOf(Reply.Saved.class);
    }

    @Test
    void anAddThatComesJustBeforeALargeBatchCommitsIsNotLost() {
        List<Reply> posted = raiseAfter(300);
        untilAPartIsApplied();
        untilSent(ToController.Prepared.class, () -> {});
        add();
        within(60, () -> !posted.isEmpty());

        assertThat(savedAndLost()).isZero();
    }

    /** Sends a batch whose last event takes the field to its limit. */
    private List<Reply> raiseAfter(int others) {
        var events = new ByteArrayOutputStream();
        events.writeBytes(batch("s", others).events());
        events.writeBytes(Ledger.event("raise", RAISED, new Ledger.Key(Ledger.TARGETS, "t"), Long.MAX_VALUE));
        int count = others + 1;
        return ask(leader(), new Request.Produce(0, 0, move(0).source(), "s", 0, count, count, events.toByteArray()));
    }

    private void add() {
        var edit = new RowUpdate.Edit(Ledger.EXTRA, true, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(RAISED.table(), RAISED.bytes(), false, List.of(edit)));
        var update = new Request.Update(0, 0, 7, answers.size(), Request.Update.CALLER_KEY, body);
        answers.add(ask(owner(partition(RAISED)), update));
    }

    private long savedAndLost() {
        world.timeline.runFor(2 * SECOND);
        assertThat(answers).noneMatch(List::isEmpty);
        byte[] row = ((Reply.Row) read(RAISED, state.committed())).row();
        long sum = Ledger.row(row, 0, row.length)[Ledger.EXTRA];
        long saved = answers.stream()
                .filter(one -> one.getFirst() instanceof Reply.Saved)
                .count();
        return saved - (sum == Long.MAX_VALUE ? 0 : sum);
    }
}
