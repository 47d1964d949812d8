package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.storage.io.Disk;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One disk loses more copies than its node can look at in one beat. */
class ManyDamagedCopiesTest extends Script {
    private static final int PARTITIONS = 2048;

    ManyDamagedCopiesTest() {
        super(Mode.FAULTS, withLargeFiles(5, PARTITIONS));
    }

    @Test
    void statusIsUnhealthyFromTheFindUntilTheRepair() throws IOException {
        serve();
        var events = new ByteArrayOutputStream();
        int count = 2 * PARTITIONS;
        for (int n = 0; n < count; n++)
            events.writeBytes(Ledger.event(
                    "e" + n, new Ledger.Key(Ledger.ACCOUNTS, "a" + n), new Ledger.Key(Ledger.TARGETS, "t" + n), 2));
        int source = state.job().catalog().sourceIndex("moves");
        answer(leader(), new Request.Produce(0, 0, source, "s", 0, count, count, events.toByteArray()));
        world.timeline.runFor(SECOND);
        Server victim = follower();
        long routingVersion = state.routingVersion();
        try (Disk disk = victim.drive().mount()) {
            for (String name : disk.list()) if (name.startsWith("lineage-")) disk.delete(name);
        }
        within(60, () -> victim.damage.count() > 0);
        long deadline = world.now() + 60 * SECOND;
        for (Status status = status(); !status.healthy() || status.problems().isEmpty(); status = status()) {
            assertThat(world.now()).isLessThan(deadline);
            world.timeline.runFor(20 * MILLI);
        }
        assertThat(state.routingVersion()).isGreaterThan(routingVersion);
        assertThat(IntStream.range(0, PARTITIONS)
                        .filter(p ->
                                state.head(p) > 0 && state.placement(p).inSync().contains(victim.name)))
                .isNotEmpty()
                .noneMatch(p -> victim.incarnation().chunks().inventory(p).isEmpty());
    }
}
