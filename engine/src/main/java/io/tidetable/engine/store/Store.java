package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.core.spi.storage.SpillFile;
import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.engine.spill.SpilledRecords;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.store.timer.UnfiredTimers;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.kind.TableKind;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** What an engine's partitions share: the memory, and the row layouts of the newest catalog, which fit every row. */
public final class Store {
    private record JobTimers(long deployedMillis, List<UnfiredTimers> byTable) {}

    public final LargeIntegers largeIntegers = new LargeIntegers();
    final BlockPool pool = new BlockPool();

    final SpilledRecords records;
    volatile ColdRows.Gauge gauge = _ -> false;

    private final Queue<SpillBatch> writersBatches = new ConcurrentLinkedQueue<>();
    private final Evictor evictor = new Evictor(this);
    private final Set<Partition> open = new LinkedHashSet<>();
    /** The job's own tables. The protocol thread reads the built-in ones, so those stay in memory. */
    private volatile BitSet spillable = new BitSet();
    /** By table, the positions of the newest job's timers. */
    private volatile int[][] timerFields = {};

    private volatile List<RowLayout> layouts = List.of();
    private volatile BitSet outputs = new BitSet();
    private volatile OutputClock outputClock = OutputClock.BATCH_TIME;
    private int catalogVersion = Integer.MIN_VALUE;
    private final NavigableMap<Integer, JobTimers> timersByVersion = new ConcurrentSkipListMap<>();
    private boolean closed;

    public Store(SpillFile file, SpillSizes sizes) {
        records = new SpilledRecords(file, sizes);
    }

    public synchronized void learn(Catalog catalog) {
        if (catalog.version() <= catalogVersion) return;
        catalogVersion = catalog.version();
        outputs = IntStream.range(0, catalog.tables().size())
                .filter(table -> Outputs.isLog(catalog.tables().get(table).name()))
                .collect(BitSet::new, BitSet::set, BitSet::or);
        layouts = catalog.tables().stream().map(RowLayout::new).toList();
        spillable = IntStream.range(0, catalog.tables().size())
                .filter(table -> !Catalog.isBuiltIn(catalog.tables().get(table).name())
                        || catalog.tables().get(table).kind() instanceof TableKind.Panes
                        || catalog.tables().get(table).kind() instanceof TableKind.History
                        || catalog.tables().get(table).kind() instanceof TableKind.Index)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    public void learn(OutputClock clock) {
        outputClock = clock;
    }

    /** For readers, which go by the timers of the job that ran their epoch. */
    public void learnTimers(int version, long deployedMillis, List<UnfiredTimers> byTable) {
        timersByVersion.put(version, new JobTimers(deployedMillis, byTable));
    }

    /** Those timers of a table, and the one in that field. */
    public UnfiredTimers withTimer(UnfiredTimers others, int table, int field, long sinceMillis, TimerDates.Gap gap) {
        return others.and(records, field, layout(table).offset(field), sinceMillis, gap);
    }

    /** For stubs, which keep their rows' timers. */
    public synchronized void learnTimerFields(int version, int[][] byTable) {
        if (version == catalogVersion) timerFields = byTable;
    }

    public ColdRows coldRows() {
        return evictor;
    }

    /** About how much memory spilling could free, as it was last counted. */
    public long spillableBytes() {
        return Math.min(evictor.spillableBytes(), memoryBytes());
    }

    public synchronized Partition create(int number) {
        Partition partition = new Partition(number, this);
        if (closed) partition.close();
        else open.add(partition);
        return partition;
    }

    public long memoryBytes() {
        return pool.usedBytes();
    }

    public long spareBytes() {
        return pool.spareBytes();
    }

    public void close() {
        List<Partition> partitions;
        synchronized (this) {
            closed = true;
            partitions = List.copyOf(open);
        }
        partitions.forEach(Partition::close);
    }

    synchronized List<Partition> partitions() {
        return List.copyOf(open);
    }

    boolean writersSpill(boolean loading) {
        return gauge.writersSpill(loading);
    }

    /** For a {@link WriterSpill}. It may hold rows that an earlier writer has added. */
    SpillBatch takeSpillBatch() {
        return Objects.requireNonNullElseGet(writersBatches.poll(), () -> new SpillBatch(this));
    }

    void giveBack(SpillBatch batch) {
        writersBatches.add(batch);
    }

    /** Drops the batches that no writer has, and returns whether there were any. Rows that they held stay for the evictor. Any thread. */
    public boolean dropSpillBatches() {
        boolean any = !writersBatches.isEmpty();
        writersBatches.clear();
        return any;
    }

    boolean maySpill(int table) {
        return spillable.get(table);
    }

    int[] timerFields(int table) {
        int[][] known = timerFields;
        return table < known.length ? known[table] : new int[0];
    }

    synchronized void forget(Partition partition) {
        open.remove(partition);
    }

    /** Whether a reader of the epoch with that batch time sees that version of a row. */
    boolean isLive(int table, long row, long timeMillis) {
        int form = Version.form(row);
        if (Version.isUnexpired(row, form, timeMillis)) return true;
        if (outputs.get(table)) return Version.isUnexpired(row, form, outputClock.millis(table, timeMillis));
        return !Version.isTombstone(form) && unfiredAt(table, timeMillis).isLive(row, form, timeMillis);
    }

    /** The time by which the epoch with that batch time frees a table's expired rows. */
    long sweepMillis(int table, long timeMillis) {
        return outputs.get(table) ? outputClock.certainMillis(table, timeMillis) : timeMillis;
    }

    /** A node that has started since a deploy may not know the job before, and then goes by the oldest that it has. */
    private UnfiredTimers unfiredAt(int table, long timeMillis) {
        List<UnfiredTimers> byTable = List.of();
        for (JobTimers job : timersByVersion.descendingMap().values()) {
            byTable = job.byTable;
            if (job.deployedMillis < timeMillis) break;
        }
        return table < byTable.size() ? byTable.get(table) : UnfiredTimers.NONE;
    }

    RowLayout layout(int table) {
        List<RowLayout> known = layouts;
        if (table >= known.size()) throw new IllegalStateException("table " + table + " is in no catalog loaded here");
        return known.get(table);
    }
}
