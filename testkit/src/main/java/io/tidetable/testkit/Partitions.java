package io.tidetable.testkit;

import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.scan.OutputShard;
import io.tidetable.core.spi.engine.EncodedUpdates;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.OutputDeadline;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.kind.TableKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The few partitions of a one-node cluster, each of which is lost and rebuilt after every epoch that changes it. */
final class Partitions {
    static final int COUNT = 4;

    private static final Routing ONE_NODE = new Routing(new int[COUNT], 1);
    private static final int CHUNK_BYTES = 1 << 20;

    /** Events that were sent to one source in a row. */
    private record Batch(int source, List<byte[]> events) {}

    private final Engine engine;
    private final List<Program.Task> tasks = new ArrayList<>();
    private final List<Batch> batches = new ArrayList<>();
    private long offset;
    private long epoch;
    private long timeMillis;
    private int version;

    /** The last epoch's time, for a deploy's first epoch, which starts the clocks that the deploy has added. */
    private OptionalLong parentMillis = OptionalLong.empty();

    Partitions(Engine engine) {
        this.engine = engine;
        for (int partition = 0; partition < COUNT; partition++)
            tasks.add(new Program.Task(engine.create(partition), new Updates()));
    }

    void add(int source, byte[] event) {
        if (batches.isEmpty() || batches.getLast().source != source) batches.add(new Batch(source, new ArrayList<>()));
        batches.getLast().events.add(event);
    }

    void update(RowUpdate update) {
        tasks.get(Partitioning.of(update.table(), update.key(), COUNT))
                .updates()
                .add(RowUpdate.CODEC.encode(update));
    }

    boolean hasInput() {
        return !batches.isEmpty();
    }

    void runAndReplay(Program program, Catalog catalog, long timeMillis) {
        boolean mayStartClocks = catalog.version() != version
                && !catalog.declarations().awaitedClocks().isEmpty();
        parentMillis = mayStartClocks ? OptionalLong.of(this.timeMillis) : OptionalLong.empty();
        version = catalog.version();
        this.timeMillis = timeMillis;
        epoch++;
        // As in a cluster, the feeds of copies come first (R4).
        batches.sort(Comparator.comparing(batch -> !catalog.fillsCopy(batch.source)));
        // Routing goes by the last epoch's time, so all of it comes before the first run.
        List<List<byte[]>> routed = List.of(route(program), route(program), route(program));
        Map<String, List<Long>> trial = tryOut(program, catalog, routed.get(0));
        awaitAnotherMillisecond();
        Map<String, List<Long>> secondTrial = tryOut(program, catalog, routed.get(1));
        List<EpochRun.Outcome> outcomes = run(program, tasks, routed.get(2));
        offset += batches.stream().mapToLong(batch -> batch.events.size()).sum();
        batches.clear();
        if (!engine.problems().isEmpty()) throw new AssertionError(String.join("; ", engine.problems()));
        awaitAnotherMillisecond();
        for (EpochRun.Outcome outcome : outcomes) rebuild(program, catalog, outcome);
        trial.entrySet().removeAll(secondTrial.entrySet());
        if (!trial.isEmpty())
            throw new AssertionError("user code is not deterministic: two runs of epoch " + epoch
                    + " sent other records to " + trial.keySet());
    }

    /**
     * Runs the epoch on copies, and returns each table's digests. A replay starts from the records that each fold got, so it
     * cannot see a filter, a map or an emit that differs. Dead letters are left out, since a cause may name an object's identity.
     */
    private Map<String, List<Long>> tryOut(Program program, Catalog catalog, List<byte[]> blocks) {
        List<Program.Task> copies = IntStream.range(0, COUNT)
                .mapToObj(partition -> new Program.Task(
                        beforeEpoch(catalog, partition), tasks.get(partition).updates()))
                .toList();
        List<EpochRun.Outcome> outcomes = run(program, copies, blocks);
        copies.forEach(copy -> copy.rows().close());
        Map<String, List<Long>> digests = new TreeMap<>();
        for (Catalog.Table table : catalog.tables()) {
            int number = catalog.tableIndex(table.name());
            digests.put(
                    table.name(),
                    outcomes.stream()
                            .map(outcome -> outcome.digests().get(number))
                            .filter(digest -> digest != 0)
                            .toList());
        }
        digests.remove(Catalog.DEAD_LETTERS);
        // The form of a window's panes depends on how its records were grouped. Its fields do not.
        digests.keySet().removeIf(table -> TableKind.holdsPanes(table) || feedsPanes(catalog, table));
        return digests;
    }

    private static boolean feedsPanes(Catalog catalog, String table) {
        return TableKind.of(table) instanceof TableKind.Held held
                && catalog.tables().stream()
                        .anyMatch(other -> other.kind() instanceof TableKind.Panes panes
                                && panes.ahead().equals(held));
    }

