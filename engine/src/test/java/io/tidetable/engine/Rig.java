package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidetable.api.Job;
import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.engine.CopyNews;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.RecordedRounds;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.spill.Spill;
import io.tidetable.engine.definition.Catalogs;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Projection;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.frame.ReadFrames;
import io.tidetable.wire.frame.RowFrames;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Drives one engine as the protocol would, playing several nodes, and keeps the lineage. Batch time is 1,000 ms an epoch. */
final class Rig implements AutoCloseable {
    private static final ThreadLocal<Lookups> BATCHES =
            ThreadLocal.withInitial(() -> new Lookups(new ReadFrames(), new RowFrames()));

    private static final SpillSizes SPILLING_ANY_ROW = new SpillSizes(2048, Integer.MIN_VALUE);
    static final JobSpec NO_PARAMETERS = new JobSpec(new byte[0], List.of());

    record Lineage(Program program, long epoch, List<byte[]> updates, EpochRun.Outcome outcome, RecordedRounds inputs) {
        Lineage(Program program, long epoch, List<byte[]> updates, EpochRun.Outcome outcome) {
            this(program, epoch, updates, outcome, RecordedRounds.of(outcome.inputs()));
        }
    }

    final HeapSpillFile spillFile = new HeapSpillFile();
    final OffHeapEngine engine;
    final Rows[] rows;
    final List<Lineage> lineage = new ArrayList<>();
    final List<EpochRun.Result> results = new ArrayList<>();
    QueuedWorkers workers = new QueuedWorkers(3, Runnable::run);
    Routing routing;
    Catalog catalog;
    Program program;
    List<EpochRun.StreamHash> holds = List.of();
    List<EpochRun.StreamHash> finished = List.of();
    boolean afterStop;
    long intervalMillis;
    long timersMillis = Long.MAX_VALUE;
    CopyNews copies = CopyNews.NONE;
    ShuffleBudget shuffleBudget = ShuffleBudget.UNLIMITED;

    /** False to have updates meet the rows of their own epoch, as in earlier releases. */
    boolean tellsParent = true;

    /** True to spill some rows, or all, before each round and after each commit. */
    boolean spills;
    /** What a round keeps in memory. */
    long memoryBytes = Long.MAX_VALUE;

    final MemorySpillFile epochFile = new MemorySpillFile();

    /** That of the last epoch. All nodes share it. */
    Spill spill;

    long opened;
    long committed;

    private final List<List<byte[]>> routed = new ArrayList<>();
    private final List<RowUpdate> updates = new ArrayList<>();
    private final List<EpochRun.Outcome> outcomes = new ArrayList<>();

    /** By partition and round. */
    private final Map<List<Integer>, List<Block>> cutSections = new HashMap<>();

    private Program.Unread unread;
    private Job job;

    /** Runs the job of a jar, on one partition. */
    Rig(JobSpec jar) {
        engine = new OffHeapEngine();
        rows = new Rows[] {engine.create(0)};
        routing = new Routing(new int[1], 1);
        deploy(jar);
    }

    Rig(Job job, int partitions, int nodes) {
        this(job, partitions, nodes, SPILLING_ANY_ROW);
    }

    Rig(Job job, int partitions, int nodes, SpillSizes sizes) {
        engine = new OffHeapEngine(_ -> this.job, 4096, spillFile, sizes);
        rows = IntStream.range(0, partitions).mapToObj(engine::create).toArray(Rows[]::new);
        routing = new Routing(IntStream.range(0, partitions).map(p -> p % nodes).toArray(), nodes);
        deploy(job);
    }

    static long time(long epoch) {
        return epoch * 1000;
    }

    void deploy(Job next) {
        job = next;
        deploy(NO_PARAMETERS);
    }

    void deploy(JobSpec spec) {
        catalog = TimerDates.dated(engine.describe(spec, catalog), time(committed));
        program = engine.load(spec, catalog, rows.length);
    }

    Rig send(String source, byte[]... events) {
        return sendBatch(source, Packing.batch(List.of(events)));
    }

    Rig sendBatch(String source, byte[] batch) {
        return sendBatch(source, "stream", batch);
    }

    Rig send(String source, BatchKind kind, byte[]... entries) {
        return sendBatch(source, "stream", kind, Packing.batch(List.of(entries)));
    }

    Rig sendBatch(String source, String stream, byte[] batch) {
        return sendBatch(source, stream, BatchKind.EVENTS, batch);
    }

    Rig sendBatch(String source, String stream, BatchKind kind, byte[] batch) {
        routed.add(program.route(
                new Program.Input(catalog.sourceIndex(source), stream, 0, kind, List.of(batch)), routing));
        return this;
    }

    /** Commits a batch that its epoch reads. */
    void commitLarge(String source, BatchKind kind, byte[]... entries) {
        unread = new Program.Input(catalog.sourceIndex(source), "s", 0, kind, List.of(Packing.batch(List.of(entries))));
        commit();
    }

