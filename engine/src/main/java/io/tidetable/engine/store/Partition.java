package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.engine.memory.Gate;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Patch;
import io.tidetable.engine.store.row.Retention;
import io.tidetable.engine.store.row.RowHeap;
import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.store.timer.ExpiryQueue;
import io.tidetable.engine.store.timer.TimerQueue;
import io.tidetable.engine.store.timer.UnfiredTimers;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Selection;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All tables of one partition, the epochs that they keep readable, and the gate that guards their memory. */
public final class Partition implements Rows {

    private static final VersionedTable[] NO_TABLES = {};

    private static final int NO_TIMERS = -1;
    private static final long TURN_MILLIS = 100;

    private record Wish(Retention retention, long checkpointed) {}

    final Store store;

    private final int number;
    final Gate gate = new Gate(this::freeAll);
    public final PartitionSweeps sweeps = new PartitionSweeps(this);
    private volatile VersionedTable[] tables = NO_TABLES;

    /** Theirs, so that a point read need not fetch the table. */
    private volatile KeyIndex[] indexes = {};

    private volatile Wish wish = new Wish(Retention.EVERYTHING, 0);
    private volatile Retention retention = Retention.EVERYTHING;

    /** The retention's, so that a point read need not fetch that. */
    private volatile long oldestHeld;

    private volatile long rowCount;
    private volatile long bytes;
    private final AtomicLong peakBytes = new AtomicLong();
    private volatile long recentRecords;
    /** The one writer takes turns with {@link #tidy} and the {@link Evictor}. It is fair, since a load would otherwise never let go. */
    private final ReentrantLock writing = new ReentrantLock(true);

    private long preparedEpoch;
    /** Whether the last epoch was aborted, and the memory that it took is still held. */
    private volatile boolean holdsAborted;

    private boolean tidied;

    /** The job version whose timers the tables have queues for. */
    private int timersVersion = NO_TIMERS;

    Partition(int number, Store store) {
        this.number = number;
        this.store = store;
    }

    @Override
    public int partition() {
        return number;
    }

    @Override
    public byte @Nullable [] read(int table, byte[] key, long epoch, long timeMillis) {
        return PointReads.read(this, table, key, epoch, timeMillis, false);
    }

    @Override
    public byte @Nullable [] fetch(int table, byte[] key, long epoch, long timeMillis) {
        return PointReads.read(this, table, key, epoch, timeMillis, true);
    }

    @Override
    public TableReader reader(Selection selection, long epoch, long timeMillis, long expiredAfter) {
        return new PartitionReader(this, selection, epoch, timeMillis, expiredAfter);
    }

    @Override
    public Cursor checkpoint(long since, long epoch) {
        return new CheckpointCursor(this, since, epoch);
    }

    @Override
    public int restore(Catalog catalog, long epoch, byte[] chunk, int from, BooleanSupplier hasRoom) {
        store.learn(catalog);
        long ticket = gate.enterToWrite();
        if (ticket == Gate.REFUSED) throw new GoneException();
        try {
            return new ChunkLoader(this, epoch).load(chunk, from, hasRoom);
        } finally {
            gate.leave(ticket);
        }
    }

    @Override
    public void retain(long oldest, long[] pinned, long checkpointed) {
        wish = new Wish(new Retention(oldest, pinned.length == 0 ? Retention.NO_PINS : pinned.clone()), checkpointed);
    }

