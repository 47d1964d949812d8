package io.tidetable.node.rehearsal;

import io.tidetable.core.Node;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.VoterCandidates;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One scratch node's control log. The first node always leads, and a record is committed once that node has it in memory. */
public final class ScratchLog implements ControlLog {
    private final List<String> voters;
    private final boolean leads;
    private final Machine machine = Node.newMachine();
    private Consumer<Consumer<Listener>> audience = _ -> {};

    public ScratchLog(String node, List<String> voters) {
        this.voters = voters;
        leads = node.equals(voters.getFirst());
    }

    @Override
    public int leastFounders() {
        return voters.size();
    }

    @Override
    public synchronized void listen(Listener listener, Executor executor) {
        if (!leads) return;
        audience = news -> executor.execute(() -> news.accept(listener));
        lead();
    }

    @Override
    public synchronized void propose(byte[] record) {
        machine.apply(record);
        audience.accept(listener -> listener.committed(record));
    }

    /** The same node starts a new lead, which aborts the running epoch. */
    @Override
    public synchronized void resignFor(List<String> nodes) {
        audience.accept(Listener::following);
        lead();
    }

    private void lead() {
        Machine copy = machine.copy();
        audience.accept(listener -> listener.leading(copy));
    }

    @Override
    public OptionalLong unconfirmedNanos() {
        return OptionalLong.of(0);
    }

    @Override
    public void gone(String node) {}

    @Override
    public void extendLoyalty(Duration extra) {}

    @Override
    public void candidates(VoterCandidates nodes) {}

    @Override
    public List<String> voters() {
        return voters;
    }

    @Override
    public void retire(String node, Runnable saved) {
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
}
