package io.tidetable.client.internal.derived;

import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowSet;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.derived.FillRows;
import io.tidetable.wire.derived.IndexRows;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a query from an index: reads the value's keys, and then those rows at the same epoch. */
public final class IndexLookup {
    /** Why the index cannot answer, although a scan could. */
    public static final class Unanswered extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final Refusal reason;

        private Unanswered(Refusal reason, String message) {
            super(message, null, false, false);
            this.reason = reason;
        }

        public RefusedException refusal() {
            return new RefusedException(
                    reason, getMessage() + ". With where in place of by, the query reads the whole table");
        }
    }

    /** A new index's walk begins within so many epochs. */
    private static final int STARTING_EPOCHS = 3;

    /** An epoch stays readable for about a second, so the rows' read seldom comes too late. */
    private static final int TRIES = 3;

    private final DerivedReads calls;
    private final Query query;
    private final List<Condition> conditions;
    private final Schema shown;
    private final TableKind.Index index;
    private final byte[] value;

    private IndexLookup(DerivedReads calls, Query query, List<Condition> conditions, Schema shown, Condition indexed) {
        this.calls = calls;
        this.query = query;
        this.conditions = conditions;
        this.shown = shown;
        Catalog.Field field = shown.whole().fields().get(indexed.field());
        index = new TableKind.Index(query.table(), field.name());
        value = keyOf(field, indexed.value());
    }

    /**
     * One for each test of an indexed field for a value other than its default, or only for the test that {@link Query#by} has given.
     * None if the query has an order or a cursor.
     */
    public static List<IndexLookup> of(DerivedReads calls, Query query, List<Condition> conditions, Schema shown) {
        if (query.order().isPresent() || query.cursor() != Listing.NO_CURSOR) return List.of();
        Derivations derivations = calls.topology().map().catalog().derivations();
        return conditions.stream()
                .limit(query.byIndex() ? 1 : conditions.size())
                .filter(test -> test.comparison() == Condition.Comparison.EQUAL)
                .filter(test -> derivations.isIndexed(
                        query.table(), shown.whole().fields().get(test.field()).name()))
                .map(test -> new IndexLookup(calls, query, conditions, shown, test))
                .filter(lookup -> IndexRows.covers(lookup.value.length))
                .toList();
    }

    private static byte[] keyOf(Catalog.Field field, byte[] packed) {
        var in = new PackedReader(packed, 0, packed.length);
        return field.type() == FieldType.INTEGER
                ? IndexRows.keyOf(Packed.unzigzag(in.varint()))
                : Arrays.copyOfRange(packed, in.skip(in.length()), in.position());
    }

    /** @throws Unanswered if the index is not filled yet, or the value has too many rows for it or for one page */
    public Listing answer(Predicate<Listing.Entry> keep, long leastEpoch) {
        long least = Math.max(leastEpoch, filledEpoch(leastEpoch));
        for (int tries = 0; tries < TRIES; tries++) {
            RowSet entry = calls.read(new ReadSet().add(Selection.all(index.name()), value), least);
            try {
                return pageOf(entry, keep);
            } catch (RefusedException e) {
                if (e.reason() != Refusal.EPOCH_GONE) throw e;
                least = entry.epoch() + 1;
            }
        }
        throw new Unanswered(
                Refusal.UNAVAILABLE, "the epoch of the index was gone each time before its rows had been read");
    }

    private Listing pageOf(RowSet entry, Predicate<Listing.Entry> keep) {
        var rowsOf = new Selection(query.table(), neededFields());
        var reads = new ReadSet();
        for (byte[] key : IndexRows.keysIn(keysIn(entry.row(0)))) reads.add(rowsOf, key);
        if (reads.size() == 0) return new Listing(entry.epoch(), List.of(), Listing.NO_CURSOR, entry.stale(0));
        RowSet rows = calls.readAt(reads, entry.epoch(), IndexLookup::requireRoom);
        return new Listing(
                entry.epoch(),
                matches(reads, rows, keep),
                Listing.NO_CURSOR,
                entry.stale(0) || rows.anyStale(0, rows.size()));
    }

    private long filledEpoch(long leastEpoch) {
        TableKind.Fill fill = index.fill();
        Derivations derivations = calls.topology().map().catalog().derivations();
        if (derivations
                .fill(fill.table(), fill.flow())
                .filter(Derivations.Fill::walks)
                .isEmpty()) return 0;
        int number = calls.topology().table(index.name()).number();
        long known = calls.known().filledBy(number);
        if (known > 0) return known;
        var sum = new ReadSet().add(Selection.all(fill.name()), FillRows.SUM_KEY);
        RowSet read = calls.read(sum, leastEpoch);
        for (int waits = 0; query.byIndex() && !read.found(0) && !read.stale(0) && waits < STARTING_EPOCHS; waits++)
            read = calls.read(sum, read.epoch() + 1);
        int percent = FillProgress.percent(read.row(0));
        if (percent < FillProgress.DONE)
            throw new Unanswered(
                    Refusal.UNAVAILABLE,
                    "the index on '%s' has taken in %d%% of the existing rows so far"
                            .formatted(index.field(), percent));
        calls.known().sawFilled(number, read.epoch());
        return read.epoch();
    }

    private List<String> neededFields() {
        List<Catalog.Field> all = shown.whole().fields();
        return Stream.concat(shown.fields().stream(), conditions.stream().map(test -> all.get(test.field())))
                .map(Catalog.Field::name)
                .distinct()
                .toList();
    }

    private byte[] keysIn(@Nullable Row entry) {
        if (entry == null) return new byte[0];
        byte[] keys = entry.getBytes(IndexRows.KEYS);
        if (keys.length > 0) return keys;
        throw new Unanswered(
                Refusal.INVALID,
                "the index on '%s' lists up to 1,000 keys and 256 KiB of keys for a value. This one has had more, and has %d rows now"
                        .formatted(index.field(), entry.getLong(IndexRows.COUNT)));
    }

    private static void requireRoom(RowSet rows, int place) {
        if (rows.sizeBytes() > Listing.PAGE_BYTES)
            throw new Unanswered(Refusal.INVALID, "the rows take more than 6 MiB: ask for fewer fields");
    }

    /** A listed row is missing if it has expired, and that has yet to reach the index. */
    private List<Listing.Entry> matches(ReadSet reads, RowSet rows, Predicate<Listing.Entry> keep) {
        List<Listing.Entry> found = new ArrayList<>();
        for (int place = 0; place < rows.size(); place++) {
            Row row = rows.row(place);
            byte[] key = reads.row(place).key();
            if (row == null || !hasPrefix(key) || !conditions.stream().allMatch(test -> Rows.passes(row, test)))
                continue;
            var entry = new Listing.Entry(key, Rows.narrowed(row, shown));
            if (keep.test(entry)) found.add(entry);
        }
        if (found.size() > query.limit())
            throw new Unanswered(
                    Refusal.INVALID,
                    "%d rows match, and an index gives one page: raise the limit".formatted(found.size()));
        found.sort(Comparator.comparing(Listing.Entry::key, Arrays::compareUnsigned));
        return found;
    }

    private boolean hasPrefix(byte[] key) {
        int length = query.keyPrefix().length;
        return key.length >= length && Arrays.equals(key, 0, length, query.keyPrefix(), 0, length);
    }
}
