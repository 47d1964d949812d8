package io.tidetable.client.internal.erasure;

import io.tidetable.client.Erasure;
import io.tidetable.client.Futures;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.erasure.RowsCheck;
import io.tidetable.wire.upgrade.RevisedRules;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Takes erasures through their steps, each of which may be repeated.
 *
 * <pre>
 * delete the rows -> purge                                   if nothing else holds the keys
 *                 -> purge, and record the holders
 * waiting records have been folded -> delete the rows again, as above
 * all other holders have gone      -> purge once more
 * </pre>
 *
 * A record that becomes a dead letter meanwhile stays a holder until that letter has gone.
 */
public final class Eraser {
    /** @param waiting those with records that wait in event time. What these feed to this job may make the erased rows again. */
    record Upstreams(List<KeyHolder.UpstreamErasure> all, List<KeyHolder.UpstreamErasure> waiting) {
        static final Upstreams NONE = new Upstreams(List.of(), List.of());
    }

    /** @param hasWaitingRecords whether records that are yet to be folded name a key. They may make rows in any table. */
    record Begun(Erasure erasure, boolean hasWaitingRecords) {}

    private final Tidetable client;
    private final Function<Tidetable, Dispatcher> dispatchers;
    private final Dispatcher dispatcher;
    private final Deletions deletions;

    Eraser(Tidetable client, Function<Tidetable, Dispatcher> dispatchers) {
        this.client = client;
        this.dispatchers = dispatchers;
        dispatcher = dispatchers.apply(client);
        deletions = new Deletions(client, dispatcher);
    }

    /** Waits until the job's feeds have passed those erasures of the same keys, in the jobs that it follows. */
    Upstreams awaitFeeds(List<KeyHolder.UpstreamErasure> all, List<RowKey> rows) {
        return new Upstreams(
                all,
                all.stream()
                        .filter(erasure -> !awaitFeeds(erasure, client.job(erasure.jobName()), rows))
                        .toList());
    }

    /** Returns whether the upstream's waiting records had been folded by then. */
    private boolean awaitFeeds(KeyHolder.UpstreamErasure erasure, Tidetable upstream, List<RowKey> rows) {
        boolean folded = hasFolded(erasure, upstream);
        FedRows.awaitFed(client, upstream, upstream.session().sync(), rows);
        return folded;
    }

    private boolean hasFolded(KeyHolder.UpstreamErasure erasure, Tidetable upstream) {
        return new Eraser(upstream, dispatchers).hasFolded(erasure.number());
    }

    /** Whether no record that names a key of that erasure waits in event time any more. */
    boolean hasFolded(long number) {
        return left(number).holders().stream().noneMatch(KeyHolder.WaitingRecords.class::isInstance);
    }

    /** @param isHeard whether anybody is told of the letters that are kept. If not, the erasure waits for those. */
    Begun erase(List<RowKey> named, Upstreams upstreams, boolean isHeard) {
        if (named.isEmpty()) throw RefusedException.invalid("an erasure needs at least one key");
        // Without the admin right this fails now, before anything is deleted.
        progress(0);
        Futures.await(client.refresh());
        List<RowKey> rows = named.stream().distinct().toList();
        for (RowKey row : rows) {
            if (Outputs.isLog(client.table(row.table()).name()))
                throw RefusedException.invalid(
                        "an output's records cannot be erased; they leave when their time has passed");
        }
        Reply.KeyFields keyFields = ask(Reply.KeyFields.class, AdminRequest.GetKeyFields::new);
        try {
            Deletions.Done done = deletions.erase(
                    rows,
                    keyFields.fields(),
                    snapshot -> recordsWith(rows, 1, isHeard ? snapshot.epoch() : 0, upstreams.waiting, snapshot));
            List<KeyHolder> holders = Stream.concat(done.holders().stream(), upstreams.all.stream())
                    .toList();
            long number = deletions.touchExpiring();
            if (holders.isEmpty()) purge(number);
            // Another erasure may have taken the number.
            else while (!record(new ErasureState(number, 0, number, holders), rows)) number = deletions.nextEpoch();
            return new Begun(
                    new Erasure(number, done.rows(), done.letters(), done.keptIn(), done.keptLetters(), words(holders)),
                    holders.stream().anyMatch(KeyHolder.WaitingRecords.class::isInstance));
        } catch (RefusedException | OutcomeUnknownException e) {
            // A refusal would say that nothing has changed. That is sure only if the account may not update at all.
            if (e instanceof RefusedException refused && refused.reason() == Refusal.FORBIDDEN) throw e;
            throw new OutcomeUnknownException("the erasure was cut short, so run it again: " + e.getMessage(), null);
        }
    }

