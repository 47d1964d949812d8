package io.tidetable.gateway.resp;

import io.tidetable.client.MultiReadResult;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.gateway.access.Account;
import io.tidetable.gateway.access.Right;
import io.tidetable.gateway.resp.SharedSessions.Open;
import io.tidetable.gateway.serve.Answer;
import io.tidetable.gateway.serve.Failure;
import io.tidetable.gateway.serve.Footprint;
import io.tidetable.gateway.serve.HeavyWork;
import io.tidetable.gateway.serve.HeldRows;
import io.tidetable.gateway.serve.Operation;
import io.tidetable.gateway.serve.Stages;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The commands that read rows, and TT.SESSION. */
record ReadCommands(Connection connection, HeavyWork work) {
    Plan read(RowQuery query) {
        return new Plan(new Footprint(Footprint.Kind.READ, query.keys()), Operation.READ, () -> {
            RespWriter out = connection.reply();
            Account account = connection.seat(Right.READ).login().account();
            boolean takesStale = query.statesAge() || connection.isReadOnly();
            return Stages.then(
                    caughtUp(takesStale),
                    open -> work.holding(
                            query.keys().size(),
                            held -> fetch(open.session(), account, query.keys(), held, takesStale, read -> {
                                if (read.stale() && !takesStale)
                                    throw tooOld(read).wrapped();
                                // The caller's next read may come through another node, which knows nothing of this
                                // one.
                                return Stages.then(
                                        open.client().whenEverywhere(read.epoch()),
                                        _ -> work.format(held, () -> {
                                            query.format().write(open.client(), read, out);
                                            return new Answer.AtEpoch(read.epoch(), out);
                                        }));
                            })));
        });
    }

    Plan session(Command command) {
        command.expectArguments(0, 1);
        return new Plan(Footprint.EVERYTHING, Operation.OTHER, () -> {
            RespWriter out = connection.reply();
            return connection.seat().forReads().thenApply(open -> {
                if (command.count() == 1) open.session().merge(command.text(0));
                return out.bulk(open.session().token());
            });
        });
    }

    private CompletableFuture<Open> caughtUp(boolean takesStale) {
        SharedSessions.Seat seat = connection.seat(Right.READ);
        if (connection.isReadOnly()) return seat.forAnyEpoch();
        return takesStale ? seat.forStaleReads() : seat.forReads();
    }

    private static Failure tooOld(MultiReadResult read) {
        return Failure.Kind.STALE.because(
                "epoch " + read.epoch()
                        + " may be more than two intervals old; try again, or take it with TT.GET, the field _epoch or READONLY");
    }

    /**
     * A stale answer may be from an owner that is cut off, far behind what the pool has read through other nodes. Such an owner
     * refuses the reads of an account's own updates, so an account that cannot update asks again in that way.
     */
    private static CompletableFuture<Answer> fetch(
            Session session,
            Account account,
            List<RowKey> keys,
            HeldRows held,
            boolean takesStale,
            Function<MultiReadResult, CompletableFuture<Answer>> answer) {
        if (!takesStale || account.may(Right.UPDATE)) return fetch(session, keys, held, answer);
        return fetch(
                session,
                keys,
                held,
                read -> read.stale()
                        ? fetch(session.seeingUpdatesOf(account.name()), keys, held, answer)
                        : answer.apply(read));
    }

    private static CompletableFuture<Answer> fetch(
            Session session,
            List<RowKey> keys,
            HeldRows held,
            Function<MultiReadResult, CompletableFuture<Answer>> answer) {
        if (keys.size() > 1) return session.getAllAsync(keys, held::add).thenCompose(answer);
        return session.getAsync(keys.getFirst()).thenCompose(one -> {
            held.add(one.row(), 0);
            return answer.apply(new MultiReadResult(
                    one.epoch(), one.stale(), one.overlaid(), Collections.singletonList(one.row())));
        });
    }
}