    private List<EpochRun.Outcome> run(Program program, List<Program.Task> partitions, List<byte[]> blocks) {
        EpochRun run = program.begin(epoch, timeMillis, partitions, ONE_NODE, new ThisThread());
        parentMillis.ifPresent(run::succeed);
        for (int round = 0; round < program.rounds(); round++) {
            List<byte[]> input = List.copyOf(blocks);
            blocks.clear();
            run.round(input, blocks::addAll);
        }
        return run.result().outcomes();
    }

    private Rows beforeEpoch(Catalog catalog, int partition) {
        Rows copy = engine.create(partition);
        for (byte[] chunk : drain(tasks.get(partition).rows().checkpoint(0, epoch - 1)))
            copy.restore(catalog, epoch - 1, chunk);
        return copy;
    }

    List<byte[]> scan(int table) {
        return tasks.stream()
                .flatMap(task -> drain(task.rows().scan(table, epoch, timeMillis)).stream())
                .toList();
    }

    long epoch() {
        return epoch;
    }

    List<OutputDeadline> outputDeadlines(Catalog catalog) {
        return OutputDeadline.read(
                catalog, COUNT, partition -> tasks.get(partition).rows(), epoch, timeMillis);
    }

    /** All that is kept of an output, in the order of the epochs. */
    List<Reply.OutputBatch> output(int table) {
        return IntStream.range(0, Outputs.SHARDS)
                .mapToObj(shard -> new OutputShard(
                        tasks.get(Outputs.partitionOf(shard, COUNT)).rows(),
                        table,
                        shard,
                        new CommittedEpoch(epoch, timeMillis)))
                .flatMap(shard ->
                        shard
                                .read(0, Request.ReadOutput.OLDEST, Integer.MAX_VALUE, Integer.MAX_VALUE)
                                .batches()
                                .stream())
                .sorted(Comparator.comparingLong(Reply.OutputBatch::epoch))
                .toList();
    }

    /**
     * A batch's events are read together, so that the watermark passes over a time from which the stream comes back. The last
     * event follows by itself, which confirms a leap at the end, as the next batch would in a cluster.
     */
    private List<byte[]> route(Program program) {
        List<byte[]> blocks = new ArrayList<>();
        long next = offset;
        for (Batch batch : batches) {
            List<byte[]> events = batch.events;
            for (List<byte[]> part : List.of(events.subList(0, events.size() - 1), List.of(events.getLast()))) {
                if (part.isEmpty()) continue;
                blocks.addAll(program.route(new Program.Input(batch.source, "test", next, part), ONE_NODE));
                next += part.size();
            }
        }
        return blocks;
    }

    private void rebuild(Program program, Catalog catalog, EpochRun.Outcome outcome) {
        Program.Task lost = tasks.get(outcome.partition());
        Rows rebuilt = beforeEpoch(catalog, outcome.partition());
        List<Long> digests =
                program.replay(epoch, timeMillis, new Program.Task(rebuilt, lost.updates()), outcome.inputs());
        lost.rows().close();
        tasks.set(outcome.partition(), new Program.Task(rebuilt, new Updates()));
        List<String> differing = IntStream.range(0, digests.size())
                .filter(table -> !digests.get(table).equals(outcome.digests().get(table)))
                .mapToObj(table -> catalog.tables().get(table).name())
                .toList();
        if (!differing.isEmpty())
            throw new AssertionError("user code is not deterministic: a replay of epoch " + epoch
                    + " wrote other values to " + differing);
    }

    private static List<byte[]> drain(Rows.Cursor cursor) {
        List<byte[]> chunks = new ArrayList<>();
        while (!cursor.done()) chunks.add(cursor.next(CHUNK_BYTES));
        return chunks;
    }

    /** So that a fold which reads the machine's clock cannot pass by being quick. */
    private static void awaitAnotherMillisecond() {
        long start = System.currentTimeMillis();
        while (System.currentTimeMillis() == start) Thread.onSpinWait();
    }

    /** A partition's updates for the next epoch, all from one account. */
    private static final class Updates extends EncodedUpdates {
        private final List<byte[]> bodies = new ArrayList<>();

        @Override
        public boolean add(byte[] body) {
            return bodies.add(body);
        }

        @Override
        public RowUpdateReader open(int index, RowUpdateReader reader) {
            return reader.open(bodies.get(index));
        }

        @Override
        public String account(int index) {
            return "test";
        }

        @Override
        public int size() {
            return bodies.size();
        }
    }

    private static final class ThisThread implements Workers {
        @Override
        public int count() {
            return 1;
        }

        @Override
        public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
            then.accept(work.get());
        }
    }
}
