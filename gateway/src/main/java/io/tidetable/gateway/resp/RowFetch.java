package io.tidetable.gateway.resp;

import io.tidetable.client.MultiReadResult;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.gateway.limits.HeldRows;
import io.tidetable.gateway.request.Answer;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gets one command's rows, from current owners only. An owner that is cut off may be far behind what the pool has read or updated
 * through other nodes. It cannot tell that from a lost quorum, so without a quorum Redis clients get no rows.
 */
record RowFetch(
        SharedSessions.Open open,
        SharedSessions.Seat seat,
        List<RowKey> keys,
        HeldRows held,
        Function<MultiReadResult, CompletableFuture<Answer>> answer) {

    /** An owner that is cut off refuses the reads of an account's own updates, so an account that has none repeats a stale read in that way. */
    CompletableFuture<Answer> start(boolean takesStale) {
        Session session = open.session();
        Account account = seat.login().account();
        if (!takesStale || account.may(Right.UPDATE)) return fetch(session, answer);
        return fetch(
                session,
                read -> read.stale() ? fetch(session.seeingUpdatesOf(account.name()), answer) : answer.apply(read));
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