    List<String> tablesWith(List<RowKey> rows) {
        Futures.await(client.refresh());
        return deletions.tablesWith(rows);
    }

    public Erasure.Progress progress(long number) {
        Reply.PurgeProgress left = left(number);
        return new Erasure.Progress(left.partitions(), left.nodes(), words(left.holders()), left.needsKeys());
    }

    /** Whether that output has records that name a key of the erasure, or may get some from records that wait. */
    Predicate<String> outputsWithKeys(long number) {
        List<KeyHolder> holders = left(number).holders();
        return output -> holders.stream()
                .anyMatch(holder -> holder instanceof KeyHolder.WaitingRecords
                        || (holder instanceof KeyHolder.OutputRecords records
                                && records.table().equals(Outputs.PREFIX + output)));
    }

    private Reply.PurgeProgress left(long number) {
        return ask(Reply.PurgeProgress.class, id -> new Request.GetPurge(id, number));
    }

    /** Gives a pending erasure its rows again. */
    public void resume(long number, List<RowKey> named) {
        List<RowKey> rows = named.stream().distinct().toList();
        Futures.await(client.refresh());
        rows.forEach(row -> client.table(row.table()));
        for (Reply.PendingErasure pending : pending().pending()) {
            ErasureState erasure = pending.state();
            Optional<KeyHolder.WaitingRecords> waiting = erasure.waitingRecords();
            if (erasure.number() != number
                    || waiting.isEmpty()
                    || !pending.rows().isEmpty()) continue;
            requireRows(number, waiting.get().namedRows(), rows);
            requireKeys(number, waiting.get(), rows);
            requireSame(number, waiting.get().check(), rows, client::hasTable);
            if (!eraseAgainOnceFolded(erasure, waiting.get(), rows)) record(erasure, rows);
        }
    }

    /** The records that wait can show that these are other keys, even if they have the right check digit or the erasure has none. */
    private void requireKeys(long number, KeyHolder.WaitingRecords waiting, List<RowKey> given) {
        if (client.withSnapshot(snapshot -> new KeyHolders(snapshot, given).missesRecordsOf(waiting)))
            throw RefusedException.invalid(
                    ("the records that erasure %d waits for do not name these keys: give the same tables and keys."
                                    + " If these are the same, try again once event time has passed %s")
                            .formatted(number, Instant.ofEpochMilli(waiting.throughMillis())));
    }

    static void requireRows(long number, int count, List<RowKey> given) {
        if (count != given.size())
            throw RefusedException.invalid("erasure %d was of %d rows, not of %d: give the same tables and keys"
                    .formatted(number, count, given.size()));
    }

    static void requireSame(long number, List<RowsCheck> check, List<RowKey> given, Predicate<String> exists) {
        for (RowsCheck recorded : check)
            if (!recorded.accepts(recordsOf(given), exists))
                throw RefusedException.invalid(
                        "erasure %d was of other keys or tables. Check each key for a typing error, and give the same tables and keys"
                                .formatted(number));
    }

    /** None until the upgrade is finalized, since the control log cannot hold it. */
    static List<RowsCheck> checkOf(List<RowKey> rows, Catalog catalog) {
        return RevisedRules.holdIn(catalog) ? List.of(RowsCheck.of(recordsOf(rows))) : List.of();
    }

