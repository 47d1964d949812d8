package io.tidetable.engine;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.examples.tidewater.Tidewater;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures the processor time of the engine alone on one thread, which plays five nodes: the Tidewater job with its updates, 4,096 partitions,
 * and read tasks of 25,000 events. Run it with the load's name, from the test class path.
 */
public final class EngineBenchmark {
    /** With {@code -Dshrink=5} it is the size of one node, for quick trials. */
    private static final int SHRINK = Integer.getInteger("shrink", 1);

    private static final int PARTITIONS = 4096 / SHRINK,
            NODES = Math.max(1, 5 / SHRINK),
            VIDEOS = 1_000_000 / SHRINK,
            RANGE = 25_000 / SHRINK;
    private static final int EPOCHS = Integer.getInteger("epochs", 30), REPLAYED = 5 * SHRINK;

    private final SplittableRandom random = new SplittableRandom();
    private final Map<String, Long> nanos = new LinkedHashMap<>();
    private final OffHeapEngine engine = new OffHeapEngine(_ -> new Tidewater(), 4096);
    private final QueuedWorkers workers = new QueuedWorkers(1, Runnable::run);
    private final Routing routing =
            new Routing(IntStream.range(0, PARTITIONS).map(p -> p % NODES).toArray(), NODES);
    private final Rows[] rows =
            IntStream.range(0, PARTITIONS).mapToObj(engine::create).toArray(Rows[]::new);
    /** One node's standbys. */
    private final Map<Integer, Rows> standbys = new HashMap<>();

    private final List<Rig.Lineage> lineage = new ArrayList<>();
    private final String load;
    private final int viewers;
    private final int events;
    private final int floats;
    private final Catalog catalog;
    private final Program program;
    private long epoch;
    private long slowestNanos;
    private long followedNanos;

    private EngineBenchmark(String load) {
        this.load = load;
        boolean wide = load.equals("wide");
        viewers = (wide ? 1_000_000 : 10_000_000) / SHRINK;
        events = (wide ? 200_000 : 1_000_000) / SHRINK;
        floats = wide ? 1024 : 32;
        JobSpec spec = new JobSpec(new byte[0], List.of(new JobSpec.Parameter("N", "" + floats)));
        catalog = engine.describe(spec, null);
        program = engine.load(spec, catalog, PARTITIONS);
        for (int p = 0; p < PARTITIONS; p += NODES) standbys.put(p, engine.create(p));
    }

    public static void main(String[] args) {
        new EngineBenchmark(args[0]).run();
    }

    private void run() {
        preload();
        report("import, ns a row", viewers + VIDEOS);
        System.out.printf("memory after the preload: %d MB%n", engine.memoryBytes() >> 20);
        runEvents(EPOCHS / 2);
        nanos.clear();
        slowestNanos = 0;
        measure();
        report(load + ", ns an event", (long) events * (EPOCHS - EPOCHS / 2));
        long lineageBytes = lineage.stream()
                .flatMap(entry -> entry.outcome().inputs().stream())
                .mapToLong(input -> input.length)
                .sum();
        System.out.printf(
                "memory: %d MB; lineage: %.1f bytes an event%n",
                engine.memoryBytes() >> 20, (double) lineageBytes / events);
        System.out.printf("slowest partition, ms an epoch: %.1f%n", slowestNanos / 1e6 / (EPOCHS - EPOCHS / 2));
        read();
        recover();
        engine.close();
    }

    private void measure() {
        long[] costs = new long[EPOCHS - EPOCHS / 2];
        long[] followed = new long[costs.length];
        for (int i = 0; i < costs.length; i++) {
            long before = spentNanos();
            runEvents(1);
            costs[i] = (spentNanos() - before) / events;
            followed[i] = followedNanos * NODES / events;
        }
        Arrays.sort(costs);
        Arrays.sort(followed);
        System.out.printf("epochs, ns an event: least %d, median %d%n", costs[0], costs[costs.length / 2]);
        System.out.printf("followed, ns an event: least %d, median %d%n", followed[0], followed[costs.length / 2]);
    }

