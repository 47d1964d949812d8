package io.tidetable.core.scan;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.read.Reads;
import io.tidetable.core.read.View;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import io.tidetable.wire.TopRows;
import io.tidetable.wire.catalog.WatchDates;
import io.tidetable.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Answers queries from the partitions that this node owns. The first step of a query with a limit runs at once, and is all that a small
 * table or a hinted order needs. All other steps run on the workers, between epochs.
 */
public final class Queries {
    /** The queries and the pages of exports that a node works on at once. */
    private static final int MAX_RUNNING = 256;

    /** The queries with a limit that may go on after their first step. Each makes the others slower. */
    static final int MAX_SCANNING = 8;

    /** After this many steps a search lets other background work have the worker. */
    private static final int MAX_STEPS_PER_SLICE = 32;

    private static final int WAIT_INTERVALS = 3;

    private enum Progress {
        UNFINISHED,
        FINISHED,
        EPOCH_GONE
    }

    private final Context context;
    private final Reads reads;
    private final Scans scans;
    private final AtomicInteger running = new AtomicInteger();
    private int scanning;

    public Queries(Context context, Reads reads, Scans scans) {
        this.context = context;
        this.reads = reads;
        this.scans = scans;
    }

    /** Any thread. */
    public static void check(Request.Query query, View view) {
        query.rows().check(view.catalog());
        int partitions = view.served().length;
        if (query.partitions().isEmpty()
                || query.partitions().size() > partitions
                || query.partitions().stream().anyMatch(partition -> partition < 0 || partition >= partitions))
            throw new MalformedException("unknown partition");
        boolean unlimited = false;
        switch (query.order()) {
            case Request.Query.ByField by -> query.rows().checkOrder(view.catalog(), by.order());
            case Request.Query.FromRank from -> {
                if (from.rank() >>> Integer.SIZE != 0) throw new MalformedException("a rank has 32 bits");
                unlimited = query.limit() == Request.Query.UNLIMITED;
            }
        }
        if (!unlimited && (query.limit() < 1 || query.limit() > Limits.PAGE_ROWS))
            throw new MalformedException("a page has 1 to " + Limits.PAGE_ROWS + " rows");
    }

    /** Any thread. A query with a limit at a recent epoch needs the protocol thread only if its first step is not enough. */
    public void answer(Request.Query query, Caller caller) {
        switch (query.at()) {
            case Request.Query.Pinned pinned ->
                context.host().execute(() -> answerPinned(query, pinned.scan(), caller));
            case Request.Query.Recent recent -> {
                View view = reads.view();
                Optional<CommittedEpoch> epoch =
                        recent.exact() ? view.find(recent.epoch()) : Optional.of(view.newest());
                if (view.newest().epoch() < recent.epoch())
                    context.host()
                            .execute(() -> reads.whenAt(
                                    recent.epoch(),
                                    WAIT_INTERVALS * context.state().intervalMillis(),
                                    query,
                                    caller,
                                    () -> answer(query, caller)));
                else if (epoch.isEmpty())
                    context.host().execute(() -> answerPinned(query, Request.Pin.ofListings(recent.epoch()), caller));
                else start(query, new PinnedEpoch(epoch.get(), view), caller);
            }
        }
    }

    private void answerPinned(Request.Query query, long scan, Caller caller) {
        PinnedEpoch pin = scans.find(scan);
        // A table that has been made anew since a listing began would seem empty at the listing's epoch.
        if (pin == null
                || (scan == Request.Pin.ofListings(pin.epoch.epoch())
                        && query.rows().table() >= pin.catalog.tables().size())) caller.reply(Scans.ended(query.id()));
        else start(query, pin, caller);
    }

    private void start(Request.Query query, PinnedEpoch pin, Caller caller) {
        if (running.get() >= MAX_RUNNING) {
            caller.reply(new Reply.Refused(
                    query.id(), Refusal.BUSY, "a node runs at most " + MAX_RUNNING + " queries at once"));
            return;
        }
        List<TableReader> readers = readers(query, pin);
        int needed = query.order() instanceof Request.Query.ByField
                ? query.partitions().size()
                : 1;
        if (readers.size() < needed) {
            int lacking = query.partitions().get(readers.size());
            View view = reads.view();
            caller.reply(
                    view.served()[lacking] == null
                            ? view.unserved(query.id(), lacking)
                            : Reads.gone(query.id(), pin.epoch.epoch()));
            return;
        }
        Search search = switch (query.order()) {
            case Request.Query.FromRank from ->
                new PageSearch(query, from.rank(), readers, context.tuning().chunkBytes());
            case Request.Query.ByField by -> topSearch(query, by.order(), readers, pin);
        };
        new Run(query.id(), query.rows().table(), pin, search, caller).begin(query.limit() != Request.Query.UNLIMITED);
    }

