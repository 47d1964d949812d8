package io.tidetable.simulator.world;

import io.tidetable.api.Job;
import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.engine.CopyNews;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.core.spi.engine.OffHeap;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.RecordedRounds;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.spill.Spill;
import io.tidetable.core.spi.storage.SpillFile;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.erasure.KeyField;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The real engine, less what it takes from the real clock: its measured times and its watch for code that hangs. */
final class SteadyEngine implements Engine {
    private static final long NANOS_PER_RECORD = 100_000;
    private static final int FOLD_TWICE_EVERY = 7;

    private final OffHeapEngine real;

    private final Set<JobSpec> unloadableJobs;
    private @Nullable StuckWorkers stuck;

    SteadyEngine(Job job, Set<JobSpec> unloadableJobs, SpillFile spill, SpillSizes sizes) {
        this.real = new OffHeapEngine(_ -> job, FOLD_TWICE_EVERY, spill, sizes);
        this.unloadableJobs = unloadableJobs;
    }

    @Override
    public Catalog describe(JobSpec job, @Nullable Catalog previous) {
        return real.describe(job, previous);
    }

    @Override
    public Catalog describeAgain(JobSpec job, Catalog previous) {
        return real.describeAgain(job, previous);
    }

    @Override
    public List<Duty> duties(JobSpec job, Catalog catalog) {
        return real.duties(job, catalog);
    }

    @Override
    public Catalog nameChanges(JobSpec job, Catalog catalog, long firstEpoch) {
        return real.nameChanges(job, catalog, firstEpoch);
    }

    @Override
    public Program load(JobSpec job, Catalog catalog, int partitions) {
        Program program = real.load(job, catalog, partitions);
        if (unloadableJobs.stream().anyMatch(job::isLike)) throw new IllegalArgumentException("a file is missing");
        return new SteadyProgram(program, workers -> mayHang(job, (SideThreads) workers));
    }

    private Workers mayHang(JobSpec job, SideThreads workers) {
        Server server = workers.server;
        return LedgerJob.hangs(job) || server.handicaps.workersHang ? new StuckWorkers(server.world) : workers;
    }

    @Override
    public void learn(OutputClock clock) {
        real.learn(clock);
    }

    @Override
    public Rows create(int partition) {
        return real.create(partition);
    }

    @Override
    public List<byte[]> split(byte[] block, Routing routing) {
        return real.split(block, routing);
    }

    @Override
    public void read(Lookups batch, long epoch, long timeMillis) {
        real.read(batch, epoch, timeMillis);
    }

    @Override
    public long largeIntegerFields(int table) {
        return real.largeIntegerFields(table);
    }

    @Override
    public long memoryBytes() {
        return real.memoryBytes();
    }

    @Override
    public ColdRows coldRows() {
        return real.coldRows();
    }

    @Override
    public OffHeap keyMemory() {
        return real.keyMemory();
    }

    @Override
    public OffHeap answerMemory() {
        return real.answerMemory();
    }

    /** Without the real times, which would keep a seed from repeating. */
    @Override
    public List<StageWork> takeStageWork() {
        return real.takeStageWork().stream()
                .map(work -> new StageWork(work.jobVersion(), work.stage(), work.records(), 0, work.deadLetters()))
                .toList();
    }

    @Override
    public long stuckNanos() {
        return stuck == null ? 0 : stuck.world.now() - stuck.sinceNanos;
    }

    @Override
    public List<String> problems() {
        return List.of();
    }

    void close() {
        real.close();
    }

    private final class StuckWorkers implements Workers {
        private final World world;
        private final long sinceNanos;

        StuckWorkers(World world) {
            this.world = world;
            sinceNanos = world.now();
        }

        @Override
        public int count() {
            return 1;
        }

