package io.tidetable.simulator.client;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/** A client that reads and updates, and keeps the two things of a session token: its highest epoch, and its stamps. */
final class Session {
    private final Clients clients;
    private final Dice dice;
    private final Connections connections;
    private final boolean unruly;
    private final long paceNanos;
    private final Map<Ledger.Key, Long> stamps = new HashMap<>();
    private final Map<Ledger.Key, Long> lastCounts = new HashMap<>();
    private long highestEpoch;
    private int steps;

    Session(Clients clients, boolean unruly) {
        this.clients = clients;
        this.dice = clients.dice;
        this.connections = new Connections(clients);
        this.unruly = unruly;
        this.paceNanos = dice.spread(12 * MILLI, 120 * MILLI);
    }

    void start() {
        if (!clients.active()) return;
        clients.later(paceNanos, this::start);
        if (connections.map() == null) return;
        Ledger.Key key = clients.anyKey();
        int choice = dice.between(0, 99);
        if (choice < 35) update(key);
        else if (choice < 65) read(key, needed(key), false, _ -> {});
        else if (choice < 85) read(expiring() ? clients.anyKey(Ledger.LATELY) : key, 0, false, _ -> {});
        else if (choice < 93) read(key, needed(key), false, this::readOthersAt);
        else if (choice < 97) readAgain();
        else sync();
        if (++steps % 32 == 0) readOnceSpread(key);
    }

    private void update(Ledger.Key key) {
        Write.Update.Kind kind =
                dice.chance(0.7) ? Write.Update.Kind.ADD : dice.pick(List.of(Write.Update.Kind.values()));
        var update = new Write.Update(clients.history, key, clients.world.now(), kind, dice.between(1, 999));
        if (dice.chance(0.15)) update.onlyIfCount = OptionalLong.of(lastCounts.getOrDefault(key, 0L));
        new UpdateTries(clients, connections, update, unruly).start(() -> {
            stamps.merge(key, update.epoch, Math::max);
            if (dice.chance(0.2)) read(key, needed(key), false, _ -> {});
            if (dice.chance(0.3)) readAsPool(key);
        });
    }

    /** A pool has no token, and its idle connections have old maps, so any node may be taken for the owner or the standby. */
    private void readAsPool(Ledger.Key key) {
        boolean ofStandby = dice.chance(0.3);
        int waitMillis = 3 * clients.world.setup.intervalMillis();
        for (Server server : clients.world.servers)
            connections.call(
                    server,
                    id -> {
                        var read = new Request.Read(
                                id, connections.cluster(), key.table(), key.bytes(), 0, false, waitMillis);
                        return ofStandby
                                ? read.from(ReadOptions.Copy.STANDBY).showing(ReadOptions.Updates.OWN, "")
                                : read.showing(ReadOptions.Updates.OWN, "");
                    },
                    answer -> {
                        if (answer.reply() instanceof Reply.Row row)
                            clients.history.ownReads.add(new History.OwnRead(key, answer.sentAt(), row.epoch()));
                    });
    }

    /** As a Redis port waits before it shows a new epoch. The pool's next read may go to any node. */
    private void readOnceSpread(Ledger.Key key) {
        int waitMillis = 3 * clients.world.setup.intervalMillis();
        connections.call(clients.anyServer(), id -> new Request.AwaitEpoch(id, highestEpoch + 1, waitMillis), _ -> {
            for (Server server : clients.world.servers) {
                ReadOptions.Copy copy = dice.chance(0.7) ? ReadOptions.Copy.STANDBY : ReadOptions.Copy.BORROWED;
                connections.call(
                        server,
                        id -> new Request.Read(
                                        id, connections.cluster(), key.table(), key.bytes(), 0, false, waitMillis)
                                .from(copy),
                        _ -> {});
            }
        });
    }

    private boolean expiring() {
        return Objects.requireNonNull(connections.map()).catalog().tables().size() > Ledger.LATELY && dice.chance(0.3);
    }

    private long needed(Ledger.Key key) {
        return Math.max(highestEpoch, stamps.getOrDefault(key, 0L));
    }

    /** The rest of a read of several keys. */
    private void readOthersAt(long epoch) {
        for (int keys = dice.between(1, 3); keys > 0; keys--) read(clients.anyKey(), epoch, true, _ -> {});
    }

    /** Asks for a recent read's epoch again, which by now may have another owner, or be gone. */
    private void readAgain() {
        List<History.Read> reads = clients.history.reads;
        if (reads.isEmpty()) return;
        History.Read earlier = reads.get(dice.between(Math.max(0, reads.size() - 40), reads.size() - 1));
        read(earlier.key(), earlier.epoch(), true, _ -> {});
    }

    private void read(Ledger.Key key, long epoch, boolean exact, LongConsumer then) {
        boolean ofCopy = !exact && dice.chance(0.2);
        boolean ofStandby = !ofCopy && dice.chance(0.3);
        Server server = ofCopy || (unruly && dice.chance(0.1))
                ? clients.anyServer()
                : ofStandby ? connections.standbyOf(key) : connections.ownerOf(key);
        int waitMillis = 3 * clients.world.setup.intervalMillis();
        connections.call(
                server,
                id -> {
                    var read = new Request.Read(
                            id, connections.cluster(), key.table(), key.bytes(), epoch, exact, waitMillis);
                    if (ofStandby) return read.from(ReadOptions.Copy.STANDBY);
                    return ofCopy ? read.from(ReadOptions.Copy.BORROWED) : read;
                },
                answer -> {
                    if (!(answer.reply() instanceof Reply.Row row)) {
                        if (ofStandby) connections.fetchStandbys();
                        else connections.refresh();
                        return;
                    }
                    long[] fields = row.found() ? Ledger.row(row.row(), 0, row.row().length) : null;
                    lastCounts.put(key, fields == null ? 0 : fields[Ledger.COUNT]);
                    // A read that names its epoch asks for no freshness: that comes with the read that chose the epoch.
                    boolean stale = row.stale() || exact;
                    clients.history.reads.add(
                            new History.Read(key, row.epoch(), fields, stale, answer.sentAt(), answer.arrivedAt()));
                    clients.history.sawEpoch(row.epoch());
                    highestEpoch = Math.max(highestEpoch, row.epoch());
                    if (row.stale() && dice.chance(0.2)) connections.refresh();
                    then.accept(row.epoch());
                });
    }

    private void sync() {
        int waitMillis = 3 * clients.world.setup.intervalMillis();
        connections.call(clients.anyServer(), id -> new Request.Sync(id, waitMillis), answer -> {
            if (!(answer.reply() instanceof Reply.AtEpoch at)) return;
            clients.history.syncs.add(new History.Sync(answer.sentAt(), at.epoch()));
            highestEpoch = Math.max(highestEpoch, at.epoch());
        });
    }
}
