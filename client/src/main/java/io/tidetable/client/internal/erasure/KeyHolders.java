package io.tidetable.client.internal.erasure;

import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Snapshot;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.kind.TableKind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Searches a snapshot for the waiting records, the outputs' records, the new dead letters and the other rows that name the keys of some erased rows. */
final class KeyHolders {
    private static final int SCAN_THREADS = 4;
    private static final int HELD_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** A partition, an epoch, a count and a time. */
    private static final Pattern LETTER_KEY = Pattern.compile("\\d+-(\\d{1,18})-[-\\d]+");

    private final Snapshot snapshot;
    private final Catalog catalog;
    private final KeyMentions mentions;

    KeyHolders(Snapshot snapshot, Collection<RowKey> rows) {
        this.snapshot = snapshot.asItStands();
        catalog = snapshot.catalog();
        mentions = new KeyMentions(rows.stream().map(RowKey::key).toList());
    }

    /** The tables of records that wait for the watermark, or for a partner in a join. */
    static List<String> heldTables(Catalog catalog) {
        return catalog.tables().stream()
                .filter(table -> table.kind() instanceof TableKind.Held
                        || catalog.declarations().joinTables().contains(table.name()))
                .map(Catalog.Table::name)
                .toList();
    }

    /** By table, the event time of the newest waiting record that names a key, among those up to that time. */
    Map<String, Long> waitingRecords(long throughMillis) {
        return newestWaiting(
                throughMillis,
                table -> TableKind.of(table) instanceof TableKind.Held held
                        ? record -> mentions.inRecord(fieldsOf(held.source()), record)
                        : mentions::inKeptRecord);
    }

    /** Whether records of that holder may still wait, while those that name these keys are not the ones. */
    boolean missesRecordsOf(KeyHolder.WaitingRecords holder) {
        long through = holder.throughMillis();
        Map<String, Long> all =
                newestWaiting(through, table -> record -> holder.tables().contains(table));
        if (all.isEmpty()) return false;
        Map<String, Long> own = waitingRecords(through);
        return own.isEmpty() || (all.containsValue(through) && !own.containsValue(through));
    }

    private Map<String, Long> newestWaiting(long throughMillis, Function<String, Predicate<byte[]>> wantedIn) {
        Map<String, Long> newest = new ConcurrentSkipListMap<>();
        for (String table : heldTables(catalog)) {
            Predicate<byte[]> wanted = wantedIn.apply(table);
            snapshot.scan(
                    table,
                    SCAN_THREADS,
                    page -> page.forEach((key, row) -> {
                        // Each entry is a time, a length and the record. A negative length points to a further row.
                        for (var in = ByteBuffer.wrap(row.getBytes("records")); in.remaining() >= HELD_HEADER_BYTES; ) {
                            long time = in.getLong();
                            int length = in.getInt();
                            byte[] record = new byte[Math.max(0, Math.min(length, in.remaining()))];
                            in.get(record);
                            if (length > 0 && time <= throughMillis && wanted.test(record))
                                newest.merge(table, time, Math::max);
                        }
                    }));
        }
        return newest;
    }

    List<KeyHolder> outputRecords() {
        List<KeyHolder> found = new ArrayList<>();
        for (String output : catalog.outputNames()) {
            String table = Outputs.PREFIX + output;
            List<Catalog.Field> fields = fieldsOf(table);
            var newestEpoch = new AtomicLong();
            // A shard's chunks go in order, so its last one that names a key stands for all.
            Map<String, Long> lastByShard = new ConcurrentSkipListMap<>();
            snapshot.scan(
                    table,
                    SCAN_THREADS,
                    page -> page.forEach((key, row) -> {
                        String name = new String(key, StandardCharsets.US_ASCII);
                        int number = name.indexOf('/') + 1;
                        Outputs.Chunk chunk = Outputs.Chunk.of(row.packed());
                        if (number == 0 || !inBatch(fields, chunk.records())) return;
                        if (name.contains(":"))
                            lastByShard.merge(
                                    name.substring(0, number), Long.valueOf(name.substring(number)), Math::max);
                        else newestEpoch.accumulateAndGet(chunk.epoch(), Math::max);
                    }));
            List<String> inherited = new ArrayList<>();
            lastByShard.forEach((shard, number) -> inherited.add(shard + number));
            if (newestEpoch.get() > 0 || !inherited.isEmpty())
                found.add(new KeyHolder.OutputRecords(
                        table, newestEpoch.get(), inherited, KeyHolder.NewLetters.noneAfter(snapshot.epoch())));
        }
        return found;
    }

    /** Whether any row of the table but those names a key, in its own key or in a field. */
    boolean anyRow(String table, Set<RowKey> except) {
        if (catalog.tableIndex(table) < 0) return false;
        var found = new AtomicBoolean();
        snapshot.scan(
                table,
                SCAN_THREADS,
                page -> page.forEach((key, row) -> {
                    if (mentions.inRow(key, row) && !except.contains(new RowKey(table, key))) found.set(true);
                }));
        return found.get();
    }

    /** The dead letters that name a key, and were made after that epoch. */
    KeyHolder.NewLetters lettersAfter(long epoch) {
        return letters(snapshot, epoch, letter -> mentions.inNewLetter(letter, catalog));
    }

    /** An output may be kept for days, and the keys are not. So each record that its sink has given up meanwhile counts. */
    static KeyHolder.NewLetters refusedBySink(Snapshot snapshot, KeyHolder.OutputRecords output) {
        return letters(
                snapshot,
                output.letters().afterEpoch(),
                letter -> letter.getString("stage").equals(SinkState.STAGE)
                        && letter.getString("source").equals(output.table()));
    }

    private static KeyHolder.NewLetters letters(Snapshot snapshot, long afterEpoch, Predicate<Row> wanted) {
        Set<String> keys = new ConcurrentSkipListSet<>();
        snapshot.scan(
                Catalog.DEAD_LETTERS,
                SCAN_THREADS,
                page -> page.forEach((key, letter) -> {
                    Matcher name = LETTER_KEY.matcher(new String(key, StandardCharsets.UTF_8));
                    long epoch = name.matches() ? Long.parseLong(name.group(1)) : 0;
                    // A letter of a later epoch has been imported from another cluster.
                    if (epoch > afterEpoch && epoch <= snapshot.epoch() && wanted.test(letter)) keys.add(name.group());
                }));
        return new KeyHolder.NewLetters(
                afterEpoch, keys.stream().limit(KeyHolder.NewLetters.MOST).toList());
    }

    private boolean inBatch(List<Catalog.Field> fields, byte[] batch) {
        for (var in = new PackedReader(batch, 0, batch.length); in.hasMore(); ) {
            int from = in.skip(in.length());
            if (mentions.inRecord(fields, Arrays.copyOfRange(batch, from, in.position()))) return true;
        }
        return false;
    }

    /** None if the source is unknown. Its records are then searched as plain bytes. */
    private List<Catalog.Field> fieldsOf(String source) {
        int number = catalog.sourceIndex(source);
        return number < 0 ? List.of() : catalog.sources().get(number).fields();
    }
}
