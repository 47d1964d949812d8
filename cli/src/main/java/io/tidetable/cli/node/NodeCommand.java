package io.tidetable.cli.node;

import io.tidetable.gateway.Gateway;
import io.tidetable.node.Server;
import io.tidetable.node.jobs.RestartSignal;
import io.tidetable.node.memory.OutOfMemoryExit;
import io.tidetable.node.process.QueuedOutput;
import io.tidetable.tools.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidetable node}. */
@Command(
        name = "node",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Runs one node in the foreground. A new cluster's nodes wait for 'tidetable found'.",
            "SIGTERM stops it once other nodes have its partitions and copies. SIGUSR1 stops it for a restart: its disk keeps the copies."
                    + " It exits with 1 if handover-limit passes first.",
            "Each flag is also a key of the settings file (memory-limit = 8GiB) and a variable (TIDETABLE_NODE_MEMORY_LIMIT)."
                    + " Flags override variables, which override the file."
        })
public final class NodeCommand implements Callable<Integer> {

    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
    private static final Duration CLOSE = Gateway.LAST_ANSWERS.plusSeconds(5);

    @Option(names = "--config", paramLabel = "FILE", description = "A settings file.")
    Optional<Path> file = Optional.empty();

    @Mixin
    final NodeSettings flags = new NodeSettings();

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Override
    public Integer call() throws IOException {
        NodeSettings settings = NodeSettings.of(file, Settings.ofFlags(command, "flags"));
        settings.dataFolder().chooseNativeFolder();
        return serve(new Server(settings.config(), settings.asParent()), settings.shared.handoverLimit);
    }

    static int serve(Server server, Duration handover) throws IOException {
        prepareProcess();
        CountDownLatch closed = new CountDownLatch(1);
        AtomicBoolean returning = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server, handover, returning.get(), closed)));
        RestartSignal.handle(() -> {
            returning.set(true);
            Runtime.getRuntime().exit(0);
        });
        try {
            server.run();
        } finally {
            closed.countDown();
        }
        return 0;
    }

    /** A stop with a full handover is a success, though Java would exit with the signal's number. */
    private static void stop(Server server, Duration handover, boolean returning, CountDownLatch closed) {
        if (closed.getCount() == 0) return;
        // The stop itself may hang, as when nobody reads the log.
        CompletableFuture.delayedExecutor(handover.plus(CLOSE).toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                .execute(() -> QueuedOutput.halt(1));
        try {
            boolean handedOver = server.stop(handover, returning);
            QueuedOutput.halt(closed.await(CLOSE.toNanos(), TimeUnit.NANOSECONDS) && handedOver ? 0 : 1);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    static void prepareProcess() {
        QueuedOutput.install();
        Thread.setDefaultUncaughtExceptionHandler(NodeCommand::die);
        OutOfMemoryExit.install();
    }

    /** A process that has lost a thread to an error of the JVM would keep its ports and serve nobody. */
    static void die(Thread thread, Throwable cause) {
        try {
            LOG.error("thread {} failed", thread.getName(), cause);
        } finally {
            if (cause instanceof VirtualMachineError && !OutOfMemoryExit.endedThreadOfJob(cause)) QueuedOutput.halt(1);
        }
    }
}
