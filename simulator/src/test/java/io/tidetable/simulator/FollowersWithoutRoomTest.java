package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes cannot hold what seven did, and wait for room rather than be ended by their system. */
class FollowersWithoutRoomTest extends Script {
    private static final int EVENTS = 3000;

    private List<Server> lost = List.of();
    private long mostRowBytes;

    FollowersWithoutRoomTest() {
        super(Mode.FAULTS, withoutStandbys(7, 140, 2));
    }

    @BeforeEach
    void writeToAllPartitions() {
        serve();
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < EVENTS; i++)
            events.writeBytes(Ledger.event("f" + i, account(i), new Ledger.Key(Ledger.TARGETS, "t" + i), 2));
        var batch = new Request.Produce(0, 0, move(0).source(), "fill", 0, EVENTS, EVENTS, events.toByteArray());
        assertThat(answer(leader(), batch)).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(10 * SECOND);
        mostRowBytes = fullest();
        lost = world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .limit(2)
                .toList();
    }

    @Test
    void theyLoadNoMoreThanTheirMemoryHoldsAndGoOnWhenTheLostNodesAreBack() {
        long limit = mostRowBytes * 100 / 85;
        long largestPartitionBytes = mostRowBytes / 12;
        world.servers.forEach(server -> server.handicaps.mostRowBytes = limit);
        lost.forEach(Server::kill);

        // A step of a load is begun while any room is left, and here that is a whole partition.
        assertThat(world.timeline.runUntil(() -> fullest() > limit + largestPartitionBytes, 20 * SECOND))
                .isFalse();
        assertThat(status().problems()).anyMatch(line -> line.contains("memory has no room for all its partitions"));
        assertThat(readsOfActivePartitions()).isGreaterThan(EVENTS / 20);
        lost.forEach(Server::start);
        untilAllRowsAreServed();
    }

    @Test
    void whatOneCannotLoadGoesToThoseWithRoom() {
        Server small = leader();
        small.handicaps.mostRowBytes = rowBytes(small);
        long owned = owned(small);
        lost.forEach(Server::kill);

        untilAllRowsAreServed();
        assertThat(owned(small)).isEqualTo(owned);
    }

    /** A partition's request ids are loaded with its rows. */
    @Test
    void oneWhoseHeapIsExhaustedLoadsNothing() {
        Server small = leader();
        small.handicaps.heapExhausted = true;
        long owned = owned(small);
        lost.forEach(Server::kill);

        untilAllRowsAreServed();
        assertThat(owned(small)).isEqualTo(owned);
    }

    private void untilAllRowsAreServed() {
        world.timeline.runFor(2 * SECOND);
        within(
                60,
                () -> IntStream.range(0, state.partitions())
                        .allMatch(partition -> state.settled(partition) && !state.needsRepair(partition)));
        assertThat(readsOfActivePartitions()).isEqualTo(EVENTS / 10);
    }

    /** Checks every tenth account, if its partition has a working owner. Returns how many those were. */
    private int readsOfActivePartitions() {
        int reads = 0;
        for (int i = 0; i < EVENTS; i += 10) {
            if (!state.settled(partition(account(i)))) continue;
            assertThat(SmallEpochs.count((Reply.Row) read(account(i), state.committed())))
                    .isEqualTo(1);
            reads++;
        }
        return reads;
    }

    private static Ledger.Key account(int number) {
        return new Ledger.Key(Ledger.ACCOUNTS, "a" + number);
    }

    private long fullest() {
        return world.servers.stream()
                .filter(Server::running)
                .mapToLong(FollowersWithoutRoomTest::rowBytes)
                .max()
                .orElseThrow();
    }

    private static long rowBytes(Server server) {
        return Objects.requireNonNull(server.incarnation()).rowBytes();
    }
}
