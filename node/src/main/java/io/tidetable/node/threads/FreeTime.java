package io.tidetable.node.threads;

import com.sun.management.OperatingSystemMXBean;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.SparseLog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Measures each second how much processor time a node has free. {@link Gathering}, {@link ThreadPlacement}, {@link Yielding} and {@link CompilerPriority} go by that. */
public final class FreeTime implements CoreSharing, AutoCloseable {
    private static final SparseLog LOG = new SparseLog(FreeTime.class);
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private static final Path CLAIMS =
            Path.of(System.getProperty("java.io.tmpdir"), "tidetable-cores-" + System.getProperty("user.name"));

    /** Two epochs at the default interval, so that a sample does not depend on where in an epoch it begins. */
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** Cores are crowded if threads of normal priority leave less than this share of them. */
    private static final double MIN_LEFT = 0.2;

    /** The cores that a node keeps for its requests are full if less than this share of them is left. */
    private static final double MIN_LEFT_BESIDE_REQUESTS = 0.05;

    /** If those cores are full, and the request threads have used less than this share of them, some other program is there too. */
    private static final double MIN_OWN_SHARE = 0.7;

    /** Epochs come in bursts, and need the idle time too unless this share is idle. Workers count from the second share on. */
    private static final double AMPLE_IDLE = 0.4;

    private static final double MIN_BATCH_SHARE = 0.05;

    private final Gathering gathering;
    private final List<Integer> allowed = Scheduler.allowedCores();
    private final int available = Runtime.getRuntime().availableProcessors();
    /** Under a container's limit, idle cores are not the node's to use, and neither is any one core. */
    private final boolean limited = allowed.size() != available;

    private final double share;
    private final Yielding yielding;
    private final CompilerPriority compiler;
    private final CountDownLatch closed = new CountDownLatch(1);
    private long sampledNanos = System.nanoTime();
    private long usedNanos = SYSTEM.getProcessCpuTime();
    private CoreTimes times = CoreTimes.NONE;
    private volatile double freeShare;
    private volatile boolean batchesNeedTheCores;
    private volatile Future<?> rehearsal = CompletableFuture.completedFuture(null);
    private volatile List<Integer> keptForRequests = List.of();

    /**
     * @param sharing how many nodes share the machine
     * @param placeThreads whether threads may be confined to some of the cores
     */
    public FreeTime(Gathering gathering, int sharing, boolean placeThreads, WorkerPriority priority) {
        this.gathering = gathering;
        compiler = new CompilerPriority(priority::applyToCompiler);
        share = (double) available / sharing;
        yielding = new Yielding(share);
        Thread.ofPlatform().name("free-time").daemon().start(() -> watch(placeThreads && !limited));
    }

    /** The share of the node's processor time that was free in the last second. */
    public double freeShare() {
        return freeShare;
    }

    /** Whether workers of any node on this machine are busy, and little time is idle. */
    public boolean batchesNeedTheCores() {
        return batchesNeedTheCores;
    }

    /** Whether the node has had so much work that its code is compiled. */
    public boolean isWarm() {
        return compiler.isWarm();
    }

    /** A rehearsal's threads have the names of the node's own. Their work must not count, so no thread is placed meanwhile. */
    public void overlookThreadsUntil(Future<?> end) {
        rehearsal = end;
    }

    @Override
    public boolean yieldingPays() {
        return yielding.pays();
    }

    @Override
    public boolean onRequestCore() {
        List<Integer> kept = keptForRequests;
        return !kept.isEmpty() && kept.contains(Affinity.currentCore());
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void watch(boolean placeThreads) {
        try (CoreClaims claims = new CoreClaims(CLAIMS, placeThreads ? allowed : List.of())) {
            ThreadPlacement placement = new ThreadPlacement(claims, allowed, share);
            while (!closed.await(PERIOD.toMillis(), TimeUnit.MILLISECONDS)) {
                try {
                    sample(placement);
                } catch (IOException e) {
                    LOG.warn("threads stay where they are, since a file cannot be used: {}", e.toString());
                }
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private void sample(ThreadPlacement placement) throws IOException {
        long elapsed = System.nanoTime() - sampledNanos;
        long used = SYSTEM.getProcessCpuTime() - usedNanos;
        sampledNanos += elapsed;
        usedNanos += used;
        CoreTimes before = times;
        if (Scheduler.IS_LINUX) times = CoreTimes.read(Path.of("/proc/stat"));
        double unused = 1 - used / ((limited ? share : available) * elapsed);
        freeShare = Math.min(times.idleSince(before, allowed), unused);
        gathering.review(freeShare, share, elapsed);
        double idle = times.idleSince(before, allowed);
        batchesNeedTheCores = idle < AMPLE_IDLE && times.leftSince(before, allowed) - idle > MIN_BATCH_SHARE;
        boolean crowded = times.leftSince(before, allowed) < MIN_LEFT;
        ThreadPlacement.Use use = rehearsal.isDone() ? placement.use(elapsed) : ThreadPlacement.Use.NONE;
        boolean contested = times.leftSince(before, placement.requestCores()) < MIN_LEFT_BESIDE_REQUESTS
                && placement.shareUsed(use) < MIN_OWN_SHARE;
        yielding.review(idle, use.workers());
        compiler.review(use.workers());
        placement.place(crowded || contested ? ThreadPlacement.Use.NONE : use);
        keptForRequests = placement.requestCores();
    }
}