        @Override
        public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
            if (stuck == null) stuck = this;
        }
    }

    private record SteadyProgram(Program real, UnaryOperator<Workers> mayHang) implements Program {
        @Override
        public int rounds() {
            return real.rounds();
        }

        @Override
        public Routed route(Input input, Routing routing, Budget room) {
            return real.route(input, routing, room);
        }

        @Override
        public List<long[]> eventTimes(Input input) {
            return real.eventTimes(input);
        }

        @Override
        public EpochRun begin(long epoch, long timeMillis, List<Task> tasks, Routing routing, Workers workers) {
            return new SteadyRun(real.begin(epoch, timeMillis, tasks, routing, mayHang.apply(workers)));
        }

        @Override
        public List<Long> replay(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
            return real.replay(epoch, timeMillis, task, inputs);
        }

        @Override
        public List<Long> follow(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
            return real.follow(epoch, timeMillis, task, inputs);
        }

        @Override
        public List<Long> followInPlace(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
            return real.followInPlace(epoch, timeMillis, task, inputs);
        }

        @Override
        public void sweep(Rows rows, long timeMillis) {
            real.sweep(rows, timeMillis);
        }

        @Override
        public void sweepQuiet(Rows rows, long epoch, long timeMillis) {
            real.sweepQuiet(rows, epoch, timeMillis);
        }

        @Override
        public void noteExpired(Rows rows, long epoch, long timeMillis) {
            real.noteExpired(rows, epoch, timeMillis);
        }

        @Override
        public boolean watches(int table) {
            return real.watches(table);
        }

        @Override
        public long changeBytes(Rows rows, RowUpdate update, long epoch, long timeMillis) {
            return real.changeBytes(rows, update, epoch, timeMillis);
        }

        @Override
        public List<String> stagesWriting(int table) {
            return real.stagesWriting(table);
        }

        @Override
        public Set<Integer> tablesThatLookUpCopies() {
            return real.tablesThatLookUpCopies();
        }

        @Override
        public Map<String, List<String>> overtakers() {
            return real.overtakers();
        }

        @Override
        public boolean looksUp(int table) {
            return real.looksUp(table);
        }

        @Override
        public List<Integer> downstreamOf(int table) {
            return real.downstreamOf(table);
        }

        @Override
        public List<Integer> tablesOnBatchTime() {
            return real.tablesOnBatchTime();
        }

        @Override
        public List<KeyField> keyFields() {
            return real.keyFields();
        }
    }

    private record SteadyRun(EpochRun real) implements EpochRun {
        @Override
        public void listen(Listener listener) {
            real.listen(new Listener() {
                @Override
                public void cut(int partition, int round, byte[] section) {
                    listener.cut(partition, round, section);
                }

                @Override
                public boolean ranRound(int partition, int round, byte[] section) {
                    return listener.ranRound(partition, round, section);
                }

                @Override
                public boolean hasRoom() {
                    return listener.hasRoom();
                }

                @Override
                public void finished(Outcome outcome) {
                    listener.finished(steady(outcome));
                }
            });
        }

        @Override
        public void limit(ShuffleBudget shuffleBudget, long memoryBytes, Spill spill) {
            real.limit(shuffleBudget, memoryBytes, spill);
        }

        @Override
        public void read(Program.Unread batch, Consumer<List<byte[]>> then) {
            real.read(batch, then);
        }

        @Override
        public List<List<Block>> takeHeld() {
            return real.takeHeld();
        }

        @Override
        public void supply(List<Block> fetched) {
            real.supply(fetched);
        }

        @Override
        public long peakBytes() {
            return real.peakBytes();
        }

        @Override
        public void inform(CopyNews news) {
            real.inform(news);
        }

        @Override
        public void inform(TimeNews news) {
            real.inform(news);
        }

        @Override
        public void requireOutcome(int partition) {
            real.requireOutcome(partition);
        }

        @Override
        public void pace(long intervalMillis) {
            real.pace(intervalMillis);
        }

        @Override
        public void succeed(long parentMillis) {
            real.succeed(parentMillis);
        }

        @Override
        public void round(List<byte[]> blocks, Consumer<List<byte[]>> then) {
            real.round(blocks, then);
        }

        @Override
        public Result result() {
            return real.result();
        }

        @Override
        public void abort(Runnable done) {
            real.abort(done);
        }

        @Override
        public void cutShort() {
            real.cutShort();
        }

        private static Outcome steady(Outcome real) {
            long busyNanos = (1 + real.records()) * NANOS_PER_RECORD;
            return new Outcome(
                    real.partition(), real.inputs(), real.digests(), real.unapplied(), real.records(), busyNanos);
        }
    }
}
