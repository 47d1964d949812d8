package io.tidetable.gateway.resp;

import io.tidetable.client.Futures;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.gateway.access.Account;
import io.tidetable.gateway.access.Right;
import io.tidetable.gateway.serve.Answer;
import io.tidetable.gateway.serve.HeldRows;
import io.tidetable.wire.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gets one command's rows. An owner that is cut off may be far behind what the pool has read through other nodes, so its
 * rows are taken only after READONLY, and only while no node that this one reaches has a quorum: there are then no others
 * to be had.
 */
record RowFetch(
        SharedSessions.Open open,
        SharedSessions.Seat seat,
        List<RowKey> keys,
        HeldRows held,
        Function<MultiReadResult, CompletableFuture<Answer>> answer) {

    CompletableFuture<Answer> start(boolean takesStale, boolean readOnly) {
        if (!readOnly) return fromCurrentOwners(takesStale);
        // The quorum may also go while the read is under way.
        return fromAnyOwnersOr(() -> fromCurrentOwners(true)
                .exceptionallyCompose(failure -> isUnavailable(failure)
                        ? fromAnyOwnersOr(() -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Answer> fromAnyOwnersOr(Supplier<CompletableFuture<Answer>> withQuorum) {
        return seat.quorumSeemsLost(open).thenCompose(lost -> lost ? fromAnyOwners() : withQuorum.get());
    }

    /** An owner that is cut off refuses the reads of an account's own updates, so an account that has none repeats a stale read in that way. */
    private CompletableFuture<Answer> fromCurrentOwners(boolean takesStale) {
        Session session = open.session();
        Account account = seat.login().account();
        if (!takesStale || account.may(Right.UPDATE)) return fetch(session, answer);
        return fetch(
                session,
                read -> read.stale() ? fetch(session.seeingUpdatesOf(account.name()), answer) : answer.apply(read));
    }

    private CompletableFuture<Answer> fromAnyOwners() {
        Session session = open.session();
        Account account = seat.login().account();
        return fetch(account.may(Right.UPDATE) ? session.seeingUpdatesOrStale(account.name()) : session, answer);
    }

    private static boolean isUnavailable(Throwable failure) {
        return Futures.cause(failure) instanceof RefusedException refused && refused.reason() == Refusal.UNAVAILABLE;
    }

    private CompletableFuture<Answer> fetch(
            Session through, Function<MultiReadResult, CompletableFuture<Answer>> then) {
        if (keys.size() > 1) return through.getAllAsync(keys, held::add).thenCompose(then);
        return through.getAsync(keys.getFirst()).thenCompose(one -> {
            held.add(one.row(), 0);
            return then.apply(new MultiReadResult(
                    one.epoch(), one.stale(), one.overlaid(), Collections.singletonList(one.row())));
        });
    }
}
