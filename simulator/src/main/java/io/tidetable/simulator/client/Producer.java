package io.tidetable.simulator.client;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.batch.TimeRules;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one stream. It pipelines batches to one node, and after any failure resends with other boundaries, often elsewhere. */
final class Producer {
    private static final int MAX_UNCOMMITTED = 40;

    private final Clients clients;
    private final Dice dice;
    private final Connections connections;
    private final String stream;
    private final boolean unruly;
    private final long paceNanos;
    private final List<Write.Event> events = new ArrayList<>();
    private final boolean reports;
    private final List<ProgressContact> formerContacts = new ArrayList<>();
    private @Nullable ProgressContact contact;
    private Server server;
    private int committed;
    private int sent;
    private int rewinds;
    private long lostNodeAt = Write.NEVER;

    /** It accepts dead letters for the events before this offset, since one of them has been refused as late. */
    private int acceptsLateTo;

    /** @param reports whether it gives progress reports. It then keeps to one node for as long as that takes its input. */
    Producer(Clients clients, String stream, boolean unruly, boolean reports) {
        this.reports = reports;
        this.clients = clients;
        this.dice = clients.dice;
        this.connections = new Connections(clients);
        this.stream = stream;
        this.unruly = unruly;
        this.paceNanos = dice.spread(100 * Timeline.MILLI, 600 * Timeline.MILLI);
        this.server = clients.anyServer();
        if (reports) keepContact();
    }

    private void keepContact() {
        if (contact != null && contact.wasAsked()) leaveFormer(events.size());
        if (!clients.active() && committed == events.size()) {
            if (contact != null) formerContacts.add(contact);
            leaveFormer(0);
            return;
        }
        clients.later(50 * Timeline.MILLI, this::keepContact);
        Reply.ClusterMap map = connections.map();
        if (map == null || map.nodes().isEmpty()) return;
        if (contact != null
                && !contact.failed()
                && map.nodes().stream().anyMatch(node -> node.address().equals(server.name))) {
            lostNodeAt = Write.NEVER;
            if (!server.awake() || !server.ready()) connections.fetchMap(() -> {});
            return;
        }
        connections.refresh();
        if (lostNodeAt == Write.NEVER) lostNodeAt = clients.world.now();
        if (contact != null && clients.world.now() - lostNodeAt < clients.moveNanos()) return;
        lostNodeAt = Write.NEVER;
        if (contact != null) formerContacts.add(contact);
        server = clients.world.serverAt(dice.pick(map.nodes()).address());
        contact = new ProgressContact(
                clients,
                server,
                new StreamId(source(), stream),
                offset -> offset < events.size() ? events.get((int) offset).sentAt : clients.world.now());
        rewinds++;
        sent = committed;
        sendRest();
    }

    private void leaveFormer(long offset) {
        formerContacts.forEach(former -> former.leave(offset));
        formerContacts.clear();
    }

    private void sendRest() {
        for (int to; sent < events.size(); sent = to) {
            to = Math.min(events.size(), sent + (int) dice.spread(2, 20));
            send(server, sent, to, rewinds);
        }
    }

    void start() {
        if (!clients.active() && committed == events.size()) return;
        clients.later(paceNanos, this::start);
        if (connections.map() == null) return;
        if (clients.active() && events.size() - committed < MAX_UNCOMMITTED) {
            for (int count = dice.between(1, 4); count > 0; count--) make();
        }
        sendRest();
        if (unruly && clients.active() && dice.chance(0.2)) hedge();
        if (unruly && committed > 0 && dice.chance(0.03)) forge();
        if (clients.active() && dice.chance(0.03)) askPosition();
    }

    private void make() {
        long amount =
                dice.chance(0.1) ? dice.pick(List.of(Ledger.CLOSES_ACCOUNT, Ledger.THROWS)) : dice.between(2, 999);
        events.add(new Write.Event(
                clients.history,
                clients.anyKey(Ledger.ACCOUNTS),
                clients.world.now(),
                new Write.Event.Place(stream, events.size()),
                clients.targetFor(amount),
                amount));
        List<ProgressContact> counting = Stream.concat(Stream.ofNullable(contact), formerContacts.stream())
                .filter(ProgressContact::counts)
                .toList();
        events.getLast().countsAtOnce = !counting.isEmpty();
        events.getLast().lastAskedAt = () ->
                counting.stream().mapToLong(ProgressContact::askedAt).max().orElseThrow();
        clients.owe(1);
    }

    /** A second attempt through any node, over offsets that may be committed, in flight or both. */
    private void hedge() {
        int from = Math.max(0, dice.between(committed - 3, events.size() - 1));
        if (from < events.size()) send(clients.anyServer(), from, dice.between(from + 1, events.size()), -1);
    }

