package io.tidetable.client.internal.erasure;

import io.tidetable.client.ResendStream;
import io.tidetable.client.RowKey;
import io.tidetable.client.Snapshot;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.derived.IndexRows;
import io.tidetable.wire.erasure.KeyField;
import io.tidetable.wire.kind.TableKind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/**
 * What holds the keys of some erased rows in places that a read of those keys does not reach.
 *
 * @param ownLetters the dead letters of those rows, which go with them
 * @param unindexed the rows that list one of the keys, in indexes that the job no longer has and that are not empty yet
 * @param namedLetters the keys of the letters that only hold a key's bytes. They may be anyone's, and so stay.
 * @param tables those in which a key was found
 * @param resends shows whether a resend may hold letters in its memory
 */
record Traces(
        List<RowKey> ownLetters,
        List<RowKey> unindexed,
        List<String> namedLetters,
        Set<String> tables,
        ResendStream resends) {
    static final Traces NONE = new Traces(List.of(), List.of(), List.of(), Set.of(), ResendStream.UNUSED);

    private static final int SCAN_THREADS = 4;

    static Traces find(Snapshot snapshot, Set<RowKey> rows, List<KeyField> keyFields) {
        Catalog catalog = snapshot.catalog();
        var owners = new LetterOwners(rows, keyFields, catalog);
        var mentions = new KeyMentions(rows.stream().map(RowKey::key).toList());
        Set<ByteBuffer> keys =
                rows.stream().map(row -> ByteBuffer.wrap(row.key())).collect(Collectors.toSet());
        Queue<RowKey> own = new ConcurrentLinkedQueue<>();
        Set<String> others = new ConcurrentSkipListSet<>();
        Set<String> tables = new ConcurrentSkipListSet<>();
        snapshot.scan(
                Catalog.DEAD_LETTERS,
                SCAN_THREADS,
                page -> page.forEach((key, letter) -> {
                    if (owners.own(letter)) own.add(new RowKey(Catalog.DEAD_LETTERS, key));
                    else if (mentions.inDeadLetter(letter, catalog))
                        others.add(new String(key, StandardCharsets.UTF_8));
                }));
        if (!own.isEmpty() || !others.isEmpty()) tables.add(Catalog.DEAD_LETTERS);
        for (int number = 0; number < catalog.tables().size(); number++) {
            Catalog.Table table = catalog.tables().get(number);
            // An expired row that is yet to be reported cannot be read, but is still stored.
            if (table.expiryMillis() > 0 && catalog.isWatched(number))
                snapshot.asItStands()
                        .scanWithDeadlines(
                                table.name(),
                                SCAN_THREADS,
                                page -> page.forEach((key, row) -> {
                                    if (keys.contains(ByteBuffer.wrap(key))) tables.add(table.name());
                                }));
        }
        return new Traces(
                List.copyOf(own), unindexed(snapshot, keys), List.copyOf(others), tables, ResendStream.in(snapshot));
    }

    private static List<RowKey> unindexed(Snapshot snapshot, Set<ByteBuffer> keys) {
        Queue<RowKey> found = new ConcurrentLinkedQueue<>();
        for (Catalog.Table table : snapshot.catalog().tables())
            if (table.kind() instanceof TableKind.Replaced replaced
                    && TableKind.of(replaced.formerName()) instanceof TableKind.Index)
                snapshot.asItStands()
                        .scan(
                                table.name(),
                                SCAN_THREADS,
                                page -> page.forEach((value, row) -> {
                                    if (IndexRows.keysIn(row.getBytes(IndexRows.KEYS)).stream()
                                            .map(ByteBuffer::wrap)
                                            .anyMatch(keys::contains)) found.add(new RowKey(table.name(), value));
                                }));
        return List.copyOf(found);
    }
}
