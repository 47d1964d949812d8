package io.tidetable.core.member;

import io.tidetable.core.port.Program;
import io.tidetable.core.port.Workers;
import io.tidetable.core.state.JobVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The loaded job versions. Loading runs user code, so it is done on a worker. */
public final class Programs {
    private final Context context;
    private final Runnable loaded;
    private final Set<Integer> loading = new HashSet<>();
    private Map<Integer, Program> programs = Map.of();

    public Programs(Context context, Runnable loaded) {
        this.context = context;
        this.loaded = loaded;
    }

    public void reconcile() {
        int partitions = context.state().partitions();
        for (JobVersion job : context.state().jobs()) {
            if (programs.containsKey(job.number()) || !loading.add(job.number())) continue;
            context.workers()
                    .run(
                            Workers.Urgency.BARRIER,
                            () -> context.ports().engine().load(job.spec(), job.catalog(), partitions),
                            program -> {
                                Map<Integer, Program> next = new HashMap<>(programs);
                                next.put(job.number(), program);
                                next.keySet()
                                        .removeIf(number -> number
                                                < context.state()
                                                        .jobs()
                                                        .getFirst()
                                                        .number());
                                programs = Map.copyOf(next);
                                loaded.run();
                            });
        }
    }

    /** Whether every version that lineage may name is loaded. */
    public boolean ready() {
        return context.state().jobs().stream().allMatch(job -> programs.containsKey(job.number()));
    }

    public Program current() {
        return Objects.requireNonNull(programs.get(context.state().job().number()));
    }

    /** By version. It never changes, so a worker may keep it. */
    public Map<Integer, Program> all() {
        return programs;
    }

    /** Call when a job has been replaced while its code was running: only a new incarnation gets rid of code that hangs. */
    public void restartUnless(BooleanSupplier finished) {
        context.host().after(context.tuning().stallAfter().toNanos(), () -> {
            if (!finished.getAsBoolean()) context.host().restart("code of a replaced job is still running");
        });
    }
}
