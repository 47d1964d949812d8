package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few small events take far more memory than they shuffle, here because each makes a partition's first rows. */
class RowsOfOneEpochTest extends SmallEpochs {
    private static final int EVENTS = 40;
    private static final long ROOM_BYTES = 8000;

    private boolean overflowed;

    RowsOfOneEpochTest() {
        super(Extra.NONE, setup(5, 140, 2, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEpochIsGivenUpOnlyIfItFillsANode(boolean littleRoom) {
        serve();
        answer(leader(), move(0));
        if (littleRoom)
            for (Server server : world.servers)
                server.handicaps.mostRowBytes =
                        Objects.requireNonNull(server.incarnation()).rowBytes() + ROOM_BYTES;
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (!(message instanceof ToController.Overflowed)) return;
                overflowed = true;
                world.servers.forEach(server -> server.handicaps.mostRowBytes = Long.MAX_VALUE);
            }
        });
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < EVENTS; i++)
            events.writeBytes(Ledger.event(
                    "e" + i, new Ledger.Key(Ledger.ACCOUNTS, "a" + i), new Ledger.Key(Ledger.TARGETS, "t" + i), 2));
        var batch = new Request.Produce(0, 0, move(0).source(), "small", 0, EVENTS, EVENTS, events.toByteArray());

        assertThat(answer(leader(), batch)).isInstanceOf(Reply.Committed.class);
        assertThat(overflowed).isEqualTo(littleRoom);
    }
}
