package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Rows expire in partitions that get no more input. */
class QuietStandbysTest extends Script {
    QuietStandbysTest() {
        super(
                Mode.FAULTS,
                Extra.NONE,
                job -> job.table("visits").expireAfter(Duration.ofSeconds(10)).integer("count"),
                setup(5, 5, 2, false));
    }

    @Test
    void standbysFreeThemAsTheirOwnersDo() {
        serve();
        var edit = new RowUpdate.Edit(0, true, Ledger.varint(2));
        for (int row = 0; row < 2000; row++) {
            var key = new Ledger.Key(state.job().catalog().tableIndex("visits"), "%01000d".formatted(row));
            byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), false, List.of(edit)));
            ask(owner(partition(key)), new Request.Update(0, 0, 7, row, Request.Update.CALLER_KEY, body));
        }
        world.timeline.runFor(3 * SECOND);
        long full = rowBytes();
        assertThat(full).isGreaterThan(2 * 2000 * 1000);

        world.timeline.runFor(200 * SECOND);

        assertThat(rowBytes()).isLessThan(full / 10);
    }

    private long rowBytes() {
        return world.servers.stream()
                .mapToLong(
                        server -> Objects.requireNonNull(server.incarnation()).rowBytes())
                .sum();
    }
}
