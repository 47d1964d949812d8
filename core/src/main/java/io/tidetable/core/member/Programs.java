package io.tidetable.core.member;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.spi.engine.Program;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The loaded job versions. Only the controller has tried a job before it is deployed, so loading may fail or hang here.
 * That holds up only the work which needs that very version, and a rollback ends it.
 */
public final class Programs {
    private static final Logger LOG = LoggerFactory.getLogger(Programs.class);

    private record Outcome(@Nullable Program program, String problem) {}

    private final Context context;
    private final ClusterState state;
    private final Runnable loaded;

    /** The versions that are loaded, are loading, or have just failed to. */
    private final Set<Integer> tried = new HashSet<>();

    private final Map<Integer, String> failures = new TreeMap<>();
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
        int partitions = state.partitions();
        context.workers()
                .runApart(
                        () -> {
                            try {
                                return new Outcome(
                                        context.ports().engine().load(job.spec(), job.catalog(), partitions), "");
                            } catch (IllegalArgumentException e) {
                                return new Outcome(null, String.valueOf(e.getMessage()));
                            }
                        },
                        outcome -> ended(job.number(), outcome));
    }

    private void ended(int version, Outcome outcome) {
        if (!tried.contains(version)) return;
        if (outcome.program == null) {
            if (failures.put(version, outcome.problem) == null)
                LOG.error("job version {} cannot be loaded: {}", version, outcome.problem);
            // The job may read a file, which an operator can put in place.
            context.host().after(context.tuning().stallAfter().toNanos(), () -> {
                if (tried.remove(version)) reconcile();
            });
        } else {
            failures.remove(version);
            Map<Integer, Program> next = new HashMap<>(programs);
            next.put(version, outcome.program);
            programs = Map.copyOf(next);
        }
        loaded.run();
    }

    private void forgetUnlisted() {
        tried.retainAll(state.jobs().stream().map(JobVersion::number).collect(Collectors.toSet()));
        failures.keySet().retainAll(tried);
        Map<Integer, Program> next = new HashMap<>(programs);
        next.keySet().retainAll(tried);
        programs = Map.copyOf(next);
    }

    /** Whether the current version is loaded, so that epochs can run. */
    public boolean ready() {
        return !state.jobs().isEmpty() && has(state.job().number());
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

    /** Other nodes have run such a version, so they can do this one's work. */
    public boolean lacksOneThatRan() {
        return state.jobs().stream()
                .anyMatch(job -> failures.containsKey(job.number()) && job.firstEpoch() <= state.committed());
    }

    public List<String> problems() {
        return state.jobs().stream()
                .filter(job -> failures.containsKey(job.number()))
                .filter(this::isNeeded)
                .map(job -> "job version %d cannot be loaded on this node: %s"
                        .formatted(job.number(), failures.get(job.number())))
                .toList();
    }

    /** Call when a job has been replaced while its code was running: only a new incarnation gets rid of code that hangs. */
    public void restartUnless(BooleanSupplier finished) {
        context.host().after(context.tuning().stallAfter().toNanos(), () -> {
            if (!finished.getAsBoolean()) context.host().restart("code of a replaced job is still running");
        });
    }
}
