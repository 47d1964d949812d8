package io.tidetable.simulator.world;

import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.LeadDeadline;
import io.tidetable.core.spi.cluster.VoterCandidates;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's view of the {@link ControlGroup}. It may believe that it leads when it no longer does. */
final class ControlMember implements ControlLog {
    /** One spell as leader. */
    private static final class Lead {
        long confirmedAt;
    }

    final Server server;
    final long startedAt;
    final LeadDeadline deadline = new LeadDeadline();
    long extraLoyaltyNanos;
    private @Nullable Listener listener;
    private Executor executor = Runnable::run;
    private boolean believesItLeads;
    private Lead latest = new Lead();
    private @Nullable Lead heard;

    ControlMember(Server server) {
        this.server = server;
        this.startedAt = server.world.now();
    }

    @Override
    public void listen(Listener listener, Executor executor) {
        this.listener = listener;
        this.executor = executor;
        believesItLeads = false;
        if (group().leads(this)) lead(group().copy());
    }

    @Override
    public void propose(byte[] record) {
        group().propose(this, group().rewriting.apply(record));
    }

    @Override
    public OptionalLong unconfirmedNanos() {
        if (heard == null || heard.confirmedAt == 0) return OptionalLong.empty();
        return OptionalLong.of(server.world.now() - heard.confirmedAt);
    }

    @Override
    public void keepLead(Duration time) {
        if (group().leads(this)) deadline.renew(time);
    }

    @Override
    public void resignFor(List<String> nodes) {
        if (group().leads(this)) group().handOver(nodes);
    }

    /** A leader whose node has only begun a new incarnation is deposed too. */
    @Override
    public void gone(String node) {
        boolean led =
                group().leader().filter(leader -> leader.name.equals(node)).isPresent();
        if (led && group().voters().contains(server)) group().depose();
    }

    @Override
    public void extendLoyalty(Duration extra) {
        extraLoyaltyNanos = extra.toNanos();
    }

    @Override
    public void candidates(VoterCandidates nodes) {
        if (group().leads(this)) group().voters.nominate(nodes);
    }

    @Override
    public List<String> voters() {
        return group().voters.names();
    }

    @Override
    public void retire(String node, Runnable saved) {
        group().voters.retire(server.world.serverAt(node));
        server.retiredNames.add(node);
        saved.run();
    }

    @Override
    public List<String> retired() {
        return List.copyOf(server.retiredNames);
    }

    @Override
    public String problem() {
        return group().voters.problem();
    }

    boolean alive() {
        return equals(server.member());
    }

    void lead(Machine copy) {
        follow();
        believesItLeads = true;
        Lead lead = new Lead();
        latest = lead;
        confirm();
        tell(to -> {
            heard = lead;
            to.leading(copy);
        });
    }

    /** Call only while it is the true leader. */
    void confirm() {
        if (group().voters.hasQuorum(this)) latest.confirmedAt = server.world.now();
    }

    void follow() {
        if (believesItLeads) tell(Listener::following);
        believesItLeads = false;
    }

    void committed(byte[] record) {
        tell(to -> to.committed(record));
    }

    private void tell(Consumer<Listener> news) {
        Listener current = listener;
        if (current != null) executor.execute(() -> news.accept(current));
    }

    private ControlGroup group() {
        return server.world.control;
    }
}
