package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An event or update that alone makes too much costs no other its place. */
class GivenUpOriginTest extends SmallEpochs {
    private static final Ledger.Key HUGE = new Ledger.Key(Ledger.ACCOUNTS, "makes-too-much");

    private boolean mended;

    GivenUpOriginTest() {
        super(Extra.OUTPUTS, setup(5, 11, 2, false), 1 << 20);
    }

    @BeforeEach
    void overflowEachEpochThatShufflesTheKey() {
        serve();
        overflowEachEpochThatShuffles(HUGE.name(), () -> !mended);
    }

    @Test
    void onlyTheUpdatesChangeIsADeadLetterAndEveryUpdateStands() {
        List<Ledger.Key> others = IntStream.range(0, 30)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .toList();
        addOne(HUGE, 0);
        for (int i = 0; i < others.size(); i++) addOne(others.get(i), i + 1);

        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        assertThat(status().counters().deadLetters()).isEqualTo(1);
        for (Ledger.Key key : others)
            assertThat(count((Reply.Row) read(key, state.committed()))).isOne();
        assertThat(count((Reply.Row) read(HUGE, state.committed()))).isOne();
        assertThat(countNow()).isOne();
    }

    @Test
    void aDeployDuringTheSearchGivesEveryOriginAnotherChance() {
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (!(message instanceof ToExecutor.Opening opening)
                        || opening.shuffleBudget().origins().givenUp().isEmpty()) return;
                delayShuffles(SECOND);
                mended = true;
            }
        });
        addOne(HUGE, 0);
        within(10, () -> mended);

        var parameter = new JobSpec.Parameter("kafka.other.envelope", "payload");
        assertThat(answer(leader(), new AdminRequest.Deploy(0, Deployment.ofParameters(List.of(parameter)))))
                .isInstanceOf(Reply.Done.class);
        delayShuffles(0);

        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        assertThat(count((Reply.Row) read(HUGE, state.committed()))).isOne();
        assertThat(status().counters().deadLetters()).isZero();
    }

    @Test
    void onlyTheEventIsADeadLetterAndOtherStreamsGoOnDuringTheSearch() {
        var events = new ByteArrayOutputStream();
        events.writeBytes(batch("before", 70).events());
        events.writeBytes(Ledger.event("huge", HUGE, new Ledger.Key(Ledger.TARGETS, "t"), 2));
        events.writeBytes(batch("after", 29).events());
        List<Reply> answers =
                ask(leader(), new Request.Produce(0, 0, move(0).source(), "mixed", 0, 100, 100, events.toByteArray()));
        within(10, () -> state.nextEpoch() > state.committed() + 1);

        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        assertThat(answers).isEmpty();

        within(60, () -> !answers.isEmpty());
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(status().counters().deadLetters()).isEqualTo(1);
        assertThat(countNow()).isEqualTo(100);
        assertThat(((Reply.Row) read(HUGE, state.committed())).found()).isFalse();
    }
}
