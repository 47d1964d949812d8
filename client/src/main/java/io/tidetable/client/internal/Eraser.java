package io.tidetable.client.internal;

import io.tidetable.client.Erasure;
import io.tidetable.client.Futures;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.ResendStream;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.KeyField;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deletes rows and their dead letters, and then has the cluster purge its history. Each step may be repeated. */
final class Eraser {
    private static final int CALLS_AT_ONCE = 500;

    private final Tidetable client;
    private final Dispatcher dispatcher;

    Eraser(Tidetable client, Dispatcher dispatcher) {
        this.client = client;
        this.dispatcher = dispatcher;
    }

    Erasure erase(List<RowKey> named) {
        if (named.isEmpty()) throw RefusedException.invalid("an erasure needs at least one key");
        // Without the admin right this fails now, before anything is deleted.
        progress(0);
        Futures.await(client.refresh());
        Set<RowKey> rows = new LinkedHashSet<>(heldFor(named));
        rows.addAll(named);
        for (RowKey row : rows) {
            if (Outputs.isLog(client.table(row.table()).name()))
                throw RefusedException.invalid(
                        "an output's records cannot be erased; they leave when their time has passed");
        }

        Session session = client.session();
        session.sync();
        int existed = existing(session, List.copyOf(rows)).size();
        List<KeyField> keyFields =
                ask(Reply.KeyFields.class, Request.GetKeyFields::new).fields();
        try {
            // A delete is a change, from which the job may make another of the rows again, or a dead letter. So may a
            // timer or a waiting record. Changes cannot lead in a circle, so each pass settles one more table.
            int passesLeft = client.map().catalog().tables().size();
            int letters = 0;
            Traces traces = Traces.NONE;
            ResendStream whenLettersWent = null;
            while (true) {
                boolean deletesLetters = !traces.ownLetters().isEmpty();
                delete(session, traces.ownLetters());
                letters += traces.ownLetters().size();
                delete(session, List.copyOf(rows));
                session.sync();
                traces = client.withSnapshot(snapshot -> Traces.find(snapshot, rows, keyFields));
                if (whenLettersWent == null || deletesLetters) whenLettersWent = traces.resends();
                // A resend that has read a letter before it went would still apply it.
                if (traces.resends().isOpenSince(whenLettersWent))
                    traces.resends().toggle(client);
                else if (passesLeft-- == 0
                        || (traces.ownLetters().isEmpty()
                                && existing(session, List.copyOf(rows)).isEmpty())) break;
            }

            Set<String> keptIn = new LinkedHashSet<>();
            existing(session, inEveryTable(rows)).forEach(row -> keptIn.add(row.table()));
            keptIn.addAll(traces.tables());
            outputs().forEach(keptIn::add);
            delete(session, touches());
            long purged = session.sync();
            ask(Reply.Done.class, id -> new Request.Purge(id, purged));
            return new Erasure(purged, existed, letters, List.copyOf(keptIn), traces.namedLetters());
        } catch (RefusedException | OutcomeUnknownException e) {
            // A refusal would say that nothing has changed. That is sure only if the account may not update at all.
            if (e instanceof RefusedException refused && refused.reason() == Refusal.FORBIDDEN) throw e;
            throw new OutcomeUnknownException("the erasure was cut short, so run it again: " + e.getMessage(), null);
        }
    }

    Erasure.Progress progress(long number) {
        Reply.PurgeProgress left = ask(Reply.PurgeProgress.class, id -> new Request.GetPurge(id, number));
        return new Erasure.Progress(left.partitions(), left.nodes());
    }

    /** Their records are never changed, and any field of one may hold a key. */
    private Stream<String> outputs() {
        return Outputs.names(client.map().catalog()).stream().map(name -> Outputs.PREFIX + name);
    }

    private List<RowKey> inEveryTable(Set<RowKey> rows) {
        return client.map().catalog().tables().stream()
                .flatMap(table -> rows.stream().map(row -> new RowKey(table.name(), row.key())))
                .distinct()
                .toList();
    }

    /** The records that wait to be folded into those rows. */
    private List<RowKey> heldFor(List<RowKey> rows) {
        return client.map().catalog().tables().stream()
                .flatMap(table -> rows.stream()
                        .filter(row -> table.name().startsWith(row.table() + Catalog.HELD_INFIX))
                        .map(row -> new RowKey(table.name(), row.key())))
                .toList();
    }

    private static List<RowKey> existing(Session session, List<RowKey> rows) {
        List<Boolean> exist = forEach(rows, row -> session.getAsync(row).thenApply(read -> read.row() != null));
        List<RowKey> found = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) if (exist.get(i)) found.add(rows.get(i));
        return found;
    }

    private static void delete(Session session, List<RowKey> rows) {
        forEach(rows, row -> session.updateAsync(Update.of(row).delete()));
    }

    /**
     * A purge keeps the base of a partition that nothing has changed, and expiry is no change. So that base could keep an expired
     * row, or an output's old records, for ever. A delete is a change, even of a dead letter that does not exist.
     */
    private List<RowKey> touches() {
        Reply.ClusterMap map = client.map();
        if (map.catalog().tables().stream().allMatch(table -> table.expiryMillis() == 0)) return List.of();
        return IntStream.range(0, map.owners().size())
                .mapToObj(partition -> RowKey.of(Catalog.DEAD_LETTERS, partition + "-erasure"))
                .toList();
    }

    private static <T> List<T> forEach(List<RowKey> rows, Function<RowKey, CompletableFuture<T>> call) {
        List<T> results = new ArrayList<>();
        for (int from = 0; from < rows.size(); from += CALLS_AT_ONCE) {
            List<CompletableFuture<T>> calls = rows.subList(from, Math.min(from + CALLS_AT_ONCE, rows.size())).stream()
                    .map(call)
                    .toList();
            calls.forEach(answer -> results.add(Futures.await(answer)));
        }
        return results;
    }

    private <T extends Reply> T ask(Class<T> answer, LongFunction<Request> request) {
        return dispatcher.await(() -> dispatcher.submit(new NodeCall<>(dispatcher, answer, request)));
    }
}
