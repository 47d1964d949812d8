package io.tidetable.engine;

import io.tidetable.api.Job;
import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.core.spi.engine.OffHeap;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.core.spi.storage.SpillFile;
import io.tidetable.engine.definition.ChangeLetters;
import io.tidetable.engine.definition.DeclaredFill;
import io.tidetable.engine.definition.DeclaredOrder;
import io.tidetable.engine.definition.Definition;
import io.tidetable.engine.definition.Duties;
import io.tidetable.engine.definition.LaterWrites;
import io.tidetable.engine.definition.Planner;
import io.tidetable.engine.exec.CompiledProgram;
import io.tidetable.engine.exec.LoadedVersions;
import io.tidetable.engine.guard.Watchdog;
import io.tidetable.engine.jar.JarLoader;
import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.engine.memory.NativeBlocks;
import io.tidetable.engine.plan.Overtakers;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.shuffle.BlockSplitter;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.engine.store.BatchRead;
import io.tidetable.engine.store.Store;
import io.tidetable.engine.time.AddedClocks;
import io.tidetable.engine.time.TimerCounts;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.Overtaking;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs jobs against versioned rows that live off the heap. It owns no thread. */
public final class OffHeapEngine implements Engine, AutoCloseable {
    private static final int CHECK_EVERY = 4096;

    private final Store store;
    private final OffHeap keyMemory = new NativeBlocks();
    private final OffHeap answerMemory = new NativeBlocks();
    private final Function<JobSpec, Job> jobs;
    private final Watchdog watchdog;
    private final LoadedVersions versions;
    private final LoadGuard guard;
    private final TimerCounts timers = new TimerCounts();

    public OffHeapEngine() {
        this(LoadGuard.NONE, SpillFile.NONE);
    }

    public OffHeapEngine(LoadGuard guard, SpillFile spill) {
        this(
                JarLoader::instantiate,
                CHECK_EVERY,
                LoadedVersions.unloadingReplaced(),
                guard,
                new Store(spill, SpillSizes.DEFAULTS));
    }

    /**
     * For tests of jobs.
     *
     * @param jobs gives the job for a spec, in place of its jar
     * @param checkEvery one in how many records is folded twice, to see that the fold is deterministic
     */
    public OffHeapEngine(Function<JobSpec, Job> jobs, int checkEvery) {
        this(jobs, checkEvery, SpillFile.NONE, SpillSizes.DEFAULTS);
    }

    /** The same, with a file for cold rows. */
    public OffHeapEngine(Function<JobSpec, Job> jobs, int checkEvery, SpillFile spill, SpillSizes sizes) {
        this(jobs, checkEvery, LoadedVersions.keepingAll(), LoadGuard.NONE, new Store(spill, sizes));
    }

    private OffHeapEngine(
            Function<JobSpec, Job> jobs, int checkEvery, LoadedVersions versions, LoadGuard guard, Store store) {
        this.store = store;
        this.guard = guard;
        this.versions = versions;
        this.jobs = jobs;
        this.watchdog = new Watchdog(checkEvery);
    }

    @Override
    public Catalog describe(JobSpec job, @Nullable Catalog previous) {
        if (previous != null) guard.beforeDescribing(job);
        Definition definition = Definition.of(job, jobs);
        LaterWrites.check(definition, previous);
        return catalogOf(definition, previous);
    }

    @Override
    public Catalog describeAgain(JobSpec job, Catalog previous) {
        guard.beforeDescribing(job);
        return catalogOf(Definition.of(job, jobs), previous);
    }

    /** What a later version of a job declares, without the checks that depend on the version that is running. */
    public Catalog describeAlone(JobSpec job) {
        return catalogOf(Definition.of(job, jobs), null);
    }

    private static Catalog catalogOf(Definition definition, @Nullable Catalog previous) {
        Catalog declared = DeclaredOrder.deploy(definition, previous).withDuties(Duties.of(definition));
        Plan plan = Planner.plan(definition, declared);
        Catalog planned = Overtaking.noted(DeclaredFill.withReaches(declared, plan), Overtakers.of(plan));
        return RevisedRules.holdIn(declared)
                        && !declared.declarations().waitingOrder().isEmpty()
                ? AddedClocks.noted(planned, plan)
                : planned;
    }

    @Override
    public List<Duty> duties(JobSpec job, Catalog catalog) {
        try {
            return Duties.of(Definition.of(job, jobs, catalog));
        } catch (IllegalArgumentException _) {
            return List.of();
        }
    }

    @Override
    public Catalog nameChanges(JobSpec job, Catalog catalog, long firstEpoch) {
        try {
            return ChangeLetters.nameAfterwards(Definition.of(job, jobs, catalog), catalog, firstEpoch);
        } catch (IllegalArgumentException _) {
            return catalog;
        }
    }

    /** @throws IllegalArgumentException if the job can be loaded neither as this release deploys it, nor as an earlier one did */
    public void checkLoads(JobSpec job) {
        try {
            Definition.of(job, jobs);
        } catch (IllegalArgumentException _) {
            Definition.of(job, jobs, new Catalog(1, List.of(), List.of()));
        }
    }

    @Override
    public Program load(JobSpec job, Catalog catalog, int partitions) {
        store.learn(catalog);
        guard.beforeLoading(job, catalog.version());
        return versions.load(catalog.version(), () -> {
            Plan plan = Planner.plan(Definition.of(job, jobs, catalog), catalog);
            return new CompiledProgram(plan, partitions, job.restoring().isPresent(), store, watchdog, timers);
        });
    }

    @Override
    public void learn(OutputClock clock) {
        store.learn(clock);
    }

    @Override
    public Rows create(int partition) {
        return store.create(partition);
    }

    @Override
    public List<byte[]> split(byte[] block, Routing routing) {
        return BlockSplitter.split(block, routing);
    }

    @Override
    public void read(Lookups batch, long epoch, long timeMillis) {
        BatchRead.answer(batch, epoch, timeMillis);
    }

    @Override
    public long largeIntegerFields(int table) {
        return store.largeIntegers.fieldsOf(table);
    }

    @Override
    public long memoryBytes() {
        return store.memoryBytes();
    }

    @Override
    public ColdRows coldRows() {
        return store.coldRows();
    }

    /** The part of {@link #memoryBytes} that spilling could free, as it was last counted. Any thread. */
    public long spillableBytes() {
        return store.spillableBytes();
    }

    @Override
    public OffHeap keyMemory() {
        return keyMemory;
    }

    @Override
    public OffHeap answerMemory() {
        return answerMemory;
    }

    /** Any thread. */
    public TimerCounts timers() {
        return timers;
    }

    /** Lets go of the large buffers and the replaced jobs that past work has left, and returns whether a collection would now free any. Any thread. */
    public boolean shrinkBuffers() {
        boolean dropped = store.dropSpillBatches();
        return versions.shrink() || dropped;
    }

    /** Off-heap bytes that rows have freed and the process still holds. Any thread. */
    public long spareBytes() {
        return store.spareBytes();
    }

    @Override
    public List<StageWork> takeStageWork() {
        return watchdog.takeStageWork();
    }

    @Override
    public List<String> problems() {
        return watchdog.problems();
    }

    @Override
    public long stuckNanos() {
        return watchdog.stuckNanos();
    }

    /** Frees each partition once its readers and its writer have left, and waits for none of them. */
    @Override
    public void close() {
        store.close();
    }
}