    /** Takes each pending erasure as far as it can go now. */
    void advanceAll() {
        Futures.await(client.refresh());
        Reply.Erasures all = pending();
        // Every partition is asked, so only once the time of some ids is up.
        boolean idsAreDue = all.pending().stream()
                .flatMap(pending -> pending.state().holders().stream())
                .anyMatch(holder -> holder instanceof KeyHolder.RequestIds ids && ids.untilMillis() < all.timeMillis());
        long oldestIdStamp = idsAreDue ? deletions.oldestErasedId() : 0;
        List<ErasureState> freed = new ArrayList<>();
        for (Reply.PendingErasure pending : all.pending()) {
            ErasureState erasure = pending.state();
            Optional<KeyHolder.WaitingRecords> waiting = erasure.waitingRecords();
            if (waiting.isPresent()) {
                List<RowKey> rows = keysOf(pending.rows());
                if (!rows.isEmpty()) eraseAgainOnceFolded(erasure, waiting.get(), rows);
                continue;
            }
            List<KeyHolder> left = erasure.holders().stream()
                    .flatMap(holder -> leftOf(holder, oldestIdStamp).stream())
                    .toList();
            if (left.isEmpty()) freed.add(erasure);
            else if (!left.equals(erasure.holders())) record(erasure.next(erasure.epoch(), left), List.of());
        }
        if (freed.isEmpty()) return;
        long epoch = deletions.touchAll();
        for (ErasureState erasure : freed) record(erasure.next(epoch, List.of()), List.of());
    }

    /** Returns false if some of those records still wait, or are dead letters. */
    private boolean eraseAgainOnceFolded(ErasureState erasure, KeyHolder.WaitingRecords waiting, List<RowKey> rows) {
        KeyHolder.NewLetters letters = waiting.letters();
        if (letters.keys().stream().anyMatch(key -> deletions.exists(RowKey.of(Catalog.DEAD_LETTERS, key))))
            return false;
        if (!client.withSnapshot(snapshot -> new KeyHolders(snapshot, rows).waitingRecords(waiting.throughMillis()))
                .isEmpty()) return false;
        for (KeyHolder.UpstreamErasure earlier : waiting.upstreams())
            if (!FedRows.isFedOnce(earlier, client, rows, upstream -> hasFolded(earlier, upstream))) return false;
        // A letter that has been resent may wait in any stage, and so may a record that has been fed.
        int round = letters.any() || !waiting.upstreams().isEmpty() ? 1 : waiting.round() + 1;
        Deletions.Done done = deletions.erase(
                rows,
                ask(Reply.KeyFields.class, AdminRequest.GetKeyFields::new).fields(),
                snapshot -> recordsWith(rows, round, letters.afterEpoch(), List.of(), snapshot));
        Stream<KeyHolder> upstreams = erasure.holders().stream().filter(KeyHolder.UpstreamErasure.class::isInstance);
        record(
                erasure.next(
                        deletions.touchAll(),
                        Stream.concat(done.holders().stream(), upstreams).toList()),
                rows);
        return true;
    }

    /**
     * A folded record may make one in a later stage wait, so there are as many rounds as stages. What waits after those came
     * from later input, and waiting for that could go on for ever.
     *
     * @param toldEpoch the caller is told of the dead letters up to this epoch
     */
    private static List<KeyHolder> recordsWith(
            List<RowKey> rows,
            int round,
            long toldEpoch,
            List<KeyHolder.UpstreamErasure> upstreams,
            Snapshot snapshot) {
        var search = new KeyHolders(snapshot, rows);
        List<KeyHolder> found = new ArrayList<>();
        Map<String, Long> waiting =
                round <= KeyHolders.heldTables(snapshot.catalog()).size()
                        ? search.waitingRecords(Long.MAX_VALUE)
                        : Map.of();
        var letters = toldEpoch == snapshot.epoch()
                ? KeyHolder.NewLetters.noneAfter(toldEpoch)
                : search.lettersAfter(toldEpoch);
        long newest = waiting.values().stream().max(Long::compare).orElse(Long.MIN_VALUE);
        if (!waiting.isEmpty() || letters.any() || !upstreams.isEmpty())
            found.add(new KeyHolder.WaitingRecords(
                    List.copyOf(waiting.keySet()),
                    newest,
                    round,
                    rows.size(),
                    letters,
                    upstreams,
                    checkOf(rows, snapshot.catalog())));
        found.addAll(search.outputRecords());
        return found;
    }

