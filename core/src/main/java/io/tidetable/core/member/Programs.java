package io.tidetable.core.member;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.wire.JobSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The loaded job versions. Only the controller has tried a job before it is deployed, so loading may fail or hang here.
 * That holds up only the work which needs that very version, and a rollback ends it.
 *
 * <p>If a recovery needs a replaced version that no longer loads, the current version's code stands in for it. That works only if
 * the code declares the same stages, and the digests in the lineage show whether it computes the same rows.
 */
public final class Programs {
    private static final Logger LOG = LoggerFactory.getLogger(Programs.class);

    /** A load that takes this many stall limits may never end. */
    private static final int HUNG_STALLS = 5;

    private record Outcome(@Nullable Program program, String problem) {}

    private final Context context;
    private final ClusterState state;
    private final Runnable loaded;

    /** The versions that are loaded, are loading, or have just failed to. */
    private final Set<Integer> tried = new HashSet<>();

    private final Map<Integer, String> failures = new TreeMap<>();
    /** By version, the last version whose code was tried in its place. */
    private final Map<Integer, Integer> standIns = new HashMap<>();

    /** By version. */
    private final Map<Integer, Long> loadingSinceNanos = new HashMap<>();

    private Map<Integer, Program> programs = Map.of();

    public Programs(Context context, Runnable loaded) {
        this.context = context;
        this.loaded = loaded;
        state = context.state();
    }

    public void reconcile() {
        List<JobVersion> jobs = state.jobs();
        for (JobVersion job : jobs) if (isNeeded(job) && tried.add(job.number())) load(job);
        if (tried.size() > jobs.size()) forgetUnlisted();
    }

    /** A version that was replaced before it ran is not, and loading it may be what ends the process. */
    private boolean isNeeded(JobVersion job) {
        return job.number() == state.job().number() || job.firstEpoch() <= state.committed();
    }

    private void load(JobVersion job) {
        loadingSinceNanos.put(job.number(), context.now());
        // While the current version does not load either, the cause may be common to both.
        Optional<JobVersion> standIn = Optional.of(state.job()).filter(_ -> ready());
        compile(job, job.spec(), outcome -> {
            loadingSinceNanos.remove(job.number());
            if (outcome.program == null) {
                failed(job.number(), outcome.problem);
                standIn.ifPresent(current -> tryStandIn(job, current));
            } else {
                failures.remove(job.number());
                install(job.number(), outcome.program);
            }
        });
    }

    private void tryStandIn(JobVersion job, JobVersion current) {
        if (state.layout().settled() || Objects.equals(standIns.put(job.number(), current.number()), current.number()))
            return;
        compile(job, current.spec(), outcome -> {
            if (outcome.program != null) install(job.number(), outcome.program);
            else
                LOG.warn(
                        "job version {} cannot replay the work of version {}: {}",
                        current.number(),
                        job.number(),
                        outcome.problem);
        });
    }

    private void compile(JobVersion job, JobSpec code, Consumer<Outcome> then) {
        int partitions = state.partitions();
        context.workers()
                .runApart(
                        () -> {
                            try {
                                return new Outcome(context.ports().engine().load(code, job.catalog(), partitions), "");
                            } catch (IllegalArgumentException e) {
                                return new Outcome(null, String.valueOf(e.getMessage()));
                            }
                        },
                        outcome -> {
                            if (!isListed(job.number())) return;
                            then.accept(outcome);
                            loaded.run();
                        });
    }

    private void failed(int version, String problem) {
        if (failures.put(version, problem) == null) LOG.error("job version {} cannot be loaded: {}", version, problem);
        // The job may read a file, which an operator can put in place.
        context.host().after(context.tuning().stallAfter().toNanos(), () -> {
            if (tried.remove(version)) reconcile();
        });
    }

    private void install(int version, Program program) {
        if (!has(version)) {
            Map<Integer, Program> next = new HashMap<>(programs);
            next.put(version, program);
            programs = Map.copyOf(next);
        } else if (!state.layout().settled()) {
            // The rows that the stand-in gave may be what the recovery is stuck on.
            context.host().restart("other code can now replay the work of job version " + version);
        }
    }

    private boolean isListed(int version) {
        return state.jobs().stream().anyMatch(job -> job.number() == version);
    }

    private void forgetUnlisted() {
        tried.removeIf(version -> !isListed(version));
        standIns.keySet().retainAll(tried);
        loadingSinceNanos.keySet().retainAll(tried);
        failures.keySet().retainAll(tried);
        Map<Integer, Program> next = new HashMap<>(programs);
        next.keySet().retainAll(tried);
        programs = Map.copyOf(next);
    }

    /** Whether the current version is loaded, so that epochs can run. */
    public boolean ready() {
        return !state.jobs().isEmpty() && has(state.job().number());
    }

    /** Whether a later version's code replays the work of one that does not load. */
    public boolean usesStandIn() {
        return failures.keySet().stream().anyMatch(this::has);
    }

    public boolean has(int version) {
        return programs.containsKey(version);
    }

    /** Whether the engine knows the current catalog, and has every version that ran in an epoch of that range. */
    public boolean canReplay(long afterEpoch, long lastEpoch) {
        if (!ready() && !failures.containsKey(state.job().number())) return false;
        long end = lastEpoch;
        for (JobVersion job : state.jobs().reversed()) {
            if (Math.max(job.firstEpoch(), afterEpoch + 1) <= end && !has(job.number())) return false;
            end = Math.min(end, job.firstEpoch() - 1);
        }
        return true;
    }

    public Program current() {
        return Objects.requireNonNull(programs.get(state.job().number()));
    }

    /** By version. It never changes, so a worker may keep it. */
    public Map<Integer, Program> all() {
        return programs;
    }

    /** Each names a needed version that has failed to load, or hangs. */
    public List<String> problems() {
        return state.jobs().stream()
                .filter(this::isNeeded)
                .map(JobVersion::number)
                .flatMap(version -> obstacle(version).map(cause -> describe(version, cause)).stream())
                .toList();
    }

    private Optional<String> obstacle(int version) {
        long loadingNanos = context.now() - loadingSinceNanos.getOrDefault(version, context.now());
        return loadingNanos > HUNG_STALLS * context.tuning().stallAfter().toNanos()
                ? Optional.of("the job has not finished defining itself")
                : Optional.ofNullable(failures.get(version));
    }

    private String describe(int version, String cause) {
        String problem = "job version %d cannot be loaded on this node: %s".formatted(version, cause);
        if (has(version))
            return problem
                    + ". Version %d replays its work, and must compute the same rows".formatted(standIns.get(version));
        return problem;
    }

    /** Call when a job has been replaced while its code was running: only a new incarnation gets rid of code that hangs. */
    public void restartUnless(BooleanSupplier finished) {
        context.host().after(context.tuning().stallAfter().toNanos(), () -> {
            if (!finished.getAsBoolean()) context.host().restart("code of a replaced job is still running");
        });
    }
}
