package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.Chains;
import io.tidetable.engine.store.row.FieldTests;
import io.tidetable.engine.store.row.RankHints;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.ScoreBounds;
import io.tidetable.engine.store.row.Scores;
import io.tidetable.engine.store.row.Version;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Selection;
import io.tidetable.wire.TopRows;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.codec.Varint;
import java.lang.invoke.VarHandle;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Filters, projects and ranks one partition's rows where they lie. */
final class PartitionReader implements TableReader {
    private static final int KEYS_PER_CALL = 8192;
    /** Reading one cold row alone takes about as long as looking at this many keys. */
    private static final int KEYS_PER_FETCH = 1024;

    private static final int USUAL_KEY_BYTES = 24;
    private static final byte[] NOTHING = {};

    private final Partition partition;
    private final Selection selection;
    private final long epoch;
    private final long timeMillis;
    private final long expiredAfter;
    private long keysRead;
    private int group = RankHints.NO_GROUP;
    private long groupId;

    /** The hints that were last offered, and their bounds at that time. */
    private RankHints.@Nullable OfOrder hints;

    private @Nullable ScoreBounds offered;

    /** How many rows a scan has found at the floor of those bounds, or above it. */
    private int reachFloor;

    PartitionReader(Partition partition, Selection selection, long epoch, long timeMillis, long expiredAfter) {
        this.partition = partition;
        this.selection = selection;
        this.epoch = epoch;
        this.timeMillis = timeMillis;
        this.expiredAfter = expiredAfter;
    }

    @Override
    public Reply.Part read(long rank, int bytes) {
        TableWalk walk = walkFrom(rank);
        byte[] rows = withTable((table, scratch) -> {
            if (selection.isFiltered() && filtersInPlace()) walk.screenBy(row -> passes(row, scratch), testedBytes(0));
            boolean keysOnly = selection.where().isEmpty() && selection.fields().next(0) >= layout().count;
            walk.showStubsIf(stub -> keysOnly || !hasPrefix(stub, scratch));
            walk.step(table, scratch, bytes, KEYS_PER_CALL, row -> {
                if (!isShown(row) || !passes(row, scratch)) return;
                scratch.out.addSized(row + Version.HEADER_BYTES, Version.keyLength(Version.form(row)));
                addFields(row, scratch);
            });
        });
        keysRead += walk.keysMet();
        return rows == null ? new Reply.Part(NOTHING, Reply.Part.END) : new Reply.Part(rows, walk.position());
    }

    @Override
    public long offer(TopRows.Order order, long rank, TopRows top) {
        TableWalk walk = walkFrom(rank);
        long floor = offered == null ? Long.MAX_VALUE : offered.floor();
        byte[] output = withTable((table, scratch) -> {
            Scores scores = new Scores(layout(), order);
            boolean filters = filtersInPlace();
            if (hasFixedSize(order.field()))
                walk.screenBy(
                        row -> {
                            long score = scores.of(row);
                            return (score >= floor && offered != null && reachFloor < offered.keeps)
                                    || (mayGetIn(row, score, top) && (!filters || passes(row, scratch)));
                        },
                        testedBytes(order.field()));
            walk.step(table, scratch, Integer.MAX_VALUE, KEYS_PER_CALL, row -> {
                if (isShown(row)
                        && offer(row, scores, scratch, top) >= floor
                        && (hints == null || hints.covers(groupId, row))) reachFloor++;
            });
        });
        keysRead += walk.keysMet();
        if (walk.done() && hints != null && offered != null && reachFloor < offered.keeps / 2) hints.spend();
        return output == null ? Reply.Part.END : walk.position();
    }

    /** For an order by a field of a fixed size, in which equal scores go by key. */
    private static boolean mayGetIn(long row, long score, TopRows top) {
        if (score != top.leastScore()) return score > top.leastScore();
        byte[] last = top.lastKey();
        for (int i = 0; i < Math.min(last.length, Version.keyLength(Version.form(row))); i++) {
            int order = Byte.compareUnsigned(Memory.getByte(row + Version.HEADER_BYTES + i), last[i]);
            if (order != 0) return order < 0;
        }
        return true;
    }

    private boolean hasFixedSize(int field) {
        return !layout().isInTail(field);
    }

    private boolean filtersInPlace() {
        return selection.where().stream().allMatch(test -> hasFixedSize(test.field()));
    }

    /** About how far into a row that field and the filter's fields reach. */
    private int testedBytes(int field) {
        int last = selection.where().stream().mapToInt(Condition::field).reduce(field, Math::max);
        return Version.HEADER_BYTES + USUAL_KEY_BYTES + layout().offset(last + 1);
    }

    @Override
    public void rankWithin(int field) {
        group = field;
        for (Condition test : selection.where())
            if (test.field() == field && test.comparison() == Condition.Comparison.EQUAL)
                groupId = RankHints.groupId(layout().shape.type(field), test.value());
    }

    @Override
    public long highestScore(TopRows.Order order) {
        ScoreBounds bounds = bounds(order);
        return bounds == null ? Long.MAX_VALUE : bounds.highest();
    }

