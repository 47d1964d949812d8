package io.tidetable.node.jobs;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidetable.core.spi.input.Sources;
import io.tidetable.node.process.QueuedOutput;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A child's end of the pipe from its node. The child ends when the node does, or has stood still for long. */
public final class Lifeline {
    /** The exit code of a child that ended itself through no fault of the version that is now deployed. */
    static final int EXIT_FOR_RESTART = 75;

    private static final Logger LOG = LoggerFactory.getLogger(Lifeline.class);
    private static final int PR_SET_PDEATHSIG = 1;
    private static final long SIGKILL = 9;

    /** New connections reach a child through its node. So while the node stands still, the job's other processes must take over. */
    private static final int MAX_SILENT_SECONDS = 3;

    private record Heard(Bulletin bulletin, long nanos) {}

    private volatile Heard last;

    private Lifeline(Bulletin first) {
        last = new Heard(first, System.nanoTime());
    }

    /** Call on a thread that lasts as long as the process. */
    public static Lifeline hold(InputStream fromNode) throws IOException {
        dieWithParent();
        var lifeline = new Lifeline(Bulletin.FORM.read(fromNode));
        Thread.ofPlatform().name("lifeline").daemon().start(() -> lifeline.listen(fromNode));
        Thread.ofPlatform().name("lifeline-watch").daemon().start(lifeline::watch);
        return lifeline;
    }

    /** Has the kernel kill this process when the thread that started it ends. That also works on a process that is stopped or hangs. */
    static void dieWithParent() {
        Linker linker = Linker.nativeLinker();
        MethodHandle prctl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("prctl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try {
            var _ = (int) prctl.invokeExact(PR_SET_PDEATHSIG, SIGKILL);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    static void exitForRestart(String reason) {
        LOG.warn("ending this process: {}", reason);
        QueuedOutput.halt(EXIT_FOR_RESTART);
    }

    Bulletin bulletin() {
        return last.bulletin;
    }

    List<Sources.Posted> posted() {
        Heard heard = last;
        long sinceNanos = System.nanoTime() - heard.nanos;
        return heard.bulletin.posted().stream()
                .map(post -> new Sources.Posted(
                        post.source(), post.stream(), post.from(), post.to(), post.ageNanos() + sinceNanos))
                .toList();
    }

    private void listen(InputStream fromNode) {
        try {
            while (true) last = new Heard(Bulletin.FORM.read(fromNode), System.nanoTime());
        } catch (IOException _) {
            exitForRestart("its node has ended");
        }
    }

    /** It counts its own looks and not the time, so that a pause of the whole machine ends nothing. */
    private void watch() {
        long seenNanos = 0;
        for (int silent = 0; silent < MAX_SILENT_SECONDS; ) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            long heardNanos = last.nanos;
            silent = heardNanos == seenNanos ? silent + 1 : 0;
            seenNanos = heardNanos;
        }
        // The log is a pipe to the node, so there is no point in waiting for it.
        Runtime.getRuntime().halt(EXIT_FOR_RESTART);
    }
}