    @Override
    public long rowCount() {
        return rowCount;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public long peakBytes() {
        return Math.max(peakBytes.get(), bytes);
    }

    @Override
    public void resetPeak() {
        peakBytes.set(0);
    }

    @Override
    public void close() {
        gate.close();
    }

    /** How many records its last epoch had: a guess at how long the next will take. */
    public long recentRecords() {
        return recentRecords;
    }

    public void noteRecords(long records) {
        recentRecords = records;
    }

    /** Runs the one writer's work, and returns true, unless the partition is closed. */
    public boolean write(Runnable work) {
        long ticket = gate.enterToWrite();
        if (ticket == Gate.REFUSED) return false;
        writing.lock();
        try {
            work.run();
            long rows = 0;
            for (VersionedTable table : tables) if (table != null) rows += table.rows();
            rowCount = rows;
            noteBytes(memoryBytes());
            return true;
        } finally {
            writing.unlock();
            gate.leave(ticket);
        }
    }

    private void noteBytes(long now) {
        if (now == bytes) return;
        if (now < bytes) peakBytes.accumulateAndGet(bytes, Math::max);
        bytes = now;
    }

    /** Runs a replay or a restore, which writes in place and so ends the life of every earlier epoch. */
    public void overwrite(long epoch, Runnable work) {
        store.pool.setRecovering(true);
        boolean open = write(() -> {
            dropTimers();
            for (VersionedTable table : tables) if (table != null) table.ranks = null;
            narrow(new Retention(epoch, Retention.NO_PINS));
            reclaim(retention);
            work.run();
        });
        if (!open) throw new GoneException();
    }

    /** The same, for one of several threads that restore a checkpoint. */
    synchronized void overwriteInTurn(long epoch, Runnable work) {
        overwrite(epoch, work);
    }

    /**
     * For the writer, before {@link #prepareFor}: ends the life of the epochs before that one, unless one is pinned. Returns whether
     * their versions may be overwritten, which a reader that came in earlier does not allow.
     */
    public boolean endEpochsBefore(long epoch) {
        if (wish.retention.pins().length > 0) return false;
        narrow(new Retention(epoch, Retention.NO_PINS));
        return gate.hasNoReaders();
    }

    /** For the writer. Another job's queues may lack timers that were set as plain integers. */
    public void keepTimersOf(int version) {
        if (version == timersVersion) return;
        timersVersion = version;
        for (VersionedTable table : tables) if (table != null) table.timers.close();
    }

    /** For a writer that follows lineage. It takes nothing from the queues, which would only grow. */
    public void dropTimers() {
        keepTimersOf(NO_TIMERS);
    }

    /** For the writer of a live epoch, before it has written a row. */
    public TimerQueue timerQueue(int number, int field) {
        VersionedTable table = table(number);
        return table.timers.startEpoch(
                table, store.pool, field, store.layout(number).offset(field));
    }

    /** For the writer of a live epoch, before it has written a row. */
    public ExpiryQueue expiryQueue(int number) {
        VersionedTable table = table(number);
        return table.timers.expiries(table, store.pool);
    }

    /** The writer's first step in an epoch: frees what is no longer retained, and sweeps a little. Expired rows of watched tables stay. */
    public void prepareFor(
            long epoch, long timeMillis, IntToLongFunction reportedAfter, IntFunction<UnfiredTimers> unfired) {
        store.pool.setRecovering(false);
        if (holdsAborted && store.writersSpill(false)) freeAborted();
        holdsAborted = false;
        Wish wanted = wish;
        freeUnretained();
        tidied = false;
        preparedEpoch = epoch;
        long floor = Math.min(retention.floor(), epoch - 1);
        sweeps.step(epoch, timeMillis, floor, wanted.checkpointed, retention.oldest(), reportedAfter, unfired);
    }

    private long memoryBytes() {
        long bytes = 0;
        for (VersionedTable table : tables) if (table != null) bytes += table.heap.pageBytes();
        return bytes;
    }

    /** Fetches the rows of some keys together, so that their cache misses overlap. For the writer. */
    public void warmRows(int table, List<byte[]> keys) {
        VersionedTable rows = existing(table);
        if (rows == null) return;
        Longs entries = new Longs();
        for (byte[] key : keys) entries.add(KeyIndex.entry((int) Partitioning.hash(key, 0, key.length), 0));
        rows.warmRows(entries);
    }

    /** For the writer. */
    public boolean hasRows(int table) {
        VersionedTable rows = existing(table);
        return rows != null && rows.rows() > 0;
    }

    @Override
    public long rowCount(int table) {
        VersionedTable rows = existing(table);
        return rows == null ? 0 : rows.rows();
    }

    @Override
    public long rowBytes(int table) {
        VersionedTable rows = existing(table);
        return rows == null ? 0 : rows.heap.pageBytes() + rows.stubs.coldBytes();
    }

    /** The keys of a watched table's expired rows that the last {@link #prepareFor} came across. For the writer. */
    public List<byte[]> expired(int table) {
        VersionedTable rows = existing(table);
        return rows == null ? List.of() : rows.sweeper.expired;
    }

    @Override
    public void tidy(long committed) {
        ifWriterIdle(() -> {
            if (preparedEpoch <= committed) write(this::freeUnretained);
        });
    }

    /** As {@link #prepareFor}, for a committed epoch that has written nothing here. Any worker. */
    public void sweepQuiet(
            long epoch, long timeMillis, IntToLongFunction reportedAfter, IntFunction<UnfiredTimers> unfired) {
        ifWriterIdle(() -> {
            if (preparedEpoch < epoch)
                write(() -> {
                    dropTimers();
                    prepareFor(epoch, timeMillis, reportedAfter, unfired);
                });
        });
    }

    /** The newest epoch that is readable, and that the writer is sure to have left. For work in the writer's place. */
    long lastEpochBehindWriter() {
        return Math.max(retention.oldest(), preparedEpoch - 1);
    }

    /** Runs work in the writer's place. It does not wait, since the writer may be in user code that hangs. */
    void ifWriterIdle(Runnable work) {
        if (!writing.tryLock()) return;
        try {
            work.run();
        } finally {
            writing.unlock();
        }
    }

    /** As {@link #write}, for a thread that is not the writer. It returns false too if the writer does not let go within moments. */
    boolean writeSoon(Runnable work) {
        try {
            if (!writing.tryLock(TURN_MILLIS, TimeUnit.MILLISECONDS)) return false;
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        }
        try {
            return write(work);
        } finally {
            writing.unlock();
        }
    }

    /** Frees the slots of rows that have just been spilled, and gives back their pages. For the writer. */
    void packRows() {
        freeUnlinked();
        for (VersionedTable table : tables) if (table != null && table.stubs.any()) table.sweeper.shed();
        freeUnlinked();
        // A load could spill these rows too, so their memory is no part of the peak.
        bytes = memoryBytes();
        resetPeak();
    }

    /** Unlike {@link #reclaim}, this leaves the version log alone, so it may come at any point of an epoch. Returns false if readers are in the way. */
    private boolean freeUnlinked() {
        if (!freeSealed()) return false;
        for (VersionedTable table : tables) if (table != null) table.limbo.seal();
        gate.flip();
        return freeSealed();
    }

    /** From this epoch on, all are readable. */
    long oldestHeld() {
        return oldestHeld;
    }

    /** The reference to the version before that one, or 0 if no retained epoch shows any. For the writer. */
    int retainedPrevious(long row) {
        return Version.epoch(row) > retention.floor() ? Version.previous(row) : 0;
    }

    /** How much of a slot must be spilled: its version, or all of it if patches rely on it. For the writer. */
    int bytesToSpill(int table, int slot) {
        RowHeap heap = table(table).heap;
        long row = heap.address(slot);
        boolean backsPatch = retainedPrevious(row) != 0 && Patch.behind(heap, row) != 0;
        return backsPatch ? heap.capacity(slot) : store.layout(table).versionBytes(row);
    }

    private void freeUnretained() {
        // A second shrinking between two epochs would take the log for idle, and give up all its spare pages.
        if (!tidied) for (VersionedTable table : tables) if (table != null) table.log.shrink();
        tidied = true;
        reclaim(wish.retention);
    }

    @Override
    public void abort(long epoch) {
        write(() -> {
            sweeps.rules.abort(epoch);
            for (VersionedTable table : tables) if (table != null) table.abort(epoch, gate);
            holdsAborted = true;
            if (store.writersSpill(false)) freeAborted();
        });
    }

    /** Gives back the memory of an aborted epoch, which the next try would otherwise use. A full node would never make that try. Any thread. */
    void freeAborted() {
        if (!holdsAborted) return;
        ifWriterIdle(() -> write(() -> {
            if (!holdsAborted || !freeUnlinked()) return;
            for (VersionedTable table : tables) if (table != null) table.shrinkToFit();
            holdsAborted = !freeUnlinked();
            // No load replays an aborted epoch, so its memory is no part of the peak.
            bytes = memoryBytes();
        }));
    }

    /**
     * Runs a reader. The gate keeps memory alive, but an epoch that is let go of meanwhile may have its versions unlinked
     * under the reader's feet, so its answer only counts if the epoch is still held afterwards.
     */
    byte @Nullable [] readAt(long epoch, Supplier<byte @Nullable []> reader) {
        long ticket = gate.enterToRead();
        if (ticket == Gate.REFUSED) throw new GoneException();
        try {
            if (!holds(epoch)) throw new GoneException();
            byte[] answer = reader.get();
            if (!holds(epoch)) throw new GoneException();
            return answer;
        } finally {
            gate.leave(ticket);
        }
    }

    @Nullable
    KeyIndex index(int table) {
        KeyIndex[] known = indexes;
        return table < known.length ? known[table] : null;
    }

    /** Whether the epoch is readable, and so was during all that this thread has read so far. */
    boolean holds(long epoch) {
        VarHandle.acquireFence();
        return epoch >= oldestHeld || retention.holds(epoch);
    }

    int tableCount() {
        return tables.length;
    }

    @Nullable
    VersionedTable existing(int table) {
        VersionedTable[] known = tables;
        return table < known.length ? known[table] : null;
    }

    /** For the writer. */
    VersionedTable table(int table) {
        VersionedTable found = existing(table);
        if (found != null) return found;
        VersionedTable[] more = Arrays.copyOf(tables, Math.max(tables.length, table + 1));
        more[table] = new VersionedTable(store.pool, store.records, () -> store.layout(table));
        tables = more;
        KeyIndex[] longer = Arrays.copyOf(indexes, more.length);
        longer[table] = more[table].index;
        indexes = longer;
        return more[table];
    }

    /** Frees what the retention no longer holds. For the writer. */
    void reclaim() {
        reclaim(retention);
    }

    private void reclaim(Retention wanted) {
        if (!freeSealed()) return;
        // Readers who enter after the flip see the narrower retention, and so never ask for what is collected here.
        narrow(wanted);
        VarHandle.releaseFence();
        for (VersionedTable table : tables) if (table != null) table.collect(retention);
        gate.flip();
        freeSealed();
    }

    private void narrow(Retention wanted) {
        Retention narrower = retention.narrow(wanted);
        oldestHeld = narrower.oldest();
        retention = narrower;
    }

    private boolean freeSealed() {
        if (!gate.earlierReadersLeft()) return false;
        for (VersionedTable table : tables) if (table != null) table.freeSealed();
        return true;
    }

    private void freeAll() {
        for (VersionedTable table : tables) if (table != null) table.close();
        tables = NO_TABLES;
        store.forget(this);
    }
}