    private Search topSearch(Request.Query query, TopRows.Order order, List<TableReader> readers, PinnedEpoch pin) {
        Ranking ranking = Ranking.of(reads.view().catalog(), query.rows(), order.field());
        if (ranking instanceof Ranking.Within(int group)) readers.forEach(reader -> reader.rankWithin(group));
        return new TopSearch(readers, order, query.limit(), ranking.spareHints(), pin.epoch.epoch());
    }

    /** One for each of the query's partitions, up to the first that this node lacks. */
    private static List<TableReader> readers(Request.Query query, PinnedEpoch pin) {
        long expiredAfter = expiredAfter(query.rows(), pin.catalog);
        List<TableReader> readers = new ArrayList<>(query.partitions().size());
        for (int partition : query.partitions()) {
            Rows rows = pin.rows[partition];
            if (rows == null) break;
            readers.add(rows.reader(query.rows(), pin.epoch.epoch(), pin.epoch.timeMillis(), expiredAfter));
        }
        return readers;
    }

    /**
     * An expired row of a watched table stays until its expiry is reported. A backup needs it, or that report is lost. Rows that had
     * expired before the watch are never reported, and may name erased keys.
     */
    private static long expiredAfter(Selection rows, Catalog catalog) {
        return rows.deadlines() && rows.table() < catalog.tables().size() && catalog.isWatched(rows.table())
                ? WatchDates.since(catalog, catalog.tables().get(rows.table()).name())
                : Long.MAX_VALUE;
    }

    /** A search under way. */
    private final class Run {
        private final long id;
        private final PinnedEpoch pin;
        private final Search search;
        private final Caller caller;
        private final boolean stale;
        private boolean counted;

        Run(long id, int table, PinnedEpoch pin, Search search, Caller caller) {
            this.id = id;
            this.pin = pin;
            this.search = search;
            this.caller = caller;
            stale = reads.staleByItself(pin.epoch.epoch()) || pin.epoch.isUnfinished(table);
        }

        void begin(boolean atOnce) {
            running.incrementAndGet();
            if (atOnce) context.workers().runBrief(this::firstStep, this::afterFirstStep);
            else context.host().execute(this::startScanning);
        }

        /** Returns whether work is left. */
        private boolean firstStep() {
            Progress progress = step(search::step);
            if (progress == Progress.UNFINISHED) return true;
            end(replyAfter(progress));
            return false;
        }

        private Progress step(BooleanSupplier step) {
            try {
                return step.getAsBoolean() ? Progress.FINISHED : Progress.UNFINISHED;
            } catch (Rows.GoneException gone) {
                return Progress.EPOCH_GONE;
            }
        }

        private void afterFirstStep(boolean workIsLeft) {
            if (!workIsLeft) {
                followUp();
                return;
            }
            if (scanning >= MAX_SCANNING) {
                end(new Reply.Refused(
                        id,
                        Refusal.BUSY,
                        "a node scans for at most " + MAX_SCANNING + " queries at once; try again shortly"));
                return;
            }
            counted = true;
            scanning++;
            startScanning();
        }

        private void startScanning() {
            scans.enter(pin);
            goOn(Progress.UNFINISHED);
        }

        private void goOn(Progress progress) {
            if (progress == Progress.UNFINISHED && !caller.gone()) {
                context.workers().run(Workers.Urgency.BACKGROUND, () -> runSlice(search::step), this::goOn);
                return;
            }
            if (counted) scanning--;
            scans.leave(pin);
            end(replyAfter(progress));
            followUp();
        }

        private void followUp() {
            if (!search.hasFollowUp()) return;
            context.workers().run(Workers.Urgency.BACKGROUND, () -> runSlice(search::followUp), progress -> {
                if (progress == Progress.UNFINISHED) followUp();
            });
        }

        private Reply replyAfter(Progress progress) {
            return progress == Progress.FINISHED
                    ? search.reply(id, stale, pin.catalog.version())
                    : Reads.gone(id, pin.epoch.epoch());
        }

        private Progress runSlice(BooleanSupplier step) {
            for (int steps = 1; ; steps++) {
                Progress progress = step(step);
                if (progress != Progress.UNFINISHED
                        || steps == MAX_STEPS_PER_SLICE
                        || !context.workers().haveTimeToSpare()) return progress;
            }
        }

        private void end(Reply reply) {
            running.decrementAndGet();
            caller.reply(reply);
        }
    }
}