    @Override
    public void offerHinted(TopRows.Order order, TopRows top) {
        ScoreBounds bounds = bounds(order);
        offered = bounds;
        if (bounds == null) return;
        withTable((table, scratch) -> {
            Scores scores = new Scores(layout(), order);
            Longs entries = new Longs();
            bounds.forEachFrom(top.leastScore(), hash -> table.index.entriesOf(hash, entries));
            VarHandle.acquireFence();
            keysRead += entries.size();
            for (int i = 0; i < entries.size(); i++) {
                long row = Chains.steadyAsOf(table.heap, (int) entries.get(i), epoch, scratch.row);
                if (row != 0 && Version.isStub(Version.form(row))) keysRead += KEYS_PER_FETCH;
                row = table.stubs.whole(row, epoch, scratch.row);
                if (row != 0 && isShown(row)) offer(row, scores, scratch, top);
            }
        });
    }

    @Override
    public boolean hintsSuffice(TopRows top) {
        return offered != null && offered.hasAllFrom(top.leastScore());
    }

    /** Gives up if the writer is at work, since the writer may be in user code that hangs. A later query goes on from there. */
    @Override
    public boolean buildHints(TopRows.Order order, int rows) {
        boolean[] more = {false};
        partition.ifWriterIdle(() -> withTable(Long.MAX_VALUE, (table, scratch) -> {
            // From an older epoch on, most rows of a busy table would have several versions to note.
            long from = Math.max(epoch, partition.lastEpochBehindWriter());
            RankHints all = table.ranks != null ? table.ranks : new RankHints();
            RankHints.OfOrder built = all.toBuild(new Scores(layout(), order), group, rows);
            table.ranks = all;
            TableWalk walk = new TableWalk(-1, from);
            walk.moveTo(built.builtTo());
            if (walk.done()) return;
            walk.screenBy(built::wants, testedBytes(order.field()));
            walk.stepWithLaterVersions(table, scratch, (hash, row) -> {
                if (isShown(row)) built.note(hash, row);
            });
            built.built(walk.position(), from);
            keysRead += walk.keysMet();
            more[0] = !walk.done();
        }));
        return more[0];
    }

    @Override
    public long keysRead() {
        return keysRead;
    }

    private @Nullable ScoreBounds bounds(TopRows.Order order) {
        VersionedTable table = partition.existing(selection.table());
        RankHints all = table == null ? null : table.ranks;
        hints = all == null ? null : all.find(order, group);
        return hints == null ? null : hints.at(epoch, groupId);
    }

    private TableWalk walkFrom(long rank) {
        TableWalk walk = new TableWalk(-1, epoch);
        walk.moveTo(rank);
        return walk;
    }

    /** Runs work inside the partition's gate, and returns the work's output; or null if the table has never had a row here. */
    private byte @Nullable [] withTable(BiConsumer<VersionedTable, Scratch> work) {
        return withTable(epoch, work);
    }

    private byte @Nullable [] withTable(long neededEpoch, BiConsumer<VersionedTable, Scratch> work) {
        return partition.readAt(neededEpoch, () -> {
            VersionedTable table = partition.existing(selection.table());
            if (table == null) return null;
            Scratch scratch = Scratch.emptied();
            scratch.filter.fill(selection.keyPrefix(), 0, selection.keyPrefix().length);
            for (Condition condition : selection.where())
                scratch.filter.add(condition.value(), 0, condition.value().length);
            work.accept(table, scratch);
            return scratch.out.toArray();
        });
    }

    private RowLayout layout() {
        return partition.store.layout(selection.table());
    }

    private boolean isShown(long row) {
        return partition.store.isLive(selection.table(), row, timeMillis)
                || Version.isUnexpired(row, Version.form(row), expiredAfter);
    }

    private boolean hasPrefix(long row, Scratch scratch) {
        int prefix = selection.keyPrefix().length;
        return prefix == 0
                || (Version.keyLength(Version.form(row)) >= prefix
                        && Memory.equal(row + Version.HEADER_BYTES, scratch.filter.start(), prefix));
    }

    private boolean passes(long row, Scratch scratch) {
        if (!hasPrefix(row, scratch)) return false;
        int form = Version.form(row);
        long value = scratch.filter.start() + selection.keyPrefix().length;
        for (int i = 0; i < selection.where().size(); i++) {
            Condition test = selection.where().get(i);
            RowLayout layout = layout();
            long fields = row + Version.fieldsOffset(form);
            int fixedBytes = layout.offset(Version.fieldCount(form));
            if (!FieldTests.holds(layout, fields, fixedBytes, test.field(), test.comparison(), value)) return false;
            value += test.value().length;
        }
        return true;
    }

    /** Returns the row's score. */
    private long offer(long row, Scores scores, Scratch scratch, TopRows top) {
        long score = scores.of(row);
        if (score < top.leastScore() || !passes(row, scratch)) return score;
        byte[] text = scores.text(row);
        byte[] key = Memory.read(row + Version.HEADER_BYTES, Version.keyLength(Version.form(row)));
        if (top.admits(new TopRows.Entry(score, text, key, NOTHING)))
            top.add(new TopRows.Entry(
                    score,
                    text,
                    key,
                    scores.layout.pack(row, selection.fields(), scratch.packed).toArray()));
        return score;
    }

    private void addFields(long row, Scratch scratch) {
        Buffer packed = layout().pack(row, selection.fields(), scratch.packed);
        if (!selection.deadlines()) {
            scratch.out.addSized(packed.start(), packed.size());
            return;
        }
        long mark = Version.mark(row, Version.form(row));
        long deadline = Packed.zigzag(mark == Long.MAX_VALUE ? Deadlines.NEVER : mark);
        scratch.out.addVarint((long) Varint.varintSize(deadline) + packed.size());
        scratch.out.addVarint(deadline);
        scratch.out.add(packed.start(), packed.size());
    }
}
