package io.tidetable.client.internal.admin;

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
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.erasure.KeyHolder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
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
    private final Tidetable client;
    private final Dispatcher dispatcher;
    private final Deletions deletions;

    public Eraser(Tidetable client, Dispatcher dispatcher) {
        this.client = client;
        this.dispatcher = dispatcher;
        deletions = new Deletions(client, dispatcher);
    }

    /** @param upstreams the erasures of the same keys in the jobs that this one follows */
    public Erasure erase(List<RowKey> named, List<KeyHolder> upstreams) {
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
                    rows, keyFields.fields(), snapshot -> recordsWith(rows, 1, snapshot.epoch(), snapshot));
            List<KeyHolder> holders =
                    Stream.concat(done.holders().stream(), upstreams.stream()).toList();
            long number = deletions.touchExpiring();
            if (holders.isEmpty()) purge(number);
            // Another erasure may have taken the number.
            else while (!record(new ErasureState(number, 0, number, holders), rows)) number = deletions.nextEpoch();
            return new Erasure(number, done.rows(), done.letters(), done.keptIn(), done.keptLetters(), words(holders));
        } catch (RefusedException | OutcomeUnknownException e) {
            // A refusal would say that nothing has changed. That is sure only if the account may not update at all.
            if (e instanceof RefusedException refused && refused.reason() == Refusal.FORBIDDEN) throw e;
            throw new OutcomeUnknownException("the erasure was cut short, so run it again: " + e.getMessage(), null);
        }
    }

    public Erasure.Progress progress(long number) {
        Reply.PurgeProgress left = ask(Reply.PurgeProgress.class, id -> new Request.GetPurge(id, number));
        return new Erasure.Progress(left.partitions(), left.nodes(), words(left.holders()), left.needsKeys());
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
            if (waiting.get().namedRows() != rows.size())
                throw RefusedException.invalid("erasure %d was of %d rows, not of %d: give the same tables and keys"
                        .formatted(number, waiting.get().namedRows(), rows.size()));
            if (!eraseAgainOnceFolded(erasure, waiting.get(), rows)) record(erasure, rows);
        }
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
                List<RowKey> rows = pending.rows().stream()
                        .map(row -> new RowKey(row.table(), row.key()))
                        .toList();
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
        // A letter that has been resent may wait in any stage.
        int round = letters.any() ? 1 : waiting.round() + 1;
        Deletions.Done done = deletions.erase(
                rows,
                ask(Reply.KeyFields.class, AdminRequest.GetKeyFields::new).fields(),
                snapshot -> recordsWith(rows, round, letters.afterEpoch(), snapshot));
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
    private static List<KeyHolder> recordsWith(List<RowKey> rows, int round, long toldEpoch, Snapshot snapshot) {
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
        if (!waiting.isEmpty() || letters.any())
            found.add(new KeyHolder.WaitingRecords(List.copyOf(waiting.keySet()), newest, round, rows.size(), letters));
        found.addAll(search.outputRecords());
        return found;
    }

    private Optional<KeyHolder> leftOf(KeyHolder holder, long oldestIdStamp) {
        if (holder instanceof KeyHolder.UpstreamErasure upstream && FedRows.hasEnded(upstream, client))
            return Optional.empty();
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
        String name = output.table().substring(Outputs.PREFIX.length());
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
        List<ErasureState.Row> all = rows.stream()
                .map(row -> new ErasureState.Row(row.table(), row.key()))
                .toList();
        boolean sendsRows =
                erasure.waitingRecords().isPresent() && ErasureState.Row.bytesOf(all) <= ErasureState.MAX_ROW_BYTES;
        try {
            ask(Reply.Done.class, id -> new AdminRequest.RecordErasure(id, erasure, sendsRows ? all : List.of()));
            return true;
        } catch (RefusedException e) {
            if (e.reason() == Refusal.EPOCH_GONE) return false;
            throw e;
        }
    }

    private Reply.Erasures pending() {
        return ask(Reply.Erasures.class, Request.GetErasures::new);
    }

    private static List<String> words(List<KeyHolder> holders) {
        return holders.stream().map(KeyHolder::describe).toList();
    }

    <T extends Reply> T ask(Class<T> answer, LongFunction<Request> request) {
        return dispatcher.await(() -> dispatcher.submit(new NodeCall<>(dispatcher, answer, request)));
    }
}