    private long spentNanos() {
        return nanos.values().stream().mapToLong(phase -> phase).sum();
    }

    private void runEvents(int epochs) {
        for (int i = 0; i < epochs; i++) runEpoch("events", events, _ -> event(), events / 40);
    }

    private void read() {
        // Only the last pass counts: the first ones warm up the compiler.
        for (int pass = 0; pass < 4; pass++) {
            nanos.clear();
            List<byte[]> keys = IntStream.range(0, events)
                    .mapToObj(i -> Packing.utf8(i % 2 == 0 ? viewer() : video()))
                    .toList();
            time("read", () -> {
                long bytes = 0;
                for (int i = 0; i < events; i++)
                    bytes += rows[Partitioning.of(1, keys.get(i), PARTITIONS)].read(1 + i % 2, keys.get(i), epoch, 0)
                            .length;
                return bytes;
            });
        }
        report("ns a point read", events);
    }

    /** Rebuilds one node's partitions in a fresh engine. */
    private void recover() {
        // As in a cluster, a later epoch has already changed some of the rows.
        long checkpoint = epoch - 1;
        Map<Integer, List<byte[]>> chunks = new HashMap<>();
        // Only the last pass counts: the first ones warm up the compiler.
        for (int pass = 0; pass < 4; pass++) {
            nanos.clear();
            for (int p = 0; p < PARTITIONS; p += NODES) {
                Rows.Cursor cursor = rows[p].checkpoint(0, checkpoint);
                chunks.put(p, time("checkpoint", () -> Rig.drain(cursor, 1 << 20)));
            }
        }
        Map<String, Long> before = Map.copyOf(nanos);
        List<Rig.Lineage> since = new ArrayList<>(lineage);
        for (int i = 1; i < REPLAYED; i++) {
            runEvents(1);
            since.addAll(lineage);
        }
        nanos.clear();
        nanos.putAll(before);
        try (OffHeapEngine follower = new OffHeapEngine()) {
            Map<Integer, Rows> rebuilt = new HashMap<>();
            chunks.forEach((p, parts) -> time("restore", () -> {
                rebuilt.put(p, follower.create(p));
                for (byte[] part : parts) rebuilt.get(p).restore(catalog, checkpoint, part);
                return parts;
            }));
            long bytes = chunks.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(part -> part.length)
                    .sum();
            System.out.printf("checkpoint: %d MB for %d MB of memory%n", bytes >> 20, follower.memoryBytes() >> 20);
            report("ns a row", (viewers + VIDEOS) / NODES);
            since.sort(Comparator.comparingInt(entry -> entry.outcome().partition()));
            for (Rig.Lineage entry : since) {
                Rows onto = rebuilt.get(entry.outcome().partition());
                if (onto == null) continue;
                Program.Task task = new Program.Task(onto, entry.updates());
                List<Long> digests = time(
                        "replay",
                        () -> program.replay(
                                entry.epoch(), 0, task, entry.outcome().inputs()));
                if (!digests.equals(entry.outcome().digests())) throw new AssertionError("a replay differs");
            }
            report("ns an event", (long) events * REPLAYED / NODES);
        }
    }

    private void preload() {
        List<Float> model = Collections.nCopies(floats, 1f);
        preload(
                "viewers",
                viewers,
                id -> Packing.pack(
                        "viewer-" + id, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, id % 1000 == 999, 0L, 0L, 0L, "", model));
        preload("videos", VIDEOS, id -> Packing.pack("video-" + id));
    }

    private void preload(String table, int count, IntFunction<byte[]> row) {
        int step = events / 2;
        for (int from = 0; from < count; from += step) {
            int first = from;
            runEpoch(Catalog.IMPORT_PREFIX + table, step, i -> row.apply(first + i), 0);
        }
    }

