package io.tidetable.simulator.client;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;

/**
 * A busy pool of Redis connections, as the nodes see it. It keeps no token, and asks ahead when the next epoch is revealed. It reads
 * all the time, and above all just before and at each reveal.
 */
final class Pool {
    private final Clients clients;
    private final Dice dice;
    private final Connections connections;
    private long announced;

    Pool(Clients clients) {
        this.clients = clients;
        dice = clients.dice;
        connections = new Connections(clients);
    }

    void start() {
        keepReading();
        askAhead();
    }

    private void keepReading() {
        if (!clients.active()) return;
        clients.later(clients.world.setup.intervalNanos() / 30, this::keepReading);
        read(1);
    }

    private void askAhead() {
        if (!clients.active()) return;
        connections.call(
                clients.anyServer(), id -> new Request.AwaitEpoch(id, announced + 1, waitMillis(), true), answer -> {
                    clients.later(10 * MILLI, this::askAhead);
                    if (!(answer.reply() instanceof Reply.AtEpoch at)) return;
                    announced = at.epoch();
                    read(4);
                    clients.world.timeline.after(at.revealedInNanos(), () -> read(4));
                });
    }

    private void read(int keys) {
        if (connections.map() == null) return;
        for (int i = 0; i < keys; i++) read(clients.anyKey());
    }

    private void read(Ledger.Key key) {
        ReadOptions.Copy copy =
                dice.chance(0.6) ? ReadOptions.Copy.OWNER : dice.pick(List.of(ReadOptions.Copy.values()));
        boolean own = copy != ReadOptions.Copy.BORROWED && dice.chance(0.5);
        var options = new ReadOptions(copy, own ? ReadOptions.Updates.OWN : ReadOptions.Updates.ANY, true, "");
        Server server = switch (copy) {
            case OWNER -> connections.ownerOf(key);
            case STANDBY -> connections.standbyOf(key);
            case BORROWED -> clients.anyServer();
        };
        connections.call(
                server,
                id -> new Request.Read(id, connections.cluster(), key.table(), key.bytes(), 0, false, waitMillis())
                        .with(options),
                answer -> {
                    if (answer.reply() instanceof Reply.Row row) record(key, own, row, answer);
                    else if (copy == ReadOptions.Copy.STANDBY) connections.fetchStandbys();
                    else connections.refresh();
                });
    }

    private void record(Ledger.Key key, boolean own, Reply.Row row, Connections.Answer answer) {
        long sentAt = answer.sentAt();
        long[] fields = row.found() ? Ledger.row(row.row(), 0, row.row().length) : null;
        clients.history.reads.add(new History.Read(key, row.epoch(), fields, row.stale(), sentAt, answer.arrivedAt()));
        clients.history.sawEpoch(row.epoch());
        if (own) clients.history.ownReads.add(new History.OwnRead(key, sentAt, row.epoch()));
        if (row.epoch() < announced && !row.stale()) clients.world.trace.count("pooled reads before a reveal", 1);
    }

    private int waitMillis() {
        return 3 * clients.world.setup.intervalMillis();
    }
}
