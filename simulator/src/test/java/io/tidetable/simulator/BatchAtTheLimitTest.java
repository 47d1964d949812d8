package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch that makes more rows than the nodes hold waits for room, and is then applied whole. */
class BatchAtTheLimitTest extends SmallEpochs {
    private static final int EVENTS = 16_000;
    private static final long MAX_ROW_BYTES = 330_000;

    private static final Ledger.Key SET = new Ledger.Key(Ledger.ACCOUNTS, "set");

    private List<Server> spare = List.of();
    private List<Reply> answers = List.of();

    BatchAtTheLimitTest() {
        super(Extra.NONE, setup(9, 36, 2, true));
    }

    @BeforeEach
    void fillFiveNodes() {
        serve();
        spare = world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .limit(4)
                .toList();
        for (Server server : spare) {
            server.kill();
            world.timeline.runFor(5 * SECOND);
        }
        world.timeline.runFor(10 * SECOND);
        answer(leader(), move(0));
        world.servers.forEach(server -> server.handicaps.mostRowBytes = MAX_ROW_BYTES);
        answers = produce(leader(), batch("large", EVENTS));
        untilItWaits();
    }

    @Test
    void readsGoOnAndAHigherLimitLetsItEnd() {
        assertThat(countNow()).isEqualTo(1);
        assertThat(status().problems()).anyMatch(line -> line.contains("'large'") && line.contains("wait for memory"));
        List<Reply> saved = setCountToOne();
        within(2, () -> !saved.isEmpty());
        within(30, () -> state.committed() >= ((Reply.Saved) saved.getFirst()).stamp());
        assertThat(count((Reply.Row) read(SET, state.committed())))
                .as("an update takes effect meanwhile")
                .isOne();
        assertThat(answers).isEmpty();

        world.servers.forEach(server -> server.handicaps.mostRowBytes = Long.MAX_VALUE);
        within(200, () -> !answers.isEmpty());
        assertThat(saved).singleElement().isInstanceOf(Reply.Saved.class);
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
        assertThat(count((Reply.Row) read(SET, state.committed()))).isOne();
    }

    @Test
    void afterARestartOfAllItStillWaitsAndReadsGoOn() {
        List<Server> running = world.servers.stream().filter(Server::running).toList();
        running.forEach(Server::cutPower);
        running.forEach(Server::start);
        within(20, () -> running.stream().allMatch(Server::ready));
        answers = produce(leader(), batch("large", EVENTS));
        untilItWaits();

        assertThat(countNow()).isEqualTo(1);
    }

    @Test
    void moreNodesLetItEnd() {
        List<Reply> saved = setCountToOne();
        spare.forEach(Server::start);
        within(300, () -> !answers.isEmpty() || mostRowBytes() > MAX_ROW_BYTES);

        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(saved).singleElement().isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(10 * SECOND);
        restartAll();
        List<Reply> retried = setCountToOne();
        world.timeline.runFor(2 * SECOND);
        assertThat(retried).isEqualTo(saved);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
        assertThat(count((Reply.Row) read(SET, state.committed()))).isOne();
    }

    /** This one makes as much, so the batch soon waits again. */
    @Test
    void aNewJobMayShowWhetherItMakesLess() {
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.deployment(LedgerJob.version(5)))))
                .isInstanceOf(Reply.Done.class);
        untilItWaits();
    }

    private List<Reply> setCountToOne() {
        var edit = new RowUpdate.Edit(Ledger.COUNT, false, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(SET.table(), SET.bytes(), false, List.of(edit)));
        return ask(owner(partition(SET)), new Request.Update(0, 0, 7, 1, Request.Update.CALLER_KEY, body));
    }

    private void untilItWaits() {
        boolean[] stopped = {false};
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                stopped[0] |= message instanceof ToController.Overflowed;
            }
        });
        within(100, () -> stopped[0] || mostRowBytes() > MAX_ROW_BYTES);
        assertThat(world.timeline.runUntil(() -> mostRowBytes() > MAX_ROW_BYTES, 10 * SECOND))
                .isFalse();
        assertThat(answers).isEmpty();
    }

    private long mostRowBytes() {
        return world.servers.stream()
                .filter(Server::running)
                .mapToLong(
                        server -> Objects.requireNonNull(server.incarnation()).rowBytes())
                .max()
                .orElseThrow();
    }
}
