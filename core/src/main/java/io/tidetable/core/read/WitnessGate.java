package io.tidetable.core.read;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Witnesses;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Limits;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * R16: a request that must be answered as current, with no token to say what that is, passes only while this node has a read lease and
 * a witness. Such a request waits for a witness. Without a read lease it is refused, since even a row that is marked stale may be
 * older than one that its reader has had. Only a reader that has asked for {@link ReadOptions.Updates#OWN_OR_STALE} gets such a row.
 */
public final class WitnessGate {
    private static final int MAX_WAITING = 50_000;
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.READ_LEASE_MILLIS);

    private record Waiter(Request request, Caller caller, long deadlineNanos) {}

    private final Context context;
    private final Lease lease;
    private final BiConsumer<Request, Caller> onward;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private boolean watching;

    /** @param onward answers a request that has passed */
    public WitnessGate(Context context, Lease lease, BiConsumer<Request, Caller> onward) {
        this.context = context;
        this.lease = lease;
        this.onward = onward;
        lease.witnesses().onVouch(this::release);
    }

    /** Takes any request, on any thread. */
    public void pass(Request request, Caller caller) {
        if (!needsWitness(request)) {
            onward.accept(request, caller);
            return;
        }
        lease.witnesses().keepAsking();
        if (lease.isWitnessed()) onward.accept(request, caller);
        else if (!lease.holdsReadLease()) passUnwitnessed(request, caller);
        else if (caller.waits()) context.host().execute(() -> hold(request, caller));
    }

    private static boolean needsWitness(Request request) {
        return switch (request) {
            case Request.Read read -> !read.exact() && isTokenless(read.options());
            case Request.ReadRows listed -> isTokenless(listed.options());
            case Request.Query query -> query.needsLease() && query.at() instanceof Request.Query.Recent;
            case Request.GetEpoch get -> !get.settledTables().isEmpty();
            default -> false;
        };
    }

    private static boolean isTokenless(ReadOptions options) {
        return options.pooled() || options.updates() != ReadOptions.Updates.ANY;
    }

    private void passUnwitnessed(Request request, Caller caller) {
        switch (request) {
            case Request.Read read
            when read.options().updates() == ReadOptions.Updates.OWN_OR_STALE ->
                onward.accept(read, new MarkingStale(caller));
            // A list is never refused. Its reads are declined, and come back one by one.
            case Request.ReadRows listed -> onward.accept(listed, caller);
            default -> caller.reply(Reads.cutOff(request.id()));
        }
    }

    private void hold(Request request, Caller caller) {
        if (waiters.size() >= MAX_WAITING) {
            caller.reply(new Reply.Refused(request.id(), Refusal.BUSY, "too many reads are waiting for a witness"));
            return;
        }
        lease.witnesses().startAsking();
        waiters.add(new Waiter(request, caller, context.now() + PATIENCE_NANOS));
        if (watching) release();
        else watch();
    }

    /** Leases and patience end with time alone. */
    private void watch() {
        release();
        watching = !waiters.isEmpty();
        if (watching) context.host().after(Witnesses.PERIOD.toNanos(), this::watch);
    }

    private void release() {
        while (!waiters.isEmpty()) {
            boolean witnessed = lease.isWitnessed();
            if (!witnessed && lease.holdsReadLease() && context.now() < waiters.element().deadlineNanos) return;
            Waiter next = waiters.remove();
            BiConsumer<Request, Caller> way = witnessed ? onward : this::passUnwitnessed;
            next.caller.whenRoom(() -> way.accept(next.request, next.caller));
        }
    }
}
