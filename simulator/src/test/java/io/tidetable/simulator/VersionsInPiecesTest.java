package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Nobody can read a partial epoch, so pieces that write the same rows again and again take no more memory. */
class VersionsInPiecesTest extends SmallEpochs {
    private static final int EVENTS = 20_000;
    private static final int KEYS = 100;

    VersionsInPiecesTest() {
        super(Extra.NONE);
    }

    @Test
    void onlyTheLastWholeEpochAndTheNewestAreKept() {
        sendALargeBatch();
        long early = rowBytesOnceApplied(EVENTS / 10);

        assertThat(rowBytesOnceApplied(EVENTS * 9 / 10)).isLessThan(early * 11 / 10);
        assertThat(count((Reply.Row) read(ACCOUNT, state.wholeEpoch()))).isEqualTo(1);
    }

    private void sendALargeBatch() {
        serve();
        answer(leader(), move(0));
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < EVENTS; i++)
            events.writeBytes(Ledger.event("same-" + i % KEYS, ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2));
        ask(leader(), new Request.Produce(0, 0, move(0).source(), "large", 0, EVENTS, EVENTS, events.toByteArray()));
    }

    private long rowBytesOnceApplied(int events) {
        within(
                60,
                () -> state.arrears()
                        .batch()
                        .filter(batch -> batch.applied() >= events)
                        .isPresent());
        return world.servers.stream()
                .mapToLong(
                        server -> Objects.requireNonNull(server.incarnation()).rowBytes())
                .sum();
    }
}
