package io.tidetable.tools.settings;

import com.sun.management.OperatingSystemMXBean;
import io.tidetable.node.ServerConfig;
import io.tidetable.node.memory.MemoryLimits;
import io.tidetable.node.port.ClientLimits;
import io.tidetable.node.threads.WorkerPriority;
import io.tidetable.storage.io.DiskIo;
import io.tidetable.tools.settings.FoundingSettings.JobCheck;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The settings that all nodes of a cluster can have in common. {@code cluster start} passes them on. */
public final class SharedSettings {
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    @Option(names = "--tls", description = "Demand TLS and credentials on loopback too, as is always done beyond it.")
    public boolean tls;

    @Option(
            names = "--memory-limit",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description =
                    "Memory for a node's whole process. Input is pushed back on at 85%% of it. Default: 95%% of the machine's.")
    Optional<Long> memoryLimitBytes = Optional.empty();

    @Option(
            names = "--row-memory-limit",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description = "Push back on input already when a node's rows take this much.")
    Optional<Long> rowMemoryLimitBytes = Optional.empty();

    @Option(
            names = "--disk-io",
            paramLabel = "direct|buffered",
            description = "Whether the store bypasses the page cache. Default: direct.")
    public DiskIo diskIo = DiskIo.DIRECT;

    @Option(
            names = "--nodes-per-machine",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "How many nodes share this machine; the defaults for memory and threads are divided by it.")
    int sharing = 1;

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "Threads for batch work. Default: one a core.")
    Optional<Integer> workers = Optional.empty();

    @Option(
            names = "--worker-priority",
            paramLabel = "normal|low|idle",
            description = "How far workers yield to reads and updates.")
    WorkerPriority workerPriority = WorkerPriority.IDLE;

    @Option(
            names = "--place-threads",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether a busy node keeps its request threads on cores of their own. Default: true.")
    boolean placeThreads = true;

    @Option(
            names = "--network-threads",
            paramLabel = "N",
            converter = Units.Count.class,
            description =
                    "Threads for Java, HTTP and Redis clients, and as many for bulk traffic. Default: one for four cores.")
    Optional<Integer> networkThreads = Optional.empty();

    @Option(
            names = "--gateway-round",
            paramLabel = "TIME",
            converter = Units.TimeOrZero.class,
            description =
                    "A node that is short of processor time gathers requests for a third of this; 0s for never. Default: 3ms.")
    Duration gatewayRound = Duration.ofMillis(3);

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "Connections on a node's client port.")
    int connections = ClientLimits.DEFAULTS.connections();

    @Option(
            names = "--max-gateway-connections",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "Connections on a node's HTTP port, and as many on its Redis port.")
    int gatewayConnections = ClientLimits.DEFAULTS.gatewayConnections();

    @Option(
            names = "--max-in-flight",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "Unanswered requests on one connection.")
    int inFlight = ClientLimits.DEFAULTS.inFlight();

    @Option(
            names = "--client-buffer-size",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description =
                    "Memory for large requests on their way in, and as much for unread replies. Default: 256MiB, or less under a memory-limit of 3GiB.")
    Optional<Long> clientBufferBytes = Optional.empty();

    @Option(
            names = "--handover-limit",
            paramLabel = "TIME",
            converter = Units.TimeOrZero.class,
            description = "How long a stop waits for partitions to move; 0s stops at once.")
    public Duration handoverLimit = Duration.ofSeconds(30);

    @Mixin
    public final FoundingSettings founding = new FoundingSettings();

    @Mixin
    public final TuningSettings tuning = new TuningSettings();

    /** @throws IllegalArgumentException with the cause, if a node would not start with these */
    public void check(boolean isNewCluster) throws IOException {
        founding.founding(isNewCluster ? JobCheck.DEPLOYS : JobCheck.NONE);
        tuning.tuning(memoryLimits());
    }

    public ServerConfig.Threads threads() {
        // One long task must not hold up all others, so a node has two workers wherever it can use two cores.
        return new ServerConfig.Threads(
                sharing,
                workers.orElse(Math.min(CORES, Math.max(2, Math.ceilDiv(CORES, sharing)))),
                placeThreads,
                workerPriority,
                networkThreads.orElse(Math.ceilDiv(CORES, 4 * sharing)),
                gatewayRound);
    }

    public ClientLimits clientLimits() {
        return new ClientLimits(
                connections,
                gatewayConnections,
                inFlight,
                clientBufferBytes.orElse(memoryLimits().plan().clientBufferBytes()));
    }

    /** However many nodes share a machine, each gets enough to hold some rows. */
    public MemoryLimits memoryLimits() {
        long share =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / sharing;
        return new MemoryLimits(
                memoryLimitBytes.orElse(Math.max(2 * MemoryLimits.MIN_PROCESS_BYTES, share / 20 * 19)),
                rowMemoryLimitBytes.orElse(Long.MAX_VALUE));
    }
}