    private void runEpoch(String source, int count, IntFunction<byte[]> record, int updateCount) {
        epoch++;
        List<List<byte[]>> sent = new ArrayList<>();
        for (int from = 0; from < count; from += RANGE) {
            byte[] batch = Packing.batch(
                    IntStream.range(from, from + RANGE).mapToObj(record).toList());
            Program.Input input = new Program.Input(catalog.sourceIndex(source), "stream", from, List.of(batch));
            sent.add(time("route", () -> program.route(input, routing)));
        }
        List<Program.Task> tasks = Arrays.stream(rows)
                .map(partition -> new Program.Task(partition, new ArrayList<>()))
                .toList();
        for (int i = 0; i < updateCount; i++) {
            byte[] key = Packing.utf8(i % 2 == 0 ? viewer() : video());
            RowUpdate update =
                    new RowUpdate(1 + i % 2, key, false, List.of(new RowUpdate.Edit(7, true, Packing.pack(1L))));
            tasks.get(Partitioning.of(1, key, PARTITIONS)).updates().add(RowUpdate.CODEC.encode(update));
        }
        List<EpochRun> runs = time(
                "begin and result",
                () -> IntStream.range(0, NODES)
                        .mapToObj(node -> program.begin(
                                epoch,
                                0,
                                tasks.stream()
                                        .filter(task -> task.rows().partition() % NODES == node)
                                        .toList(),
                                routing,
                                workers))
                        .toList());
        for (int round = 0; round < program.rounds(); round++) sent = round(runs, round, sent);
        lineage.clear();
        for (EpochRun run : runs)
            for (EpochRun.Outcome outcome :
                    time("begin and result", run::result).outcomes())
                lineage.add(new Rig.Lineage(
                        program, epoch, tasks.get(outcome.partition()).updates(), outcome));
        slowestNanos += lineage.stream()
                .mapToLong(entry -> entry.outcome().busyNanos())
                .max()
                .orElse(0);
        for (Rows partition : rows) partition.retain(epoch - 1, new long[0], 0);
        follow();
    }

    private void follow() {
        long start = processorNanos();
        for (Rig.Lineage entry : lineage) {
            Rows standby = standbys.get(entry.outcome().partition());
            if (standby == null) continue;
            List<Long> digests = program.follow(
                    epoch,
                    0,
                    new Program.Task(standby, entry.updates()),
                    entry.outcome().inputs());
            if (!digests.equals(entry.outcome().digests())) throw new AssertionError("a standby differs");
        }
        followedNanos = processorNanos() - start;
        for (Rows standby : standbys.values()) standby.retain(epoch - 1, new long[0], 0);
    }

    private static long processorNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private List<List<byte[]>> round(List<EpochRun> runs, int round, List<List<byte[]>> sent) {
        return time("round " + round, () -> {
            List<List<byte[]>> next = new ArrayList<>();
            for (int node = 0; node < NODES; node++) {
                int receiver = node;
                runs.get(node)
                        .round(sent.stream().map(blocks -> blocks.get(receiver)).toList(), next::add);
                workers.finish();
            }
            return next;
        });
    }

    private byte[] event() {
        int dice = random.nextInt(100);
        int type = dice < 40 ? 0 : dice < 85 ? 1 : dice < 98 ? 2 : 3;
        return Packing.pack(
                viewer(), video(), type, type == 1 ? random.nextLong(30_000) : 0L, 1_800_000_000_000L + epoch * 500);
    }

    /** Zipf 0.5, by the inverse of its continuous form. */
    private String viewer() {
        if (load.equals("bot") && random.nextInt(10) < 3) return "viewer-424242";
        double root = random.nextDouble();
        return "viewer-" + (int) (root * root * viewers);
    }

    /** Zipf 1.0, likewise. */
    private String video() {
        if (load.equals("viral") && random.nextInt(10) < 3) return "video-" + (1000 + epoch);
        return "video-" + (int) (0.5 * Math.pow(2.0 * VIDEOS, random.nextDouble()) - 0.5);
    }

    private <T> T time(String phase, Supplier<T> work) {
        long start = processorNanos();
        T result = work.get();
        nanos.merge(phase, processorNanos() - start, Long::sum);
        return result;
    }

    private void report(String what, long count) {
        double total = spentNanos();
        System.out.printf("%s: %.0f =", what, total / count);
        nanos.forEach((phase, spent) -> System.out.printf(" %s %.0f;", phase, (double) spent / count));
        System.out.println();
        nanos.clear();
    }
}
