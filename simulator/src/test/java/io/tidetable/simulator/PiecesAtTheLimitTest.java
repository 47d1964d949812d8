package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stored batch that makes more rows than the nodes hold waits for room, and is then applied whole. */
class PiecesAtTheLimitTest extends SmallEpochs {
    private static final int EVENTS = 8_000;
    private static final long MAX_ROW_BYTES = 330_000;

    private static final Ledger.Key SET = new Ledger.Key(Ledger.ACCOUNTS, "set");

    private List<Server> spare = List.of();
    private List<Reply> answers = List.of();
    private long whole;

    PiecesAtTheLimitTest() {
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
        answers = ask(leader(), batch("large", EVENTS));
        within(10, () -> state.arrears().any());
        whole = state.wholeEpoch();
        untilItWaits(MAX_ROW_BYTES);
    }

    @Test
    void readsGoOnAndAHigherLimitLetsItEnd() {
        assertThat(count((Reply.Row) read(ACCOUNT, whole))).isEqualTo(1);
        assertThat(status().problems()).anyMatch(line -> line.contains("'large'") && line.contains("wait for memory"));
        List<Reply> saved = setCountToOne();
        within(2, () -> !saved.isEmpty());
        assertThat(answers).isEmpty();

        world.servers.forEach(server -> server.handicaps.mostRowBytes = Long.MAX_VALUE);
        within(200, () -> !answers.isEmpty());
        assertThat(saved).singleElement().isInstanceOf(Reply.Saved.class);
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
        assertThat(count((Reply.Row) read(SET, state.committed()))).isOne();
    }

    @Test
    void afterARestartOfAllItStillWaitsAndTheLastWholeEpochCanBeRead() {
        List<Server> running = world.servers.stream().filter(Server::running).toList();
        running.forEach(Server::cutPower);
        running.forEach(Server::start);
        within(20, () -> running.stream().allMatch(Server::ready));
        untilItWaits(MAX_ROW_BYTES);

        assertThat(count((Reply.Row) read(ACCOUNT, whole))).isEqualTo(1);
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

    /** This one makes as much, so the batch soon waits again, a little further on. */
    @Test
    void aNewJobMayShowWhetherItMakesLess() {
        int before = applied();
        assertThat(answer(leader(), new Request.Deploy(0, LedgerJob.deployment(LedgerJob.version(5)))))
                .isInstanceOf(Reply.Done.class);
        untilItWaits(MAX_ROW_BYTES * 21 / 20);

        assertThat(applied()).isGreaterThan(before);
    }

    /** An add would be refused until the pieces have ended. */
    private List<Reply> setCountToOne() {
        var edit = new RowUpdate.Edit(Ledger.COUNT, false, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(SET.table(), SET.bytes(), false, List.of(edit)));
        return ask(owner(partition(SET)), new Request.Update(0, 0, 7, 1, Request.Update.CALLER_KEY, body));
    }

    private void untilItWaits(long belowBytes) {
        for (int before = -1; applied() > before; world.timeline.runFor(10 * SECOND)) before = applied();
        assertThat(applied()).isLessThan(EVENTS);
        assertThat(mostRowBytes()).isLessThanOrEqualTo(belowBytes);
    }

    private int applied() {
        return state.arrears().batch().map(StoredBatch::applied).orElse(EVENTS);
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