    /** Stores a batch as earlier releases did, behind an entry that they have applied, and commits the rest. */
    void finishReleased(String source, String stream, byte[]... entries) {
        List<byte[]> all = new ArrayList<>(List.of(entries));
        all.addFirst(entries[0]);
        update(
                Catalog.DEAD_LETTERS,
                "0-stored-batch-0",
                new RowUpdate.Edit(Catalogs.RECORD, false, Packed.sized(Packing.batch(all))));
        commit();
        unread = new Program.Stored(catalog.sourceIndex(source), stream, -1, 1, rows[0], committed, time(committed));
        commit();
    }

    Rig update(String table, String key, RowUpdate.Edit... edits) {
        return update(new RowUpdate(catalog.tableIndex(table), Packing.utf8(key), edits.length == 0, List.of(edits)));
    }

    Rig update(RowUpdate update) {
        updates.add(update);
        return this;
    }

    /** Opens an epoch, and runs that many of its rounds. */
    List<EpochRun> run(int rounds) {
        opened++;
        spill = new Spill(() -> epochFile);
        outcomes.clear();
        cutSections.clear();
        List<EpochRun> runs = new ArrayList<>();
        for (int node = 0; node < routing.nodes(); node++) {
            List<Program.Task> tasks = new ArrayList<>();
            for (Rows partition : rows)
                if (routing.nodeOfPartition()[partition.partition()] == node)
                    tasks.add(new Program.Task(partition, updatesOf(partition.partition())));
            runs.add(program.begin(opened, time(opened), tasks, routing, workers));
            runs.getLast().inform(new TimeNews(holds, finished, afterStop, timersMillis));
            runs.getLast().inform(copies);
            runs.getLast().pace(intervalMillis);
            if (tellsParent) runs.getLast().succeed(time(committed));
            runs.getLast().limit(shuffleBudget, memoryBytes, spill);
            if (memoryBytes != Long.MAX_VALUE) runs.getLast().listen(new Sections());
        }
        List<List<byte[]>> sent = List.copyOf(routed);
        routed.clear();
        if (unread != null) {
            List<List<byte[]>> read = new ArrayList<>();
            runs.getFirst().read(unread, read::add);
            workers.finish();
            unread = null;
            sent = read;
        }
        for (int round = 0; round < rounds; round++) {
            if (spills) spill(opened % 2 == 0 ? Long.MAX_VALUE : engine.memoryBytes() / 8, 0);
            List<List<List<Block>>> held = runs.stream()
                    .map(EpochRun::takeHeld)
                    .filter(some -> !some.isEmpty())
                    .toList();
            List<List<byte[]>> next = new ArrayList<>();
            for (int node = 0; node < runs.size(); node++) {
                int receiver = node;
                runs.get(node)
                        .supply(held.stream()
                                .flatMap(some -> some.get(receiver).stream())
                                .toList());
                runs.get(node)
                        .round(sent.stream().map(blocks -> blocks.get(receiver)).toList(), next::add);
                workers.finish();
            }
            sent = next;
        }
        return runs;
    }

    long commit() {
        results.clear();
        for (EpochRun run : run(program.rounds())) results.add(run.result());
        for (EpochRun.Result result : results) outcomes.addAll(result.outcomes());
        for (EpochRun.Outcome outcome : outcomes)
            lineage.add(new Lineage(program, opened, updatesOf(outcome.partition()), outcome, inputsOf(outcome)));
        updates.clear();
        committed = opened;
        if (spills) spill(opened % 3 == 0 ? 0 : Long.MAX_VALUE, 0);
        return committed;
    }

    private final class Sections implements EpochRun.Listener {
        @Override
        public void cut(int partition, int round, byte[] section) {
            cutSections
                    .computeIfAbsent(List.of(partition, round), _ -> new ArrayList<>())
                    .add(Block.of(section));
        }

        @Override
        public void finished(EpochRun.Outcome outcome) {
            outcomes.add(outcome);
        }
    }

    private RecordedRounds inputsOf(EpochRun.Outcome outcome) {
        List<List<Block>> rounds = new ArrayList<>();
        for (byte[] last : outcome.inputs()) {
            rounds.add(
                    new ArrayList<>(cutSections.getOrDefault(List.of(outcome.partition(), rounds.size()), List.of())));
            rounds.getLast().add(Block.of(last));
        }
        return new RecordedRounds(rounds);
    }

    /** Drops the epoch's input too. */
    void abortAfter(int rounds) {
        for (EpochRun run : run(rounds)) run.abort(() -> {});
        workers.finish();
        updates.clear();
    }

    void spill(long bytes, long tidyThrough) {
        engine.coldRows().spill(new ColdRows.Order(bytes, tidyThrough, Set.of(), Set.of(), true));
    }

    void tidy() {
        for (Rows partition : rows) partition.tidy(committed);
    }

    void retain(long oldest, long checkpointed, long... pins) {
        for (Rows partition : rows) partition.retain(oldest, pins, checkpointed);
    }

    /** Replays a partition's lineage after that epoch onto other rows, and checks each digest. */
    void replay(Rows onto, long after) {
        for (Lineage entry : lineage) {
            if (entry.epoch <= after || entry.outcome.partition() != onto.partition()) continue;
            assertThat(entry.program.replay(
                            entry.epoch, time(entry.epoch), new Program.Task(onto, entry.updates), entry.inputs))
                    .as("digests of epoch %d", entry.epoch)
                    .isEqualTo(entry.outcome.digests());
        }
    }

