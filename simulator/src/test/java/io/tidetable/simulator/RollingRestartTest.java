package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node in turn hands over as it does at SIGTERM or SIGUSR1, stops, and starts again, under load. */
class RollingRestartTest extends Script {
    private final NavigableSet<Long> opened = new TreeSet<>();
    private final Set<Long> committed = new HashSet<>();

    /** By offset, the replies to its latest try. */
    private final List<List<Reply>> sent = new ArrayList<>();

    private int door;

    RollingRestartTest() {
        super(Mode.FAULTS, setup(6, 24, 2, true));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void noEpochIsAbortedAndNoReadIsStale(boolean waitsForStatus, boolean returning) {
        try (trial) {
            serve();
            world.timeline.every(50 * MILLI, this::produce);
            world.timeline.runFor(2 * SECOND);
            untilSent(ToExecutor.Tick.class, this::watchEpochs);
            List<List<Reply>> reads = new ArrayList<>();
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 1000);
            world.timeline.every(20 * MILLI, () -> reads.add(ask(owner(partition(ACCOUNT)), read)));

            for (Server node : world.servers) {
                restart(node, returning);
                if (waitsForStatus) awaitReadyForRestart();
                else {
                    world.timeline.runFor(5 * SECOND);
                    trial.awaitWhole();
                }
            }

            assertThat(reads.stream().flatMap(List::stream))
                    .filteredOn(Reply.Row.class::isInstance)
                    .hasSizeGreaterThan(1000)
                    .noneMatch(reply -> ((Reply.Row) reply).stale());
            assertThat(committed).containsAll(opened.headSet(state.committed()));
            assertThat(acknowledged()).isGreaterThan(sent.size() - 20);
        }
    }

    @Test
    void aStoppingControllerKeepsTheLeadUntilItsProducersHaveMoved() {
        serve();
        Server stopping = leader();
        door = world.servers.indexOf(stopping);
        world.timeline.every(50 * MILLI, this::produce);
        world.timeline.runFor(5 * SECOND);

        ask(stopping, new AdminRequest.HandOver(0, stopping.name));
        within(2, () -> state.nodes().stopping(stopping.name));
        world.timeline.runFor(state.intervalNanos() * 3 / 2);

        assertThat(world.servers.get(door)).isNotEqualTo(stopping);
        assertThat(world.control.leader()).contains(stopping);
        within(3, () -> !state.controller().name().equals(stopping.name));
    }

    @Test
    void aDrainedNodeHandsOnItsProducersSoThatItsEndMakesNoReadStale() {
        serve();
        Server leaving = follower();
        door = world.servers.indexOf(leaving);
        world.timeline.every(50 * MILLI, this::produce);
        world.timeline.runFor(2 * SECOND);
        answer(leader(), new AdminRequest.Drain(0, leaving.name, true));
        within(30, () -> !state.placed(leaving.name));
        assertThat(world.servers.get(door)).isNotEqualTo(leaving);

        leaving.kill();

        for (int read = 0; read < 100; read++) {
            var request = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 1000);
            assertThat(((Reply.Row) answer(owner(partition(ACCOUNT)), request)).stale())
                    .isFalse();
            world.timeline.runFor(20 * MILLI);
        }
    }

    /** Later in the interval, a move would void the input that has been routed for the next tick. The control log's own time is not counted. */
    @Test
    void partitionsMoveJustAfterACommit() {
        serve();
        world.timeline.every(50 * MILLI, this::produce);
        world.timeline.runFor(2 * SECOND);
        List<Long> afterCommitNanos = new ArrayList<>();
        world.watch(new Watcher() {
            private long epoch = state.committed();
            private long routingVersion = state.routingVersion();
            private long decidedNanos;
            private long idleNanos;
            private int records;

            @Override
            public void proposed(byte[] record) {
                idleNanos += world.now() - decidedNanos;
                records++;
            }

            @Override
            public void committed(byte[] record) {
                decidedNanos = world.now();
                if (epoch != state.committed()) idleNanos = records = 0;
                if (routingVersion != state.routingVersion()) {
                    // The record of the drain itself comes before the first moves.
                    assertThat(records).isLessThanOrEqualTo(afterCommitNanos.isEmpty() ? 2 : 1);
                    afterCommitNanos.add(idleNanos);
                }
                epoch = state.committed();
                routingVersion = state.routingVersion();
            }
        });

        Server leaving = follower();
        answer(leader(), new AdminRequest.Drain(0, leaving.name, true));
        within(30, () -> !state.placed(leaving.name));

        assertThat(afterCommitNanos).hasSizeGreaterThan(1).allMatch(nanos -> nanos < MILLI);
    }

    /** Its producers then have the rest of the interval to reach another node. */
    @Test
    void aDrainBeginsJustAfterACommit() {
        serve();
        world.timeline.every(50 * MILLI, this::produce);
        world.timeline.runFor(2 * SECOND);
        long epoch = state.committed();
        within(1, () -> state.committed() > epoch);
        world.timeline.runFor(300 * MILLI);
        long before = state.committed();

        answer(leader(), new AdminRequest.Drain(0, follower().name, true));

        assertThat(state.committed()).isGreaterThan(before);
    }

    private void restart(Server node, boolean returning) {
        answer(node, new AdminRequest.HandOver(0, node.name, returning));
        within(30, () -> !state.placed(node.name) && !state.controller().name().equals(node.name));
        world.timeline.runFor(100 * MILLI);
        untilSent(ToExecutor.Opening.class, () -> {});
        node.kill();
        within(1, () -> state.member(node.name) == null);
        node.start();
        within(10, node::ready);
    }

    private void awaitReadyForRestart() {
        assertThat(status().readyForRestart()).isFalse();
        trial.await(() -> status().readyForRestart() ? "" : "the next node may not be restarted");
        assertThat(status().healthy()).isTrue();
        assertThat(world.servers).allSatisfy(server -> assertThat(owned(server)).isBetween(1L, 6L));
    }

    /** Like the Java client, it sends all that is unacknowledged to the next node once one refuses. */
    private void produce() {
        int from = acknowledged();
        if (sent.stream().skip(from).flatMap(List::stream).anyMatch(Reply.Refused.class::isInstance)) {
            door = (door + 1) % world.servers.size();
            for (int offset = from; offset < sent.size(); offset++)
                sent.set(offset, ask(world.servers.get(door), move(offset)));
        }
        sent.add(ask(world.servers.get(door), move(sent.size())));
    }

    private int acknowledged() {
        return (int) sent.stream()
                .takeWhile(replies -> !replies.isEmpty() && !(replies.getFirst() instanceof Reply.Refused))
                .count();
    }

    private void watchEpochs() {
        world.timeline.after(
                0,
                () -> world.watch(new Watcher() {
                    @Override
                    public void sent(Server from, Server to, Message message) {
                        if (message instanceof ToExecutor.Opening opening)
                            opened.add(opening.epoch().epoch());
                    }

                    @Override
                    public void committed(byte[] record) {
                        committed.add(state.committed());
                    }
                }));
    }
}
