import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.core.port.EpochRun;
import io.tidetable.core.port.Program;
import io.tidetable.core.port.Routing;
import io.tidetable.core.port.Rows;
import io.tidetable.core.port.Workers;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Packed;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rebuilds one node's partitions on the real engine in both ways: from their lineage, and from the whole cluster's source
 * ranges. Every node brings the same load, so the cluster's input grows with it. Arguments: numbers of nodes.
 */
public final class SourceRecovery {
    private static final int PARTITIONS = 4096, EPOCHS = 20, EVENTS_PER_RANGE = 10_000, VIEWERS_PER_NODE = 100_000;

    private enum Type { VIEW, WATCH, LIKE, REPORT }

    /** Most of Tidewater's first stage, and no second. */
    private static final class OneStage implements Job {
        @Override
        public void define(JobBuilder job) {
            var events = job.source("events");
            var viewer = events.key("viewer");
            var video = events.key("video");
            var type = events.choice("type", Type.class);
            var watchMs = events.integer("watch_ms", 0);
            var ts = events.integer("ts");
            var viewers = job.table("viewers");
            var counters = Stream.of(Type.values()).map(each -> viewers.integer(each.name().toLowerCase())).toList();
            var average = viewers.integer("watch_avg");
            var lastTs = viewers.integer("last_ts");
            var lastVideo = viewers.string("last_video");
            var model = viewers.floats("model", 32);
            events.keyBy(viewer).fold("by_viewer", viewers, (event, row, _) -> {
                row.add(counters.get(event.get(type).ordinal()), 1);
                row.set(lastTs, event.get(ts));
                row.set(lastVideo, event, video);
                if (event.get(type) != Type.WATCH) return;
                row.add(average, Math.floorDiv(event.get(watchMs) - row.get(average), 8));
                int element = (int) (event.crc32c(video) % model.length());
                row.set(model, element, row.get(model, element) + (event.get(watchMs) - row.get(model, element)) / 8);
            });
        }
    }

    private static final class ThisThread implements Workers {
        final Deque<Runnable> work = new ArrayDeque<>();

        @Override
        public int count() {
            return 1;
        }

        @Override
        public <T> void run(Urgency urgency, Supplier<T> task, Consumer<T> then) {
            work.add(() -> then.accept(task.get()));
        }
    }

    private final OffHeapEngine engine = new OffHeapEngine(_ -> new OneStage(), 4096);
    private final int nodes;
    private final int source;
    private final Program program;
    /** Node 0 stands for the lost partitions, and node 1 for all others, whose blocks are thrown away. */
    private final Routing routing;

    private long readNanos, foldNanos, replayNanos, sourceBytes, lineageBytes;

    private SourceRecovery(int nodes) {
        this.nodes = nodes;
        var spec = new JobSpec(new byte[0], List.of());
        var catalog = engine.describe(spec, null);
        source = catalog.sourceIndex("events");
        program = engine.load(spec, catalog, PARTITIONS);
        routing = new Routing(IntStream.range(0, PARTITIONS).map(p -> p % nodes == 0 ? 0 : 1).toArray(), 2);
    }

    public static void main(String[] args) {
        for (int warmUp = 0; warmUp < 3; warmUp++) new SourceRecovery(10).measure();
        for (String nodes : args) System.out.println(new SourceRecovery(Integer.parseInt(nodes)).measure());
    }

    private String measure() {
        List<List<EpochRun.Outcome>> lineage = fromSource();
        List<Rows> rows = lostPartitions();
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            for (EpochRun.Outcome outcome : lineage.get(epoch - 1)) {
                var task = new Program.Task(rows.get(outcome.partition() / nodes), List.of());
                long start = cpuNanos();
                List<Long> digests = program.replay(epoch, 0, task, outcome.inputs());
                replayNanos += cpuNanos() - start;
                if (!digests.equals(outcome.digests())) throw new AssertionError("the two ways differ");
                for (byte[] input : outcome.inputs()) lineageBytes += input.length;
            }
        }
        engine.close();
        return "%d nodes: lineage reads %.1f MB and replays in %d ms; source reads %.0f MB, routes in %d ms and folds in %d ms"
                .formatted(nodes, lineageBytes / 1e6, replayNanos / 1_000_000, sourceBytes / 1e6, readNanos / 1_000_000, foldNanos / 1_000_000);
    }

    /** This is also how the epochs first ran, so it gives the lineage. */
    private List<List<EpochRun.Outcome>> fromSource() {
        List<Program.Task> tasks = lostPartitions().stream().map(rows -> new Program.Task(rows, List.of())).toList();
        List<List<EpochRun.Outcome>> lineage = new ArrayList<>();
        var random = new SplittableRandom(1);
        var workers = new ThisThread();
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            List<byte[]> blocks = new ArrayList<>();
            for (int node = 0; node < nodes; node++) {
                byte[] range = range(random, epoch);
                sourceBytes += range.length;
                long start = cpuNanos();
                var input = new Program.Input(source, "s" + node, (epoch - 1L) * EVENTS_PER_RANGE, List.of(range));
                blocks.add(program.route(input, routing).getFirst());
                readNanos += cpuNanos() - start;
            }
            long start = cpuNanos();
            EpochRun run = program.begin(epoch, 0, tasks, routing, workers);
            run.round(blocks, _ -> {});
            while (!workers.work.isEmpty()) workers.work.remove().run();
            if (run.result().deadLetters() > 0) throw new AssertionError("the events are malformed");
            lineage.add(run.result().outcomes());
            for (Program.Task task : tasks) task.rows().retain(epoch, new long[0], 0);
            foldNanos += cpuNanos() - start;
        }
        return lineage;
    }

    private List<Rows> lostPartitions() {
        return IntStream.iterate(0, p -> p < PARTITIONS, p -> p + nodes).mapToObj(engine::create).toList();
    }

    /** Viewers follow Zipf 0.5, by the inverse of its continuous form. */
    private byte[] range(SplittableRandom random, int epoch) {
        Bytes range = new Bytes();
        for (int i = 0; i < EVENTS_PER_RANGE; i++) {
            Bytes event = new Bytes();
            double root = random.nextDouble();
            for (String key : List.of("viewer-" + (int) (root * root * VIEWERS_PER_NODE * nodes), "video-" + random.nextInt(1_000_000)))
                event.addSized(key.getBytes(StandardCharsets.UTF_8), 0, key.length());
            Type type = random.nextInt(10) < 4 ? Type.WATCH : Type.VIEW;
            event.addVarint(type.ordinal());
            event.addVarint(Packed.zigzag(type == Type.WATCH ? random.nextInt(60_000) : 0));
            event.addVarint(Packed.zigzag(1_800_000_000_000L + 500L * epoch));
            byte[] bytes = event.toArray();
            range.addSized(bytes, 0, bytes.length);
        }
        return range.toArray();
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
