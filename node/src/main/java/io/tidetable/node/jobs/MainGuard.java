package io.tidetable.node.jobs;

import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.engine.jar.NativeCalls;
import io.tidetable.node.memory.OutOfMemoryExit;
import io.tidetable.node.process.CrashNote;
import io.tidetable.node.process.CrashReports;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The {@link CrashGuard} of the job main. No parent sees how a node's process ends, so each process leaves a note for the next. */
final class MainGuard implements LoadGuard, AutoCloseable {
    private final CrashNote note;
    private final CrashGuard guard;
    private final boolean stopsInOrder;

    MainGuard(OwnProcess node, Trials trials) throws IOException {
        CrashReports reports = CrashReports.in(node.folder());
        note = CrashNote.open(reports.folder().resolve("note"), reports.collect());
        Duration hold = Crashes.holdAfter(note.crashesInARow());
        guard = new CrashGuard(trials, reports.folder(), hold, () -> {});
        // A development server just halts when it is asked to stop.
        stopsInOrder = !node.controlLog().hasOneNode();
        OutOfMemoryExit.beforeExit(note::ranOutOfMemory);
        CompletableFuture.delayedExecutor(hold.plus(Crashes.SETTLED).toMillis(), TimeUnit.MILLISECONDS)
                .execute(note::settled);
    }

    /** @throws IllegalArgumentException if the job has native code, and its operator has not accepted the risk */
    static void refuseNativeCode(JobSpec job) {
        if (job.parameters().contains(JobSpec.NATIVE_CODE)) return;
        Optional<String> caller = NativeCalls.firstIn(job);
        if (caller.isPresent())
            throw new IllegalArgumentException(
                    ("the jar's class %s uses native code. The job main runs in the nodes' own processes, so a crash there would end"
                                    + " one node after another. Deploy the jar as a named job with --name, or accept that with --param %s=%s")
                            .formatted(caller.get(), JobSpec.NATIVE_CODE.name(), JobSpec.NATIVE_CODE.value()));
    }

    @Override
    public void beforeDescribing(JobSpec job) {
        guard.beforeDescribing(job);
    }

    @Override
    public void beforeLoading(JobSpec job, int version) {
        guard.beforeLoading(job, version);
        // A job may have the parameter because it reaches native code in a way that its classes do not show.
        if (stopsInOrder
                && (job.parameters().contains(JobSpec.NATIVE_CODE)
                        || NativeCalls.firstIn(job).isPresent())) note.runsNativeCode();
    }

    @Override
    public void close() {
        note.close();
    }
}
