package io.tidetable.engine;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Measures the processor time that the engine alone takes for any jar with Tidewater's source, while batch time and event time pass.
 * Windows cost more as they fill, so it reports as it goes. Its arguments are the jar, by how much to shrink Tidewater's events and keys,
 * the number of epochs of 500 ms, and how many of them make one report.
 */
public final class WindowBenchmark {
    private static final long START_MILLIS = 1_700_000_000_000L;

    private final SplittableRandom random = new SplittableRandom();
    private final OffHeapEngine engine = new OffHeapEngine();
    private final QueuedWorkers workers = new QueuedWorkers(1, Runnable::run);
    private final int shrink;
    private final Rows[] rows;
    private final Routing routing;
    private final Catalog catalog;
    private final Program program;
    /** For routing, and then for each round. */
    private final long[] nanos;

    private long lineageBytes;

    private WindowBenchmark(byte[] jar, int shrink) {
        this.shrink = shrink;
        rows = IntStream.range(0, 4096 / shrink).mapToObj(engine::create).toArray(Rows[]::new);
        routing = new Routing(new int[rows.length], 1);
        JobSpec spec = new JobSpec(jar, List.of());
        catalog = engine.describe(spec, null);
        program = engine.load(spec, catalog, rows.length);
        nanos = new long[1 + program.rounds()];
    }

    public static void main(String[] args) throws IOException {
        var benchmark = new WindowBenchmark(Files.readAllBytes(Path.of(args[0])), Integer.parseInt(args[1]));
        int between = Integer.parseInt(args[3]);
        for (int epoch = 1; epoch <= Integer.parseInt(args[2]); epoch++) {
            benchmark.run(epoch);
            if (epoch % between == 0) benchmark.report(epoch, between);
        }
        benchmark.engine.close();
    }

    private void run(long epoch) {
        long now = START_MILLIS + epoch * 500;
        int events = 1_000_000 / shrink;
        List<byte[]> blocks = new ArrayList<>();
        for (int from = 0; from < events; from += 25_000) {
            byte[] batch = Packing.batch(IntStream.range(from, Math.min(events, from + 25_000))
                    .mapToObj(_ -> event(now))
                    .toList());
            long start = processorNanos();
            blocks.addAll(program.route(
                    new Program.Input(catalog.sourceIndex("events"), "stream", from, List.of(batch)), routing));
            nanos[0] += processorNanos() - start;
        }
        List<Program.Task> tasks = Arrays.stream(rows)
                .map(partition -> new Program.Task(partition, List.of()))
                .toList();
        EpochRun run = program.begin(epoch, now, tasks, routing, workers);
        for (int round = 0; round < program.rounds(); round++) {
            long start = processorNanos();
            List<byte[]> input = List.copyOf(blocks);
            blocks.clear();
            run.round(input, blocks::addAll);
            workers.finish();
            nanos[1 + round] += processorNanos() - start;
        }
        for (EpochRun.Outcome outcome : run.result().outcomes())
            for (byte[] input : outcome.inputs()) lineageBytes += input.length;
        for (Rows partition : rows) partition.retain(epoch - 1, new long[0], 0);
    }

    private void report(int epoch, int epochs) {
        long events = (long) epochs * (1_000_000 / shrink);
        System.out.printf(
                "%d s: %d ns an event %s; lineage %d bytes an event; %d MB%n",
                epoch / 2,
                Arrays.stream(nanos).sum() / events,
                Arrays.toString(Arrays.stream(nanos).map(part -> part / events).toArray()),
                lineageBytes / events,
                engine.memoryBytes() >> 20);
        Arrays.fill(nanos, 0);
        lineageBytes = 0;
    }

    /** With the skews of {@link EngineBenchmark}, and up to two seconds out of order. */
    private byte[] event(long now) {
        int dice = random.nextInt(100);
        int type = dice < 40 ? 0 : dice < 85 ? 1 : dice < 98 ? 2 : 3;
        double root = random.nextDouble();
        return Packing.pack(
                "viewer-" + (int) (root * root * 10_000_000 / shrink),
                "video-" + (int) (0.5 * Math.pow(2_000_000.0 / shrink, random.nextDouble()) - 0.5),
                type,
                type == 1 ? random.nextLong(30_000) : 0L,
                now - random.nextInt(2000));
    }

    private static long processorNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