    /** What a producer does after a crash. An answer from the past would have it put new events at used offsets. */
    private void askPosition() {
        int acknowledged = committed;
        Consumer<Connections.Answer> check = answer -> {
            if (answer.reply() instanceof Reply.Committed at && at.nextOffset() < acknowledged)
                throw new Violation("P4Session", stream + " is at " + acknowledged + ", not at " + at.nextOffset());
        };
        connections.call(
                clients.anyServer(),
                id -> new Request.Produce(id, connections.cluster(), source(), stream, 0, 0, 0, new byte[0]),
                check);
    }

    /** Another event at an offset that is committed. The model expects no trace of it. */
    private void forge() {
        int at = dice.between(Math.max(0, committed - 3), committed - 1);
        byte[] event = Ledger.event("forged", events.get(at).key, events.get(at).target, 7);
        connections.call(
                clients.anyServer(),
                id -> new Request.Produce(id, connections.cluster(), source(), stream, at, at + 1, 1, event),
                answer -> {
                    if (answer.reply() instanceof Reply.Committed)
                        throw new Violation("P2Once", "another event at " + at + " of " + stream + " was 'committed'");
                });
    }

    private void send(Server to, int from, int end, int attempt) {
        List<Write.Event> batch = List.copyOf(events.subList(from, end));
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        for (Write.Event event : batch) {
            event.tries++;
            packed.writeBytes(event.packed());
        }
        byte[] bytes = packed.toByteArray();
        // A batch behind a gap is no input yet, so it only counts as having arrived when it is known to have.
        boolean mayWait = unruly && from > committed;
        ProgressContact through = contact;
        boolean standalone = (from + end) % 3 == 0;
        var rules = new TimeRules(from < acceptsLateTo ? TimeRules.Late.ACCEPTED : TimeRules.Late.REFUSED, true);
        connections.call(
                to,
                id -> new Request.Produce(
                        id,
                        connections.cluster(),
                        source(),
                        stream,
                        from,
                        end,
                        batch.size(),
                        bytes,
                        0,
                        StreamState.NONE,
                        BatchOptions.PLAIN.withTimeRules(rules).withStandalone(standalone)),
                answer -> {
                    if (answer.reply() instanceof Reply.Refused refused && refused.reason() == Refusal.LATE) {
                        clients.world.trace.count("batches refused as late", 1);
                        acceptsLateTo = events.size();
                    }
                    Reply reply = answer.reply() instanceof Reply.Uncompared resend ? resend.stream() : answer.reply();
                    // A standalone batch may be refused whole. Its sender then goes on from where the stream stands.
                    if (reply instanceof Reply.Committed done)
                        acknowledge(
                                done,
                                standalone && answer.reply() instanceof Reply.Uncompared
                                        ? (int) Math.min(end, done.nextOffset())
                                        : end,
                                mayWait ? clients.world.now() : answer.arrivedAt());
                    if (through != null && answer.reply() instanceof Reply.Committed && batch.getLast().tries == 1)
                        through.committedThrough();
                    if (attempt == rewinds && end > committed) rewind(answer.reply(), batch);
                });
    }

    private void acknowledge(Reply.Committed done, int end, long arrivedAt) {
        clients.history.sawEpoch(done.epoch());
        for (Reply.Mark mark : done.marks()) {
            if (mark.to() > events.size()) throw new Violation("P2Once", mark + " holds events that were never sent");
            for (long offset = mark.from(); offset < mark.to(); offset++) events.get((int) offset).epoch = mark.epoch();
        }
        for (; committed < end; committed++) {
            events.get(committed).acknowledge(arrivedAt, clients.world.now());
            clients.owe(-1);
        }
        sent = Math.max(sent, committed);
    }

    private void rewind(Reply failure, List<Write.Event> batch) {
        boolean onlyTry =
                batch.getLast().equals(events.getLast()) && batch.stream().allMatch(e -> e.tries == 1);
        if (failure instanceof Reply.Refused && onlyTry && !reports && dice.chance(0.5)) {
            // Other events take these offsets, so the model notices if a refused one is applied after all.
            batch.forEach(event -> event.refused = true);
            events.subList(events.size() - batch.size(), events.size()).clear();
            clients.owe(-batch.size());
        }
        rewinds++;
        sent = Math.max(0, committed - (dice.chance(0.3) ? dice.between(1, 3) : 0));
        if (!reports && dice.chance(0.8)) server = clients.anyServer();
    }

    private int source() {
        return Objects.requireNonNull(connections.map()).catalog().sourceIndex("moves");
    }
}
