package io.tidetable.client.internal.erasure;

import io.tidetable.client.Futures;
import io.tidetable.client.ResendStream;
import io.tidetable.client.RowKey;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.client.internal.update.UpdateCall;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.catalog.DroppedTables;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.erasure.KeyField;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.kind.TableKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The reads and deletes of an erasure, in one session. */
final class Deletions {
    private static final int CALLS_AT_ONCE = 500;

    /** As in {@link io.tidetable.client.Erasure}. */
    record Done(int rows, int letters, List<String> keptIn, List<String> keptLetters, List<KeyHolder> holders) {}

    private record Found(Traces traces, List<KeyHolder> records) {}

    private final Tidetable client;
    private final Dispatcher dispatcher;
    private final Session session;

    Deletions(Tidetable client, Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        this.client = client;
        session = client.session();
    }

    /**
     * Deletes the rows, the records that wait for them and their dead letters, until the job makes none of them again.
     *
     * @param search finds the records that still hold the keys. It runs before the last look at the rows, so a waiting record
     *     is either found, or has been folded and its row is seen.
     */
    Done erase(List<RowKey> named, List<KeyField> keyFields, Function<Snapshot, List<KeyHolder>> search) {
        Set<RowKey> rows = new LinkedHashSet<>(heldFor(named));
        rows.addAll(inDroppedTables(named));
        rows.addAll(named);
        session.sync();
        int existed = existing(rows.stream()
                        .filter(row -> !(TableKind.of(row.table()) instanceof TableKind.History))
                        .toList())
                .size();
        // A delete is a change, from which the job may make another of the rows again, or a dead letter. So may a
        // timer or a waiting record. Changes cannot lead in a circle, so each pass settles one more table.
        int passesLeft = client.map().catalog().tables().size();
        Set<String> fed = named.stream()
                .map(RowKey::table)
                .distinct()
                .filter(table -> FedRows.isFed(table, client))
                .collect(Collectors.toSet());
        List<RowKey> own =
                rows.stream().filter(row -> !fed.contains(row.table())).toList();
        int letters = 0;
        Traces traces = Traces.NONE;
        List<KeyHolder> records;
        ResendStream whenLettersWent = null;
        while (true) {
            boolean deletesLetters = !traces.ownLetters().isEmpty();
            delete(traces.ownLetters());
            forEach(traces.unindexed(), row -> dispatcher.submit(new ErasingDelete(dispatcher, row)));
            letters += traces.ownLetters().size();
            forEach(own, row -> dispatcher.submit(new ErasingDelete(dispatcher, row)));
            session.sync();
            Found found = client.withSnapshot(
                    snapshot -> new Found(Traces.find(snapshot, rows, keyFields), search.apply(snapshot)));
            traces = found.traces();
            records = found.records();
            if (whenLettersWent == null || deletesLetters) whenLettersWent = traces.resends();
            // A resend that has read a letter before it went would still apply it.
            if (traces.resends().isOpenSince(whenLettersWent)) traces.resends().toggle(client);
            else if (passesLeft-- == 0
                    || (traces.ownLetters().isEmpty()
                            && traces.unindexed().isEmpty()
                            && existing(own).isEmpty())) break;
        }

        List<KeyHolder> holders =
                Stream.concat(records.stream(), eraseRequestIds(named).stream()).toList();
        return new Done(existed, letters, keptIn(rows, traces), traces.namedLetters(), holders);
    }

    /** The tables that have one of the keys, once all that was acknowledged has committed. */
    List<String> tablesWith(List<RowKey> named) {
        session.sync();
        Set<RowKey> rows = Set.copyOf(named);
        return keptIn(rows, client.withSnapshot(snapshot -> Traces.find(snapshot, rows, List.of())));
    }

    /** A history counts as its table, by whose name it is erased. */
    private List<String> keptIn(Set<RowKey> rows, Traces traces) {
        return Stream.concat(existing(inEveryTable(rows)).stream().map(RowKey::table), traces.tables().stream())
                .map(table -> TableKind.of(table) instanceof TableKind.History history ? history.table() : table)
                .distinct()
                .toList();
    }

    /**
     * Erases the idempotency keys that a restore has copied into other partitions and that may belong to these rows. Returns what
     * those partitions and the rows' own hold of the request ids of erased rows; none if they hold none.
     */
    private Optional<KeyHolder> eraseRequestIds(List<RowKey> rows) {
        int partitions = client.map().owners().size();
        Set<Integer> homes = rows.stream()
                .map(row -> Partitioning.of(client.table(row.table()).number(), row.key(), partitions))
                .collect(Collectors.toSet());
        List<Reply.ErasedIds> all =
                erasedIds(IntStream.range(0, partitions), session.sync()).toList();
        List<Integer> withStrays = IntStream.range(0, partitions)
                .filter(partition ->
                        !Collections.disjoint(homes, all.get(partition).strayHomes()))
                .boxed()
                .toList();
        forEach(withStrays, partition -> dispatcher.submit(new ErasingDelete(dispatcher, absentLetter(partition))));
        long epoch = session.sync();
        return erasedIds(
                        Stream.concat(homes.stream(), withStrays.stream())
                                .mapToInt(Integer::intValue)
                                .distinct(),
                        epoch)
                .filter(ids -> ids.oldestStamp() <= epoch)
                .map(Reply.ErasedIds::untilMillis)
                .max(Long::compare)
                .map(until -> new KeyHolder.RequestIds(epoch, until));
    }

