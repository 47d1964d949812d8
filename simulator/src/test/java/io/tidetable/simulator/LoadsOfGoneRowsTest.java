package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The history of a nearly empty cluster holds many rows that it also deletes. */
class LoadsOfGoneRowsTest extends Script {
    private static final int BATCHES = 10;
    private static final int EVENTS = 2000;

    private long offset;
    private long mostRowBytes;

    LoadsOfGoneRowsTest() {
        super(Mode.FAULTS, withLargeFiles(5, 40));
    }

    @BeforeEach
    void openAndCloseAccounts() {
        serve();
        for (int batch = 0; batch < BATCHES; batch++) send(batch, 2);
        mostRowBytes = fullest();
        for (int batch = 0; batch < BATCHES; batch++) send(batch, Ledger.CLOSES_ACCOUNT);
    }

    @Test
    void itRestartsInTheMemoryThatItsRowsNeed() {
        restartWithin(mostRowBytes / 4);
        awaitLoads();
        assertThat(fullest()).isLessThan(mostRowBytes / 4);
        send(0, 2);
    }

    @Test
    void partitionsThatHaveShrunkGetNewBasesAndThenLoadWithoutRoomForTheirPeaks() {
        restartWithin(Long.MAX_VALUE);
        awaitLoads();
        world.timeline.runFor(10 * SECOND);

        restartWithin(fullest() * 3 / 2);

        awaitLoads();
    }

    @Test
    void aPartitionsPeakCountsAgainstMemoryUntilItsNewBaseIsRecorded() {
        world.servers.forEach(
                server -> server.handicaps.trafficClassDelayNanos[TrafficClass.BULK.ordinal()] = SECOND / 2);
        restartWithin(Long.MAX_VALUE);
        awaitLoads();
        long roomForLiveRows = fullest() * 3 / 2;
        world.servers.forEach(server -> server.handicaps.mostRowBytes = roomForLiveRows);
        world.timeline.runFor(SECOND / 2);
        assertThat(status().problems()).anyMatch(line -> line.contains("memory"));

        world.servers.forEach(server -> server.handicaps.trafficClassDelayNanos[TrafficClass.BULK.ordinal()] = 0);
        world.timeline.runFor(10 * SECOND);

        assertThat(status().problems()).noneMatch(line -> line.contains("memory"));
    }

    private void awaitLoads() {
        within(60, () -> state.layout().settled() && world.servers.stream().allMatch(Server::ready));
    }

    private void restartWithin(long rowBytes) {
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(server -> server.handicaps.mostRowBytes = rowBytes);
        world.servers.forEach(Server::start);
        world.timeline.runFor(2 * SECOND);
    }

    private void send(int batch, long amount) {
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < EVENTS; i++) {
            var account = new Ledger.Key(Ledger.ACCOUNTS, "%d-%0100d".formatted(batch, i));
            events.writeBytes(
                    Ledger.event("f" + i % 50, account, new Ledger.Key(Ledger.TARGETS, "t" + i % 50), amount));
        }
        var request =
                new Request.Produce(0, 0, move(0).source(), "s", offset, offset + EVENTS, EVENTS, events.toByteArray());
        offset += EVENTS;
        List<Reply> answer = produce(leader(), request);
        within(10, () -> !answer.isEmpty());
        assertThat(answer.getFirst()).isInstanceOf(Reply.Committed.class);
    }

    private long fullest() {
        return world.servers.stream()
                .mapToLong(
                        server -> Objects.requireNonNull(server.incarnation()).rowBytes())
                .max()
                .orElseThrow();
    }
}
