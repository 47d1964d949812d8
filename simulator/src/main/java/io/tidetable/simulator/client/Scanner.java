package io.tidetable.simulator.client;

import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.Alarms;
import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.TimedRows;
import io.tidetable.simulator.time.Show;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import io.tidetable.wire.TopRows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Reads every table and every stream's position at one epoch, as an export does. Any failure ends the try. */
public final class Scanner {
    private static final int LEASE_MILLIS = 5000;

    private record Top(int table, List<Integer> partitions, TopRows.Order order, int limit, List<TopRows.Entry> rows) {}

    private final List<Top> tops = new ArrayList<>();
    private final Clients clients;
    private final Connections connections;
    private final long scan;
    private final Map<Ledger.Key, long[]> rows = new LinkedHashMap<>();
    private final Map<String, Long> offsets = new TreeMap<>();
    private final TimedRows timed = new TimedRows();
    private int deadLetters;
    private int waiting;
    private String failure = "";
    private boolean finished;

    public Scanner(Clients clients) {
        this.clients = clients;
        this.connections = new Connections(clients);
        this.scan = clients.nextRequestId();
        connections.fetchMap(this::chooseEpoch);
    }

    public boolean finished() {
        return finished;
    }

    /** Empty if the scan is in the history. */
    public String failure() {
        return failure;
    }

    private void chooseEpoch() {
        if (connections.map() == null) {
            fail("no map");
            return;
        }
        int waitMillis = 3 * clients.world.setup.intervalMillis();
        ask(connections.ownerOf(0), id -> new Request.Sync(id, waitMillis), Reply.AtEpoch.class, at -> pin(at.epoch()));
    }

    private void pin(long epoch) {
        List<Server> owners = IntStream.range(0, clients.world.setup.partitions())
                .mapToObj(connections::ownerOf)
                .distinct()
                .toList();
        for (Server owner : owners) {
            ask(owner, id -> new Request.Pin(id, scan, epoch, LEASE_MILLIS), Reply.Done.class, _ -> {
                if (waiting == 0) readAll(epoch, owners);
            });
        }
    }

    private void readAll(long epoch, List<Server> owners) {
        Runnable done = () -> {
            if (waiting > 0) return;
            finished = true;
            tops.forEach(this::compare);
            clients.history.scans.add(new History.Scan(epoch, rows, deadLetters, offsets, timed));
            for (Server owner : owners) connections.call(owner, id -> new Request.Pin(id, scan, epoch, 0), _ -> {});
        };
        readStreams(owners.getFirst(), 0, done);
        for (int partition = 0; partition < clients.world.setup.partitions(); partition++)
            readParts(partition, Ledger.DEAD_LETTERS, 0, done);
        for (Server owner : owners) readTop(owner, done);
    }

    private void readParts(int partition, int table, long rank, Runnable done) {
        var order = new Request.Query.FromRank(rank);
        ask(
                connections.ownerOf(partition),
                query(table, List.of(partition), order, Request.Query.UNLIMITED),
                Reply.Parts.class,
                reply -> {
                    reply.parts().forEach(part -> take(table, part.rows()));
                    if (!reply.parts().getLast().isLast())
                        readParts(partition, table, reply.parts().getLast().next(), done);
                    else if (table < lastTable()) readParts(partition, table + 1, 0, done);
                    else done.run();
                });
    }

    private void readTop(Server owner, Runnable done) {
        List<Integer> owned = IntStream.range(0, clients.world.setup.partitions())
                .filter(partition -> connections.ownerOf(partition).equals(owner))
                .boxed()
                .toList();
        if (owned.isEmpty()) return;
        int table = clients.dice.between(Ledger.ACCOUNTS, Ledger.RECEIPTS);
        var order = new TopRows.Order(clients.dice.between(0, 1), clients.dice.chance(0.5));
        int limit = clients.dice.between(1, 10);
        ask(owner, query(table, owned, new Request.Query.ByField(order), limit), Reply.Top.class, reply -> {
            tops.add(new Top(table, owned, order, limit, reply.rows()));
            done.run();
        });
    }

    private LongFunction<Request> query(int table, List<Integer> partitions, Request.Query.Order order, int limit) {
        return id -> new Request.Query(
                id, new Request.Query.Pinned(scan), Selection.allOf(table, false), partitions, order, limit);
    }

    /** An ordered query must give the first rows of the sorted scan. */
    private void compare(Top top) {
        Comparator<Ledger.Key> ascending =
                Comparator.comparingLong(key -> Objects.requireNonNull(rows.get(key))[top.order.field()]);
        List<String> sorted = rows.keySet().stream()
                .filter(key -> key.table() == top.table
                        && top.partitions.contains(
                                Partitioning.of(top.table, key.bytes(), clients.world.setup.partitions())))
                .sorted((top.order.descending() ? ascending.reversed() : ascending).thenComparing(Ledger.Key::name))
                .limit(top.limit)
                .map(Ledger.Key::name)
                .toList();
        List<String> given = top.rows.stream()
                .map(row -> new String(row.key(), StandardCharsets.UTF_8))
                .toList();
        if (!given.equals(sorted)) throw new Violation("P3Whole", "a query gave " + given + ", and a scan " + sorted);
    }

    private void readStreams(Server server, int first, Runnable done) {
        ask(server, id -> new Request.ScanStreams(id, scan, first), Reply.Streams.class, page -> {
            page.streams().forEach(stream -> offsets.put(stream.stream(), stream.nextOffset()));
            if (page.streams().isEmpty()) done.run();
            else readStreams(server, first + page.streams().size(), done);
        });
    }

    private int lastTable() {
        return Objects.requireNonNull(connections.map()).catalog().hasTimers() ? Alarms.HELD : Ledger.RECEIPTS;
    }

    private void take(int table, byte[] bytes) {
        for (PackedReader in = new PackedReader(bytes, 0, bytes.length); in.hasMore(); ) {
            int keyBytes = in.length();
            var key = new Ledger.Key(table, new String(bytes, in.skip(keyBytes), keyBytes, StandardCharsets.UTF_8));
            int from = in.skip(in.length());
            if (timed.take(key, bytes, from, in.position())) continue;
            if (table == Ledger.DEAD_LETTERS) deadLetters++;
            else if (rows.put(key, Ledger.row(bytes, from, in.position())) != null)
                throw new Violation("P3Whole", "a scan gave " + key + " twice");
        }
    }

    private <R extends Reply> void ask(Server server, LongFunction<Request> request, Class<R> kind, Consumer<R> then) {
        waiting++;
        connections.call(server, request, answer -> {
            waiting--;
            if (finished) return;
            if (kind.isInstance(answer.reply())) then.accept(kind.cast(answer.reply()));
            else fail(server + " answered " + Show.of(answer.reply()));
        });
    }

    private void fail(String why) {
        failure = why;
        finished = true;
    }
}
