package io.tidetable.gateway.resp;

import io.tidetable.client.MultiReadResult;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.gateway.request.Stages;
import io.tidetable.gateway.resp.SharedSessions.Open;
import io.tidetable.net.auth.Right;
import java.util.concurrent.CompletableFuture;

/** The commands that read rows, and TT.SESSION. */
record ReadCommands(Connection connection, HeavyWork work) {
    Plan read(RowQuery query) {
        return new Plan(new Footprint(Footprint.Kind.READ, query.keys()), Operation.READ, () -> {
            RespWriter out = connection.reply();
            SharedSessions.Seat seat = connection.seat(Right.READ);
            boolean takesStale = query.statesAge() || connection.isReadOnly();
            return Stages.then(
                    caughtUp(takesStale),
                    open -> work.holding(
                            query.keys().size(),
                            held -> new RowFetch(open, seat, query.keys(), held, read -> {
                                        if (read.stale() && !takesStale)
                                            throw tooOld(read).wrapped();
                                        // The caller's next read may come through another node, which knows nothing of
                                        // this
                                        // one.
                                        return Stages.then(
                                                open.client().whenEverywhere(read.epoch()),
                                                _ -> work.format(held, () -> {
                                                    query.format().write(open.client(), read, out);
                                                    return new Answer.AtEpoch(read.epoch(), held.bytes(), out);
                                                }));
                                    })
                                    .start(takesStale)));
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
}