    private Optional<KeyHolder> leftOf(KeyHolder holder, long oldestIdStamp) {
        if (holder instanceof KeyHolder.UpstreamErasure upstream
                && FedRows.isFedOnce(
                        upstream,
                        client,
                        List.of(),
                        job -> new Eraser(job, dispatchers)
                                .left(upstream.number())
                                .holders()
                                .isEmpty())) return Optional.empty();
        if (holder instanceof KeyHolder.RequestIds ids && oldestIdStamp > ids.throughEpoch()) return Optional.empty();
        if (!(holder instanceof KeyHolder.OutputRecords output) || isKept(output)) return Optional.of(holder);
        // A sink's letter commits before the output may drop its record.
        deletions.sync();
        KeyHolder.NewLetters letters = client.withSnapshot(snapshot -> KeyHolders.refusedBySink(snapshot, output));
        return letters.any()
                ? Optional.of(
                        new KeyHolder.OutputRecords(output.table(), output.throughEpoch(), output.inherited(), letters))
                : Optional.empty();
    }

    private boolean isKept(KeyHolder.OutputRecords output) {
        if (client.map().catalog().tableIndex(output.table()) < 0) return false;
        String name = Outputs.nameOf(output.table());
        OutputPage oldest = client.readOutput(name, OutputCursor.oldest(), 1, Duration.ZERO);
        // A page may be empty because a shard's owner has yet to learn of the records' epoch.
        long firstEpoch = oldest.records().isEmpty()
                ? oldest.next().completeEpoch() + 1
                : oldest.records().get(0).epoch();
        return firstEpoch <= output.throughEpoch()
                || output.inherited().stream().anyMatch(chunk -> deletions.exists(RowKey.of(output.table(), chunk)));
    }

    private void purge(long epoch) {
        ask(Reply.Done.class, id -> new AdminRequest.Purge(id, epoch));
    }

    /** Returns false if the erasure of that number has changed meanwhile. */
    private boolean record(ErasureState erasure, List<RowKey> rows) {
        List<ErasureState.Row> kept = toKeep(erasure.waitingRecords().isPresent() ? rows : List.of());
        try {
            ask(Reply.Done.class, id -> new AdminRequest.RecordErasure(id, erasure, kept));
            return true;
        } catch (RefusedException e) {
            if (e.reason() == Refusal.EPOCH_GONE) return false;
            throw e;
        }
    }

    /** Those rows for a controller's memory, or none if they do not fit. */
    static List<ErasureState.Row> toKeep(List<RowKey> rows) {
        List<ErasureState.Row> all = recordsOf(rows);
        return ErasureState.Row.bytesOf(all) <= ErasureState.MAX_ROW_BYTES ? all : List.of();
    }

    private static List<ErasureState.Row> recordsOf(List<RowKey> rows) {
        return rows.stream()
                .map(row -> new ErasureState.Row(row.table(), row.key()))
                .toList();
    }

    static List<RowKey> keysOf(List<ErasureState.Row> rows) {
        return rows.stream().map(row -> new RowKey(row.table(), row.key())).toList();
    }

    Reply.Erasures pending() {
        return ask(Reply.Erasures.class, Request.GetErasures::new);
    }

    private static List<String> words(List<KeyHolder> holders) {
        return holders.stream().map(KeyHolder::describe).toList();
    }

    <T extends Reply> T ask(Class<T> answer, LongFunction<Request> request) {
        return dispatcher.await(() -> dispatcher.submit(new NodeCall<>(dispatcher, answer, request)));
    }
}
