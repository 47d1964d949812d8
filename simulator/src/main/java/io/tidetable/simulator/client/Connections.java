package io.tidetable.simulator.client;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.netty.buffer.Unpooled;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.simulator.check.Invariant;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.Tokens;
import io.tidetable.simulator.time.Show;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.frame.RowList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One client's connections, and its map. A client can reach every machine, whichever side of a partition it is on. */
final class Connections {
    /** A call gets exactly one answer: the node's, a refusal if nothing listens, or else {@link Reply.Unknown}. */
    record Answer(Reply reply, long sentAt, long arrivedAt) {}

    private final Clients clients;
    private final World world;
    private final Map<Server, Deque<Call>> sending = new HashMap<>();
    private Reply.@Nullable ClusterMap map;
    private Reply.Standbys standbys = new Reply.Standbys(0, -1, List.of(), List.of());
    private boolean fetching;

    Connections(Clients clients) {
        this.clients = clients;
        this.world = clients.world;
    }

    Reply.@Nullable ClusterMap map() {
        if (map == null) fetchMap(() -> {});
        return map;
    }

    /** The map is only fetched after a failure, so clients keep coming to an owner that has been replaced. */
    void refresh() {
        if (!fetching) fetchMap(() -> {});
    }

    void fetchMap(Runnable then) {
        fetching = true;
        call(clients.anyServer(), Request.GetMap::new, answer -> {
            fetching = false;
            if (answer.reply instanceof Reply.ClusterMap fresh
                    && (map == null || fresh.generation() >= map.generation())) map = fresh;
            then.run();
        });
    }

    long cluster() {
        return Objects.requireNonNull(map).cluster();
    }

    Server ownerOf(Ledger.Key key) {
        return ownerOf(Partitioning.of(key.table(), key.bytes(), world.setup.partitions()));
    }

    /** A client that has not asked lately may come to any node that once was the standby, or is its owner now. */
    Server standbyOf(Ledger.Key key) {
        int partition = Partitioning.of(key.table(), key.bytes(), world.setup.partitions());
        int standby =
                partition < standbys.standbys().size() ? standbys.standbys().get(partition) : -1;
        return standby < 0
                ? clients.anyServer()
                : world.serverAt(standbys.addresses().get(standby));
    }

    void fetchStandbys() {
        call(clients.anyServer(), Request.GetStandbys::new, answer -> {
            if (answer.reply instanceof Reply.Standbys fresh && fresh.routingVersion() >= standbys.routingVersion())
                standbys = fresh;
        });
    }

    Server ownerOf(int partition) {
        Reply.ClusterMap known = Objects.requireNonNull(map);
        int owner = known.owners().get(partition);
        return owner < 0
                ? clients.anyServer()
                : world.serverAt(known.nodes().get(owner).address());
    }

    void call(Server server, LongFunction<Request> request, Consumer<Answer> then) {
        Call call = new Call(server, request.apply(clients.nextRequestId()), then);
        long patience = 4 * world.setup.intervalNanos() + SECOND;
        world.timeline.after(patience, () -> call.finish(new Reply.Unknown(call.request.id(), "timed out")));
        if (clients.mishap()) {
            if (clients.dice.chance(0.5))
                world.timeline.after(clients.dice.spread(MILLI, 5 * SECOND), () -> send(call));
        } else {
            send(call);
        }
    }

    private void send(Call call) {
        Deque<Call> queue = sending.computeIfAbsent(call.server, _ -> new ArrayDeque<>());
        queue.add(call);
        if (queue.size() == 1) clients.later(latency(), () -> deliver(call.server, queue));
    }

    private void deliver(Server server, Deque<Call> queue) {
        if (server.running() && !server.awake()) {
            server.onWake(() -> clients.later(latency(), () -> deliver(server, queue)));
            return;
        }
        while (!queue.isEmpty()) queue.remove().arrive();
    }

    private long latency() {
        return world.setup.delays().networkNanos();
    }

