package io.tidetable.node.jobs;

import io.netty.channel.Channel;
import io.tidetable.client.Futures;
import io.tidetable.client.Operator;
import io.tidetable.client.TidetableException;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.gateway.Gateway;
import io.tidetable.gateway.http.PostedBatches;
import io.tidetable.node.feeds.FeedSources;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A node's own process. It runs the job main and the gateway of all jobs, and keeps a child for each named job. */
public final class ParentRole implements ProcessRole {
    private final OwnProcess node;
    private final NodeShare share;
    private final Gateway gateway;
    private final Children children;
    private final JobsNeeds needs;
    private final Trials trials;
    private final MainGuard guard;

    /** It closes the gateway when it is closed. */
    public ParentRole(OwnProcess node, NodeShare share, Gateway gateway) throws IOException {
        this.node = node;
        this.share = share;
        this.gateway = gateway;
        trials = new Trials(node.folder());
        guard = new MainGuard(node, trials);
        children = new Children(node, share, this::postedTo);
        needs = new JobsNeeds(children::areNone, this::statusOfAllJobs);
    }

    /** Passes a new connection on to the job of that number. On the connection's loop. */
    public void handOff(Channel client, long job) {
        children.processOf(job).ifPresentOrElse(child -> SocketHandoff.give(client, child.pid()), () -> {
            var _ = client.close();
        });
    }

    @Override
    public LoadGuard loadGuard() {
        return guard;
    }

    /** A jar that runs already has been accepted, perhaps by an earlier release or in a backup. So has that of a rollback. */
    @Override
    public void check(NextVersion next) {
        boolean newJar = node.outline()
                .get()
                .filter(own -> Arrays.equals(own.job().spec().jar(), next.job().jar()))
                .isEmpty();
        if (next.kind() == NextVersion.Kind.DEPLOY && newJar) MainGuard.refuseNativeCode(next.job());
    }

    @Override
    public NameRegistry names() {
        return NameRegistry.NONE;
    }

    @Override
    public OtherJobs otherJobs() {
        return needs;
    }

    @Override
    public Optional<Reply> objection(AdminRequest.Retire retire) {
        return needs.objection(retire);
    }

    @Override
    public List<Sources.Posted> posted() {
        return postedTo(JobDirectory.MAIN_NUMBER);
    }

    @Override
    public List<Problem> problems() {
        return children.problems();
    }

    @Override
    public List<String> fullPorts() {
        return gateway.fullPorts();
    }

    @Override
    public Reply answer(Request.ForProcess request) {
        Optional<String> obstacle = SocketHandoff.obstacle();
        if (obstacle.isPresent())
            return new Reply.Refused(
                    request.id(),
                    Refusal.INVALID,
                    "node %s cannot run named jobs: %s".formatted(node.id(), obstacle.get()));
        if (request instanceof Request.CheckJob check) return check(check);
        return new Reply.Room(
                request.id(),
                share.memoryBytes(),
                share.memoryBytes() - node.memory().neededBytes(),
                children.present());
    }

    /** The children would end with this process, so it lives with the thread. */
    @Override
    public void leftRunning(CompletableFuture<?> idle) {}

    @Override
    public CompletableFuture<?> beginStop(boolean returning) {
        guard.close();
        CompletableFuture<Boolean> processes =
                children.endAll(returning ? RestartSignal::send : ProcessHandle::destroy);
        return CompletableFuture.runAsync(
                () -> needs.awaitRelease(node.id(), returning, processes), Thread::startVirtualThread);
    }

    @Override
    public void close() {
        guard.close();
        children.close();
        gateway.close();
    }

    private Optional<Status> statusOfAllJobs() {
        try (Operator client = Operator.of(node.clients().apply(node.address()))) {
            return Optional.of(Futures.await(client.status()));
        } catch (TidetableException _) {
            return Optional.empty();
        }
    }

    private Reply check(Request.CheckJob check) {
        try {
            Catalog catalog = trials.run(check.job(), true, check.memoryBytes());
            FeedSources.requireUpstreams(
                    catalog.feeds().followed(), catalog, node.clients().apply(node.address()));
            return new Reply.CheckedJob(check.id(), catalog.names());
        } catch (IllegalArgumentException e) {
            return new Reply.Refused(check.id(), Refusal.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private List<Sources.Posted> postedTo(long job) {
        List<PostedBatches.Batch> waiting = gateway.posted().waiting();
        long now = System.nanoTime();
        return waiting.stream()
                .filter(batch -> batch.job() == job)
                .map(batch -> new Sources.Posted(
                        batch.source(), batch.stream(), batch.from(), batch.to(), now - batch.arrivalNanos()))
                .toList();
    }
}