    /** The stamp of the oldest request id that any partition holds of an erased row, or the largest long. */
    long oldestErasedId() {
        return erasedIds(IntStream.range(0, client.map().owners().size()), session.sync())
                .mapToLong(Reply.ErasedIds::oldestStamp)
                .min()
                .orElseThrow();
    }

    private Stream<Reply.ErasedIds> erasedIds(IntStream partitions, long epoch) {
        return forEach(
                partitions.boxed().toList(),
                partition -> dispatcher.submit(new NodeCall<>(
                                dispatcher, Reply.ErasedIds.class, id -> new Request.GetErasedIds(id, partition, epoch))
                        .toOwnerOf(partition)))
                .stream();
    }

    /** Makes later snapshots show all that has committed. */
    void sync() {
        session.sync();
    }

    boolean exists(RowKey row) {
        return !existing(List.of(row)).isEmpty();
    }

    /**
     * Changes every partition, and returns an epoch that has those changes. A purge keeps the base of a partition that
     * nothing has changed, and expiry is no change. So that base could keep an expired row or request id for ever.
     */
    long touchAll() {
        return touch(client.map().owners().size());
    }

    /** As {@link #touchAll}, if any table's rows expire. */
    long touchExpiring() {
        return client.map().catalog().rowsMayExpire() ? touchAll() : session.sync();
    }

    /** Has a new epoch commit, which an idle cluster would not do. */
    long nextEpoch() {
        return touch(1);
    }

    /** A delete is a change, even of a dead letter that does not exist. */
    private long touch(int partitions) {
        delete(IntStream.range(0, partitions).mapToObj(Deletions::absentLetter).toList());
        return session.sync();
    }

    private static RowKey absentLetter(int partition) {
        return RowKey.of(Catalog.DEAD_LETTERS, partition + "-erasure");
    }

    /** The keys of an output's rows, a watermark and a fill are the cluster's own, and an index lists a key only while its table has it. A history outlasts its row. */
    private List<RowKey> inEveryTable(Set<RowKey> rows) {
        Catalog catalog = client.map().catalog();
        return catalog.tables().stream()
                .filter(table -> !Outputs.isLog(table.name())
                        && !(table.kind() instanceof TableKind.Index || table.kind() instanceof TableKind.Fill))
                .filter(table -> !catalog.showsAClock(table.name()))
                .flatMap(table -> rows.stream().map(row -> new RowKey(table.name(), row.key())))
                .distinct()
                .toList();
    }

    /** The records that wait to be folded into those rows, and what their windows and histories keep. */
    private List<RowKey> heldFor(List<RowKey> rows) {
        return client.map().catalog().tables().stream()
                .flatMap(table -> rows.stream()
                        .filter(row -> table.kind().belongsTo(row.table()))
                        .map(row -> new RowKey(table.name(), row.key())))
                .toList();
    }

    /** A drop that was cut short leaves rows in the table that had the name before. */
    private List<RowKey> inDroppedTables(List<RowKey> rows) {
        Catalog catalog = client.map().catalog();
        return rows.stream()
                .flatMap(row -> DroppedTables.remainsOf(catalog, row.table()).stream()
                        .map(table -> new RowKey(table, row.key())))
                .toList();
    }

    private List<RowKey> existing(List<RowKey> rows) {
        List<Boolean> exist = forEach(rows, row -> session.getAsync(row).thenApply(read -> read.row() != null));
        List<RowKey> found = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) if (exist.get(i)) found.add(rows.get(i));
        return found;
    }

    private void delete(List<RowKey> rows) {
        forEach(rows, row -> session.updateAsync(Update.of(row).delete()));
    }

    private static <A, T> List<T> forEach(List<A> items, Function<A, CompletableFuture<T>> call) {
        List<T> results = new ArrayList<>();
        for (int from = 0; from < items.size(); from += CALLS_AT_ONCE) {
            List<CompletableFuture<T>> calls =
                    items.subList(from, Math.min(from + CALLS_AT_ONCE, items.size())).stream()
                            .map(call)
                            .toList();
            calls.forEach(answer -> results.add(Futures.await(answer)));
        }
        return results;
    }

    /** It belongs to no session, since a sync follows it. */
    private static final class ErasingDelete extends UpdateCall {
        ErasingDelete(Dispatcher dispatcher, RowKey row) {
            super(dispatcher, Update.of(row).delete());
        }

        @Override
        public boolean erases() {
            return true;
        }

        @Override
        public void onSaved(RowUpdate body, Saved saved) {}

        @Override
        public void onJudged(long epoch) {}
    }
}