    private final class Call implements Caller {
        final Server server;
        final Request request;
        final Consumer<Answer> then;
        final long sentAt = world.now();
        long arrivedAt;

        @Nullable
        Incarnation taker;

        boolean answered;
        boolean finished;

        Call(Server server, Request request, Consumer<Answer> then) {
            this.server = server;
            this.request = request;
            this.then = then;
        }

        void arrive() {
            arrivedAt = world.now();
            taker = server.incarnation();
            if (taker == null || !taker.alive()) {
                clients.later(latency(), () -> finish(new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "down")));
                return;
            }
            world.trace.note(
                    request.id(), () -> "client > " + server + " " + Show.of(request) + " " + Tokens.of(request));
            for (Invariant invariant : clients.invariants) invariant.arrived(server, request);
            if (!answerInBatch(taker)) taker.node().handle(request, this);
        }

        /** As the client port does with each read. */
        private boolean answerInBatch(Incarnation node) {
            if (!(request instanceof Request.Read read)) return false;
            if (read.id() % 2 == 0) {
                askInList(node, read);
                return true;
            }
            byte[] frame = Request.CODEC.encode(request);
            Lookups batch = clients.lookups;
            batch.clear();
            clients.frames.clear();
            if (clients.frames.add(Unpooled.wrappedBuffer(frame), 0, frame.length))
                node.node().read(batch);
            if (batch.replyEnd(0) == 0) return false;
            world.trace.count("reads answered in a batch", 1);
            reply(Reply.CODEC.decode(Arrays.copyOfRange(batch.replies.bytes(), Integer.BYTES, batch.replyEnd(0))));
            return true;
        }

        /** As a client does with the reads of several keys, and a gateway with all. */
        private void askInList(Incarnation node, Request.Read read) {
            byte[] head = new byte[ReadList.MAX_HEAD_BYTES];
            int headEnd = ReadList.putHead(head, 0, 0, read.epoch(), read.exact(), read.key().length);
            var listed = new Request.ReadRows(
                    read.id(),
                    read.cluster(),
                    read.options(),
                    List.of(new Request.ReadTarget(read.table(), read.fields())),
                    Packed.concat(Arrays.copyOf(head, headEnd), read.key()));
            node.node().handle(listed, this);
        }

        private void answerFromList(Reply.Rows rows) {
            if (rows.answered() == 0) {
                Objects.requireNonNull(taker).node().handle(request, this);
                return;
            }
            var in = new PackedReader(rows.rows(), 0, rows.rows().length);
            boolean found = in.varint() >= RowList.FOUND;
            byte[] row = Arrays.copyOfRange(rows.rows(), in.position(), in.end());
            world.trace.count("reads answered in a list", 1);
            reply(new Reply.Row(rows.id(), rows.epoch(), rows.stale(), rows.catalogVersion(), found, row));
        }

        @Override
        public void reply(Reply reply) {
            if (reply instanceof Reply.Rows rows) {
                answerFromList(rows);
                return;
            }
            if (taker == null || !taker.alive()) return;
            if (answered || reply.id() != request.id())
                throw new Violation("Wire", "a second or stray answer to " + Show.of(request) + ": " + Show.of(reply));
            answered = true;
            world.trace.note(Arrays.hashCode(Reply.CODEC.encode(reply)), () -> server + " > client " + Show.of(reply));
            if (request instanceof Request.Read read
                    && read.options().copy() == ReadOptions.Copy.STANDBY
                    && reply instanceof Reply.Row) world.trace.count("reads answered for a standby", 1);
            for (Invariant invariant : clients.invariants) invariant.answered(server, request, reply);
            if (!clients.mishap()) clients.later(latency(), () -> finish(reply));
        }

        @Override
        public String account() {
            return "";
        }

        void finish(Reply reply) {
            if (finished) return;
            finished = true;
            then.accept(new Answer(reply, sentAt, arrivedAt));
        }
    }
}
