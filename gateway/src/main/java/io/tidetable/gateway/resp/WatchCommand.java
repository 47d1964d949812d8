package io.tidetable.gateway.resp;

import io.tidetable.client.ReadSet;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Selection;
import io.tidetable.client.Watch;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.limits.Listings;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * TT.WATCH, which blocks until rows differ from those of the caller's last reply. That reply's tag stands for them, so the node keeps
 * nothing between calls, and any connection of a pool may make the next one.
 */
record WatchCommand(Connection connection, HeavyWork work) {
    private static final int MAX_WAIT_SECONDS = 30;
    private static final int TAG_BYTES = 16;

    /** All the rows, as the watch's events have left them. */
    private record State(long epoch, boolean stale, List<@Nullable Row> rows) {
        static final State NONE = new State(0, false, List.of());

        State after(Watch.Event event) {
            List<@Nullable Row> next = new ArrayList<>(rows);
            for (Watch.Change change : event.changes())
                if (change.place() < next.size()) next.set(change.place(), change.row());
                else next.add(change.row());
            return new State(event.epoch(), event.stale(), next);
        }

        RespWriter write(RespWriter out) {
            out.integer(stale ? 1 : 0).array(rows.size());
            for (Row row : rows)
                if (row == null) out.nothing();
                else out.row(row.schema(), row.packed(), 0, row.packed().length);
            return out;
        }

        String tag() {
            try {
                byte[] digest = MessageDigest.getInstance("SHA-256")
                        .digest(write(new RespWriter(false)).toBytes());
                return HexFormat.of().formatHex(digest, 0, TAG_BYTES);
            } catch (NoSuchAlgorithmException e) {
                throw new AssertionError("every JDK has SHA-256", e);
            }
        }
    }

    private record Tagged(State state, String tag) {}

    /** It waits outside the limit on requests in flight, since watches have their own. */
    Plan watch(Command command) {
        command.expectArguments(3, Integer.MAX_VALUE);
        String known = command.text(0);
        long seconds = Listings.number(command.text(1), "the wait in TT.WATCH TAG SECONDS TABLE:KEY...");
        if (seconds > MAX_WAIT_SECONDS)
            throw Failure.Kind.INVALID.because("TT.WATCH waits at most " + MAX_WAIT_SECONDS + " seconds");
        var reads = new ReadSet();
        for (int argument = 2; argument < command.count(); argument++) {
            RowKey row = command.row(argument);
            reads.add(Selection.all(row.table()), row.key());
        }
        return new Plan(Footprint.EVERYTHING, Operation.OTHER, () -> start(reads, known, seconds), true, () -> {});
    }

    private CompletableFuture<Answer> start(ReadSet reads, String known, long seconds) {
        RespWriter out = connection.reply();
        return connection
                .seatForReadsOf(reads.selection(0).table())
                .thenCompose(seat -> seat.forStaleReads(false))
                .thenCompose(open -> {
                    Watch watch = open.session().watch(reads);
                    Runnable leave = work.watchers().admit(open.client(), reads);
                    var timeUp = new CompletableFuture<Boolean>().completeOnTimeout(true, seconds, TimeUnit.SECONDS);
                    Runnable forget = connection.whenInputEnds(() -> timeUp.complete(true));
                    return next(watch, State.NONE)
                            .thenCompose(first -> untilOther(watch, first, known, timeUp))
                            .whenComplete((_, _) -> {
                                timeUp.complete(false);
                                forget.run();
                                watch.close();
                                leave.run();
                            })
                            .thenCompose(last -> work.format(last.state.rows, () -> reply(last, out)));
                });
    }

    private CompletableFuture<Tagged> untilOther(
            Watch watch, Tagged last, String known, CompletableFuture<Boolean> timeUp) {
        if (!last.tag.equals(known) || timeUp.isDone()) return CompletableFuture.completedFuture(last);
        return next(watch, last.state)
                .thenCompose(changed -> untilOther(watch, changed, known, timeUp))
                .applyToEither(timeUp.thenApply(_ -> last), first -> first);
    }

    private CompletableFuture<Tagged> next(Watch watch, State before) {
        return watch.nextAsync()
                .thenApply(before::after)
                .thenCompose(state -> work.format(state.rows, () -> new Tagged(state, state.tag())));
    }

    private static Answer reply(Tagged last, RespWriter out) {
        return last.state.write(out.array(4).bulk(last.tag).integer(last.state.epoch));
    }
}
