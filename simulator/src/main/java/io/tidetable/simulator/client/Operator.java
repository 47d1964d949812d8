package io.tidetable.simulator.client;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.view.Problem;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Asks for status and sends admin commands. */
public final class Operator {
    private final Clients clients;
    private final Connections connections;
    private final Set<Server> drained = new HashSet<>();
    private int jobVersion = 1;
    private boolean deploying;

    public Operator(Clients clients) {
        this.clients = clients;
        this.connections = new Connections(clients);
    }

    /** Asks the true leader, so that the answer is not an old one. There may be no answer. */
    public void status(Consumer<Status> then) {
        clients.world
                .control
                .leader()
                .ifPresent(leader -> connections.call(leader, Request.GetStatus::new, answer -> {
                    if (answer.reply() instanceof Reply.StatusReport report
                            && clients.world.control.leader().equals(Optional.of(leader))) then.accept(report.status());
                }));
    }

    public void deploy() {
        if (deploying) return;
        deploying = true;
        int version = ++jobVersion;
        History history = clients.history;
        history.maybeDeployed.add(version);
        connections.call(
                clients.anyServer(),
                id -> new AdminRequest.Deploy(id, LedgerJob.deployment(LedgerJob.version(version))),
                answer -> {
                    deploying = false;
                    if (answer.reply() instanceof Reply.Unknown) return;
                    history.maybeDeployed.remove(version);
                    if (answer.reply() instanceof Reply.Done) history.deployedAt.put(version, clients.world.now());
                });
    }

    /** Where too few nodes would be left for a drain, a hand-over moves the same partitions. */
    public void drain(Server node, boolean draining) {
        if (draining) drained.add(node);
        else drained.remove(node);
        connections.call(clients.anyServer(), id -> new AdminRequest.Drain(id, node.name, draining), answer -> {
            if (answer.reply() instanceof Reply.Refused refused
                    && refused.reason() == Refusal.INVALID
                    && drained.contains(node)) handOver(node);
        });
    }

    /** As at SIGTERM. Undoing a drain ends it too. */
    public void handOver(Server node) {
        connections.call(node, id -> new AdminRequest.HandOver(id, node.name), _ -> {});
    }

    /** As at SIGUSR1. */
    public void handOverForRestart(Server node) {
        connections.call(node, id -> new AdminRequest.HandOver(id, node.name, true), _ -> {});
    }

    public void retire(Server node) {
        connections.call(clients.anyServer(), id -> new AdminRequest.Retire(id, node.name), _ -> {});
    }

    public void finalizeUpgrade() {
        connections.call(clients.anyServer(), AdminRequest.FinalizeUpgrade::new, _ -> {});
    }

    public void acceptReplay() {
        connections.call(clients.anyServer(), AdminRequest.AcceptReplay::new, _ -> {});
    }

    public void acceptClockIfAsked() {
        status(status -> {
            if (status.problemCodes().contains(Problem.Code.CLOCK_BEHIND))
                connections.call(clients.anyServer(), AdminRequest.AcceptClock::new, _ -> {});
        });
    }
}
