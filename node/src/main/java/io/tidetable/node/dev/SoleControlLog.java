package io.tidetable.node.dev;

import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.VoterCandidates;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The control log of a development server. Its one node always leads, and a record is committed once it is on that node's disk. */
public final class SoleControlLog implements ControlLog.Owned {
    private record Audience(Listener listener, Executor executor) {}

    private final String node;
    private final Consumer<Throwable> failed;

    /** Only this thread uses the fields below. */
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("control-log").daemon().factory());

    private final Machine machine;
    private final RecordFile file;
    private @Nullable Audience audience;
    private boolean broken;

    /** @param failed is told if a record cannot be saved. No further record commits then. */
    public SoleControlLog(String node, Path folder, Machine machine, Consumer<Throwable> failed) throws IOException {
        this.node = node;
        this.machine = machine;
        this.failed = failed;
        file = new RecordFile(folder.resolve("sole.log"));
        List<byte[]> saved = file.read();
        if (!saved.isEmpty()) machine.restore(saved.getFirst());
        saved.stream().skip(1).forEach(machine::apply);
        file.restart(machine.snapshot());
    }

    @Override
    public boolean hasOneNode() {
        return true;
    }

    @Override
    public void listen(Listener listener, Executor executor) {
        writer.execute(() -> {
            audience = new Audience(listener, executor);
            lead();
        });
    }

    @Override
    public void propose(byte[] record) {
        writer.execute(() -> {
            if (broken) return;
            try {
                file.append(record);
                machine.apply(record);
                tell(listener -> listener.committed(record));
                if (file.hasOutgrownFirstRecord()) file.restart(machine.snapshot());
            } catch (IOException | RuntimeException e) {
                broken = true;
                failed.accept(e);
            }
        });
    }

    /** There is nobody to take over, so the same node starts a new lead. */
    @Override
    public void resignFor(List<String> nodes) {
        writer.execute(() -> {
            tell(Listener::following);
            lead();
        });
    }

    private void lead() {
        Machine copy = machine.copy();
        tell(listener -> listener.leading(copy));
    }

    private void tell(Consumer<Listener> news) {
        Audience now = audience;
        if (now != null) now.executor.execute(() -> news.accept(now.listener));
    }

    @Override
    public OptionalLong unconfirmedNanos() {
        return OptionalLong.of(0);
    }

    @Override
    public void gone(String other) {}

    @Override
    public void extendLoyalty(Duration extra) {}

    @Override
    public void candidates(VoterCandidates nodes) {}

    @Override
    public List<String> voters() {
        return List.of(node);
    }

    @Override
    public void retire(String other, Runnable saved) {
        saved.run();
    }

    @Override
    public List<String> retired() {
        return List.of();
    }

    @Override
    public String problem() {
        return "";
    }

    @Override
    public void close() {
        writer.close();
    }
}
