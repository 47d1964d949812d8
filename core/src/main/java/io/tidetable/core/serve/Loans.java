package io.tidetable.core.serve;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToLoans;
import io.tidetable.core.port.Caller;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Answers reads of other nodes' hot rows. A committed version never changes, so a row is borrowed from its owner once an
 * epoch (R9), and the owner keeps no record of who has it.
 */
public final class Loans {
    private static final int MOST_LOANS = 4096;
    /** A larger row would hold up updates in the prompt lane, and is not kept. */
    private static final int SMALL_ROW_BYTES = 16 << 10;

    private static final int LOAN_INTERVALS = 2;

    /** A row at that epoch or a later one. */
    private record Wanted(int table, ByteBuffer key, long epoch) {}

    private record Loan(Wanted wanted, CompletableFuture<Reply> answer) {}

    private final Context context;
    private final Reads reads;
    private final Map<Wanted, CompletableFuture<Reply>> loans = new ConcurrentHashMap<>();
    private final Map<Long, Loan> byTicket = new HashMap<>();
    private long nextTicket;

    public Loans(Context context, Reads reads) {
        this.context = context;
        this.reads = reads;
    }

    /** Any thread. */
    void read(Request.Read request, Caller caller) {
        View seen = reads.view();
        int partition = Partitioning.of(request.table(), request.key(), seen.served().length);
        int owner = seen.ownerOf()[partition];
        if (request.exact() || owner < 0 || owner == seen.self() || loans.size() >= MOST_LOANS) {
            reads.read(request, caller);
            return;
        }
        long epoch = Math.max(request.epoch(), seen.newest().epoch());
        // The copy is no older than this node's own epoch, so it is as fresh as that (R11).
        boolean stale = context.now() > seen.freshUntilNanos();
        var _ = loans.computeIfAbsent(new Wanted(request.table(), ByteBuffer.wrap(request.key()), epoch), wanted -> {
                    var loan = new Loan(wanted, new CompletableFuture<>());
                    context.host().execute(() -> borrow(loan, partition, request));
                    return loan.answer;
                })
                .thenAccept(reply -> caller.reply(passOn(request.id(), reply, stale)));
    }

    private static Reply passOn(long id, Reply lent, boolean stale) {
        return lent instanceof Reply.Row row
                ? new Reply.Row(id, row.epoch(), stale, row.catalogVersion(), row.found(), row.row())
                : unlent(id);
    }

    private static Reply unlent(long id) {
        return new Reply.Refused(id, Refusal.NOT_OWNER, "this node got no copy of the row from its owner");
    }

    private void borrow(Loan loan, int partition, Request.Read first) {
        long ticket = nextTicket++;
        byTicket.put(ticket, loan);
        var read = new Request.Read(
                ticket, first.cluster(), first.table(), first.key(), loan.wanted.epoch, false, first.waitMillis());
        context.send(context.state().placement(partition).assigned().owner(), Lane.PROMPT, new ToLoans.Borrow(read));
        context.host().after(LOAN_INTERVALS * context.state().intervalNanos(), () -> end(ticket, unlent(ticket)));
    }

    public void lent(Reply reply) {
        Loan loan = byTicket.get(reply.id());
        if (loan != null && reply instanceof Reply.Row && !large(reply)) loan.answer.complete(reply);
        else end(reply.id(), reply);
    }

    private void end(long ticket, Reply toThoseWaiting) {
        Loan loan = byTicket.remove(ticket);
        if (loan == null) return;
        loans.remove(loan.wanted, loan.answer);
        loan.answer.complete(toThoseWaiting);
    }

    private static boolean large(Reply reply) {
        return reply instanceof Reply.Row row && row.row().length > SMALL_ROW_BYTES;
    }

    /** A node that borrows from this one, as the caller of a read. */
    public Caller borrower(Peer node) {
        return new Caller() {
            @Override
            public void reply(Reply reply) {
                context.send(node, large(reply) ? Lane.EPOCH : Lane.PROMPT, new ToLoans.Lent(reply));
            }

            @Override
            public String account() {
                return node.name();
            }
        };
    }
}
