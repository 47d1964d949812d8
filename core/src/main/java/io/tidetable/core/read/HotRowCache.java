package io.tidetable.core.read;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToHotRowCache;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.AskedReads;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Answers reads of other nodes' hot rows. A committed version never changes, so a row is borrowed from its owner once an
 * epoch (R9), and the owner keeps no record of who has it.
 */
public final class HotRowCache {
    private static final int MAX_LOANS = 4096;
    /** A larger row would hold up updates in the prompt traffic class, and is not kept. */
    private static final int SMALL_ROW_BYTES = 16 << 10;

    private static final int LOAN_INTERVALS = 2;

    /** A row at that epoch or a later one. */
    private record Wanted(int table, ByteBuffer key, long epoch) {}

    private record Reader(Request.Read read, View seen, Caller caller, boolean stale) {
        void answer(Reply lent) {
            caller.reply(
                    lent instanceof Reply.Row row && canProject(row)
                            ? new Reply.Row(
                                    read.id(),
                                    row.epoch(),
                                    stale || isUnfinished(row),
                                    row.catalogVersion(),
                                    row.found(),
                                    seen.project(read, row.row()))
                            : unlent(read.id()));
        }

        /** Only the owner knows that of an epoch which has yet to commit here. */
        private boolean isUnfinished(Reply.Row row) {
            return seen.find(row.epoch())
                    .map(epoch -> epoch.isUnfinished(read.table()))
                    .orElse(row.stale());
        }

        /** The owner may be a deploy ahead, with fields that this node cannot tell apart yet. */
        private boolean canProject(Reply.Row row) {
            return read.fields().isAll()
                    || row.catalogVersion() <= seen.catalog().version();
        }
    }

    private final Context context;
    private final Reads reads;
    private final Map<Wanted, Reply.Row> copies = new ConcurrentHashMap<>();
    private final Map<Wanted, List<Reader>> waiting = new HashMap<>();
    private final Map<Long, Wanted> byTicket = new HashMap<>();
    private long nextTicket;

    public HotRowCache(Context context, Reads reads) {
        this.context = context;
        this.reads = reads;
    }

    /** Any thread. */
    public void read(Request.Read request, Caller caller) {
        View seen = reads.viewFor(request, request.epoch(), reads.view());
        int partition = Partitioning.of(request.table(), request.key(), seen.served().length);
        int owner = seen.ownerOf()[partition];
        if (request.exact() || owner < 0 || owner == seen.self()) {
            reads.read(request, caller);
            return;
        }
        long epoch = Math.max(request.epoch(), seen.newest().epoch());
        // The copy is no older than this node's own epoch, so it is as fresh as that (R11).
        boolean stale = context.now() > seen.freshUntilNanos();
        var reader = new Reader(request, seen, caller, stale);
        var wanted = new Wanted(request.table(), ByteBuffer.wrap(request.key()), epoch);
        if (!answerFromCopy(wanted, reader)) context.host().execute(() -> await(wanted, reader, partition, request));
    }

    /**
     * Gives a batch's reads the copies that are here, if those are of the view's newest epoch. Any thread.
     *
     * @param selected a bit for each read that this epoch satisfies
     */
    void give(Lookups batch, long selected, View seen) {
        AskedReads asked = batch.requests;
        long epoch = seen.newest().epoch();
        for (long left = selected; left != 0; left &= left - 1) {
            int read = Long.numberOfTrailingZeros(left);
            if (!asked.takesBorrowed(read)
                    || batch.rows(read) != null
                    || asked.exact(read)
                    || !asked.fields(read).isAll()) continue;
            ByteBuffer key = ByteBuffer.wrap(asked.bytes(), asked.keyStart(read), asked.keyLength(read));
            Reply.Row copy = copies.get(new Wanted(asked.table(read), key, epoch));
            if (copy != null
                    && copy.epoch() == epoch
                    && copy.catalogVersion() == seen.catalog().version()) batch.give(read, copy);
        }
    }

    private boolean answerFromCopy(Wanted wanted, Reader reader) {
        Reply.Row copy = copies.get(wanted);
        if (copy != null) reader.answer(copy);
        return copy != null;
    }

    private void await(Wanted wanted, Reader reader, int partition, Request.Read request) {
        Member self = context.state().member(context.self().name());
        // A node on its way out will soon mark all its reads stale, so the owner's answer is better.
        if (self == null || !context.state().nodes().fit(self)) {
            reader.answer(unlent(request.id()));
            return;
        }
        if (answerFromCopy(wanted, reader)) return;
        if (!waiting.containsKey(wanted) && byTicket.size() < MAX_LOANS) borrow(wanted, partition, request);
        List<Reader> readers = waiting.get(wanted);
        if (readers != null) readers.add(reader);
        else reader.answer(unlent(reader.read.id()));
    }

    private static Reply unlent(long id) {
        return new Reply.Refused(id, Refusal.NOT_OWNER, "this node got no copy of the row from its owner");
    }

    private void borrow(Wanted wanted, int partition, Request.Read first) {
        long ticket = nextTicket++;
        byTicket.put(ticket, wanted);
        waiting.put(wanted, new ArrayList<>());
        var read = new Request.Read(
                ticket, first.cluster(), first.table(), first.key(), wanted.epoch, false, first.waitMillis());
        context.send(
                context.state().placement(partition).assigned().owner(),
                TrafficClass.PROMPT,
                new ToHotRowCache.Borrow(read));
        context.host().after(LOAN_INTERVALS * context.state().intervalNanos(), () -> end(ticket, unlent(ticket)));
    }

    public void lent(Reply reply) {
        Wanted wanted = byTicket.get(reply.id());
        if (wanted != null && reply instanceof Reply.Row row && !large(row)) {
            copies.put(wanted, row);
            answerWaiting(wanted, row);
        } else end(reply.id(), reply);
    }

    private void end(long ticket, Reply toThoseWaiting) {
        Wanted wanted = byTicket.remove(ticket);
        if (wanted == null) return;
        copies.remove(wanted);
        answerWaiting(wanted, toThoseWaiting);
    }

    private void answerWaiting(Wanted wanted, Reply lent) {
        List<Reader> readers = waiting.remove(wanted);
        if (readers != null) readers.forEach(reader -> reader.answer(lent));
    }

    private static boolean large(Reply reply) {
        return reply instanceof Reply.Row row && row.row().length > SMALL_ROW_BYTES;
    }

    /** A node that borrows from this one, as the caller of a read. */
    public Caller borrower(Peer node) {
        return new Caller() {
            @Override
            public void reply(Reply reply) {
                context.send(
                        node, large(reply) ? TrafficClass.EPOCH : TrafficClass.PROMPT, new ToHotRowCache.Lent(reply));
            }

            @Override
            public String account() {
                return node.name();
            }
        };
    }
}
