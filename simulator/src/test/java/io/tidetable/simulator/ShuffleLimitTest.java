package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Work that makes more records than one round may hold. */
class ShuffleLimitTest extends SmallEpochs {
    private static final int UPDATES = 600;

    private final long limit = world.setup.tuning().shuffleBytes();
    private long routedBytes;

    ShuffleLimitTest() {
        super(Extra.OUTPUTS);
    }

    @BeforeEach
    void watchTheBlocks() {
        serve();
        answer(leader(), move(0));
        world.timeline.runFor(SECOND);
        boundTheShuffles();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                switch (message) {
                    case ToExecutor.Block block -> routedBytes += block.records().length;
                    case ToExecutor.Blocks blocks -> {
                        blocks.large().forEach(block -> sent(from, to, block));
                        blocks.parcels()
                                .forEach(sent -> routedBytes += sent.parcel().bytes());
                    }
                    default -> {}
                }
            }
        });
    }

    enum Fault {
        NONE,
        OWNER_DIES,
        ALL_RESTART
    }

    @ParameterizedTest
    @EnumSource
    void savedUpdatesThatSpillAreAppliedOnceAndNoReadShowsAPart(Fault fault) {
        List<List<Reply>> answers =
                IntStream.range(0, UPDATES).mapToObj(this::addOne).toList();
        within(5, () -> answers.stream().noneMatch(List::isEmpty));
        assertThat(answers).allMatch(replies -> replies.getFirst() instanceof Reply.Saved);
        long stamp = ((Reply.Saved) answers.getFirst().getFirst()).stamp();
        untilAPartIsApplied();
        assertThat(state.committed()).isLessThan(stamp);

        if (fault == Fault.OWNER_DIES) owner(partition(ACCOUNT)).kill();
        if (fault == Fault.ALL_RESTART) restartAll();
        List<List<Reply>> reads = new ArrayList<>();
        while (state.committed() < stamp) {
            Server owner = owner(partition(ACCOUNT));
            if (owner.ready())
                reads.add(ask(owner, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0)));
            world.timeline.runFor(SECOND / 20);
            assertThat(reads).hasSizeLessThan(200);
        }

        for (List<Reply> replies : reads)
            if (!replies.isEmpty() && replies.getFirst() instanceof Reply.Row row)
                assertThat(count(row)).as("at epoch %d", row.epoch()).isEqualTo(row.epoch() < stamp ? 1 : 1 + UPDATES);
        assertThat(countNow()).isEqualTo(1 + UPDATES);
        assertThat(answer(leader(), move(1))).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(2 * SECOND);
        List<Reply> afterwards = addOne(UPDATES);
        within(5, () -> !afterwards.isEmpty());
        assertThat(afterwards.getFirst()).isInstanceOf(Reply.Saved.class);
    }

    @Test
    void theirRequestIdsOutlastTheCheckpointsThatFollow() {
        // With this many ids in the base, the next checkpoints are deltas.
        int earlier = 5 * UPDATES;
        for (int id = 1; id <= earlier; id++) {
            addOne(-id);
            if (id % 20 == 0) world.timeline.runFor(SECOND);
        }
        world.timeline.runFor(5 * SECOND);
        IntStream.range(0, UPDATES).forEach(this::addOne);
        untilAPartIsApplied();
        long before = state.committed();
        within(100, () -> state.committed() > before);
        within(10, () -> state.checkpoints(partition(ACCOUNT)).newest() >= state.head(partition(ACCOUNT)));
        restartAll();
        world.timeline.runFor(2 * SECOND);

        List<List<Reply>> retries =
                IntStream.range(0, UPDATES).mapToObj(this::addOne).toList();
        world.timeline.runFor(30 * SECOND);
        assertThat(retries).allMatch(replies -> replies.getFirst() instanceof Reply.Saved);
        assertThat(countNow()).isEqualTo(1 + earlier + UPDATES);
    }

    @Test
    void batchesThatFitAnEpochCommitWholeHoweverManyCompete() {
        int events = 12;
        List<String> streams = new ArrayList<>();
        for (Server server : world.servers) {
            for (int i = 0; i < 6; i++) {
                streams.add(server.name + i);
                ask(server, batch(streams.getLast(), events));
            }
        }

        within(200, () -> {
            List<Long> offsets = streams.stream()
                    .map(stream ->
                            state.stream(new StreamId(move(0).source(), stream)).next())
                    .toList();
            assertThat(offsets).isSubsetOf(0L, (long) events);
            return !offsets.contains(0L);
        });
        assertThat(countNow()).isEqualTo(1 + (long) events * streams.size());
    }

    @Test
    void theBacklogsOfAllNodesForOneKeyDoNotPileUpAtItsOwner() {
        Server owner = owner(partition(ACCOUNT));
        owner.handicaps.memoryPressure = 1;
        List<List<Reply>> answers = new ArrayList<>();
        for (Server server : world.servers)
            for (int stream = 0; stream < 10; stream++) answers.add(produce(server, batch(server.name + stream, 10)));
        world.timeline.runFor(5 * SECOND);

        assertThat(routedBytes).isBetween(1L, 2 * limit);
        owner.handicaps.memoryPressure = 0;
        within(200, () -> answers.stream().noneMatch(List::isEmpty));
        assertThat(countNow()).isEqualTo(1 + 10L * answers.size());
    }
}
