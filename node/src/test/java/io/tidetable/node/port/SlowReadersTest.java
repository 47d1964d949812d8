package io.tidetable.node.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.node.Station;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Many clients ask for more than their sockets hold, and read nothing. Each stays within the limits of one connection. */
@Timeout(60)
class SlowReadersTest {
    private static final int BUDGET_BYTES = 1 << 20;
    private static final int CLIENTS = 24;

    private final List<RawClient> clients = new ArrayList<>();
    private Station station;

    @AfterEach
    void closeAll() throws IOException {
        for (RawClient client : clients) client.close();
        station.close();
    }

    @Test
    void theBudgetCountsWhatAConnectionHoldsBeforeItIsPaused() throws IOException {
        start(16 << 10);

        askWithoutReading(1000);

        // A paused connection holds at least the replies that paused it.
        await().until(() -> station.clients.connections() <= BUDGET_BYTES / ReplyWriter.PAUSE.high());
    }

    @Test
    void aClientThatReadsGetsRepliesLargerThanTheBudgetWhileSlowReadersAreClosed() throws IOException {
        start(8 << 20);
        askWithoutReading(1);
        await().until(() -> station.clients.connections() == 1);

        RawClient reader = connect();
        for (int id = 1; id <= 5; id++) assertThat(reader.call(read(id))).isInstanceOf(Reply.Row.class);
    }

    private void start(int rowBytes) throws IOException {
        var setup = new Station.Setup();
        byte[] row = new byte[rowBytes];
        setup.node = (request, caller) -> caller.reply(new Reply.Row(request.id(), 1, false, 1, true, row));
        setup.limits = new ClientLimits(100, 100, 65_536, BUDGET_BYTES);
        station = new Station(setup);
    }

    private void askWithoutReading(int times) throws IOException {
        for (int i = 0; i < CLIENTS; i++) {
            RawClient client = connect();
            for (int id = 1; id <= times; id++) client.send(read(id));
            client.out.flush();
        }
    }

    private RawClient connect() throws IOException {
        var client = new RawClient(station.port());
        clients.add(client);
        client.hello("", "");
        return client;
    }

    private static Request read(long id) {
        return new Request.Read(id, 0, 1, new byte[] {1}, 0, false, 0);
    }
}