    /** Loses every partition, and rebuilds it from its lineage alone. */
    void recoverAll() {
        for (int p = 0; p < rows.length; p++) {
            rows[p].close();
            rows[p] = engine.create(p);
            replay(rows[p], 0);
        }
    }

    List<Object> read(String table, String key) {
        return read(table, key, committed);
    }

    List<Object> read(String table, String key, long epoch) {
        int number = catalog.tableIndex(table);
        byte[] bytes = Packing.utf8(key);
        Rows partition = rows[Partitioning.of(number, bytes, rows.length)];
        byte[] row = readTogether(partition, number, bytes, epoch);
        return row == null ? null : Packing.unpack(catalog.tables().get(number).fields(), row);
    }

    /** Reads a row both in a batch and alone. The batch may leave it only if it is large or cold, or its epoch has gone. */
    private byte[] readTogether(Rows partition, int table, byte[] key, long epoch) {
        byte[] alone = partition.fetch(table, key, epoch, time(epoch));
        if (key.length == 0 || key.length > Limits.KEY_BYTES || (alone != null && alone.length > 64 << 10))
            return alone;
        var read = new Request.Read(1, 0, table, key, epoch, true, 0);
        Reply.Row together = readInBatch(partition, read);
        if (!Arrays.equals(alone, together.found() ? together.row() : null))
            throw new AssertionError("a batch gave another row than a read alone");
        if (alone == null) return null;

        // The whole row leaves out defaults at its end, which are zero bytes.
        var some = Projection.of(BitSet.valueOf(new long[] {Partitioning.hash(key, 0, key.length) + epoch}));
        byte[] expected = some.apply(catalog.tables().get(table).fields(), alone);
        byte[] chosen = readInBatch(partition, read.of(some)).row();
        if (!Arrays.equals(chosen, Arrays.copyOf(expected, Math.max(expected.length, chosen.length))))
            throw new AssertionError("the fields " + some + " differ from those of the whole row");
        return alone;
    }

    private Reply.Row readInBatch(Rows partition, Request.Read read) {
        Lookups batch = BATCHES.get();
        var frames = (ReadFrames) batch.requests;
        batch.clear();
        frames.clear();
        byte[] request = Request.CODEC.encode(read);
        frames.add(Unpooled.wrappedBuffer(request), 0, request.length);
        batch.hashKey(0);
        batch.direct(0, partition);
        batch.replies.begin(read.epoch(), false, 0);
        engine.read(batch, read.epoch(), time(read.epoch()));
        if (batch.replyEnd(0) == 0) {
            // This throws if the batch has left the read because its epoch has gone.
            byte[] row = partition.fetch(read.table(), read.key(), read.epoch(), time(read.epoch()));
            assertThat(engine.coldRows().usage().rowsWritten())
                    .as("rows spilled")
                    .isPositive();
            byte[] chosen = row == null
                    ? new byte[0]
                    : read.fields().apply(catalog.tables().get(read.table()).fields(), row);
            return new Reply.Row(read.id(), read.epoch(), false, 0, row != null, chosen);
        }
        return (Reply.Row)
                Reply.CODEC.decode(Arrays.copyOfRange(batch.replies.bytes(), Integer.BYTES, batch.replyEnd(0)));
    }

    Map<String, List<Object>> scan(String table, long epoch) {
        Map<String, List<Object>> found = new HashMap<>();
        for (Rows partition : rows)
            for (byte[] page : drain(partition.scan(catalog.tableIndex(table), epoch, time(epoch)), 2000))
                addPage(table, page, found);
        return found;
    }

    void addPage(String table, byte[] page, Map<String, List<Object>> found) {
        for (PackedReader in = new PackedReader(page, 0, page.length); in.hasMore(); ) {
            String key = new String(Packing.sized(page, in), StandardCharsets.UTF_8);
            List<Object> row = Packing.unpack(
                    catalog.tables().get(catalog.tableIndex(table)).fields(), Packing.sized(page, in));
            if (found.put(key, row) != null) throw new AssertionError(key + " was scanned twice");
        }
    }

    static List<byte[]> drain(Rows.Cursor cursor, int bytes) {
        List<byte[]> chunks = new ArrayList<>();
        while (!cursor.done()) chunks.add(cursor.next(bytes));
        return chunks;
    }

    long rowCount() {
        return Arrays.stream(rows).mapToLong(Rows::rowCount).sum();
    }

    @Override
    public void close() {
        engine.close();
        assertThat(engine.memoryBytes()).as("memory left after close").isZero();
        assertThat(engine.coldRows().usage().rows())
                .as("stubs left after close")
                .isZero();
    }

    private List<byte[]> updatesOf(int partition) {
        return updates.stream()
                .filter(update -> Partitioning.of(update.table(), update.key(), rows.length) == partition)
                .map(RowUpdate.CODEC::encode)
                .toList();
    }
}
