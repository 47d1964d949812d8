package io.tidetable.client.internal.admin;

import io.tidetable.client.Futures;
import io.tidetable.client.Jobs;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.jobs.JobClients;
import io.tidetable.client.internal.jobs.JointStatus;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.jobs.NamedJob;
import io.tidetable.wire.jobs.NewJob;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Each call makes at most one change to the directory, which the nodes then carry out. So a caller may die at any point. */
public final class JobDeploys implements Jobs {
    private static final Duration START_LIMIT = Duration.ofMinutes(2);
    private static final Duration CHECK_LIMIT = Duration.ofMinutes(1);

    /** For what is worth a wait but may never come: fresh reads, and a node's word that it has deleted a job. */
    private static final Duration COURTESY = Duration.ofSeconds(10);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final int USUAL_PARTITIONS = 256;
    private static final int MIN_PARTITIONS_PER_NODE = 16;
    private static final int USUAL_MEMORY_DIVISOR = 8;

    private final JobClients jobs;
    private final Tidetable main;
    private final Dispatcher dispatcher;
    private final ClientAdmin admin;

    /** @param dispatcher main's */
    public JobDeploys(JobClients jobs, Dispatcher dispatcher) {
        this.jobs = jobs;
        this.dispatcher = dispatcher;
        main = jobs.main();
        admin = (ClientAdmin) main.admin();
    }

    @Override
    public void deploy(String name, Deployment deployment, JobResources resources) {
        Optional<String> problem = JobDirectory.nameProblem(name);
        if (problem.isPresent()) throw RefusedException.invalid(problem.get());
        Optional<NamedJob> listed = current(name);
        if (name.equals(JobDirectory.MAIN)) {
            if (!resources.equals(JobResources.DEFAULTS))
                throw RefusedException.invalid(
                        "the partitions, memory and workers of the job main come from the nodes' settings");
            admin.deploy(deployment);
            return;
        }
        if (listed.isEmpty()) add(name, deployment, resources);
        else replace(listed.get(), deployment, resources);
        awaitServing(name);
        if (listed.isEmpty()) reach(name).admin().awaitStarts();
    }

    @Override
    public void resize(String name, JobResources resources) {
        if (name.equals(JobDirectory.MAIN))
            throw RefusedException.invalid(
                    "the partitions, memory and workers of the job main come from the nodes' settings");
        resize(required(name), resources);
    }

    @Override
    public void remove(String name) {
        if (name.equals(JobDirectory.MAIN))
            throw RefusedException.invalid("the job main holds the list of the other jobs, and cannot be removed");
        long number = required(name).number();
        change(new JobChange.Remove(number));
        within(
                COURTESY,
                () -> rooms().stream()
                        .map(room -> room.thenApply(Reply.Room::jobs).exceptionally(unreachable -> List.of()))
                        .noneMatch(present -> present.join().contains(number)));
    }

    private void add(String name, Deployment deployment, JobResources asked) {
        if (deployment.keepsJar()) throw RefusedException.invalid("there is no job '" + name + "' yet, so name a jar");
        if (!deployment.droppedParameters().isEmpty())
            throw RefusedException.invalid("there is no job '" + name + "' yet, so it has no parameter to drop");
        JobSpec first = deployment.job();
        ClientAdmin.checkSize(first);
        List<Reply.Room> rooms = rooms().stream().map(Futures::await).toList();
        var usual = new JobResources(
                Math.max(USUAL_PARTITIONS, MIN_PARTITIONS_PER_NODE * rooms.size()),
                Math.max(JobResources.MIN_MEMORY_BYTES, least(rooms, Reply.Room::limitBytes) / USUAL_MEMORY_DIVISOR),
                JobResources.UNSET);
        JobResources resources = asked.orElse(usual);
        Optional<String> problem = resources.problem();
        if (problem.isPresent()) throw RefusedException.invalid(problem.get());
        var check = new NodeCall<>(
                dispatcher, Reply.CheckedJob.class, id -> new Request.CheckJob(id, first, resources.memoryBytes()));
        JobNames names = dispatcher
                .await(() -> dispatcher.submit(check.taking(CHECK_LIMIT.dividedBy(2)), CHECK_LIMIT, false))
                .names();
        var job = new NewJob(name, resources, names);
        admin.change(id -> new AdminRequest.AddJob(id, job, first, least(rooms, Reply.Room::spareBytes)), CHECK_LIMIT);
        awaitStart(name);
    }

    /** The new version may need the new memory, so that comes first. A deploy that is refused changes nothing. */
    private void replace(NamedJob job, Deployment deployment, JobResources asked) {
        resize(job, asked);
        awaitStart(job.name());
        try {
            reach(job.name()).admin().deploy(deployment);
        } catch (RefusedException e) {
            if (!asked.orElse(job.resources()).equals(job.resources()))
                change(new JobChange.Resize(job.number(), job.resources(), spareBytes()));
            throw e;
        }
    }

    private void resize(NamedJob job, JobResources asked) {
        JobResources wanted = asked.orElse(job.resources());
        if (!wanted.equals(job.resources())) change(new JobChange.Resize(job.number(), wanted, spareBytes()));
    }

    @Override
    public void rollBack(String name, Collection<Duty> dropped) {
        reach(name).admin().rollBack(dropped);
        awaitServing(name);
    }

    @Override
    public void undoRollBack(String name, Collection<Duty> dropped) {
        reach(name).admin().undoRollBack(dropped);
        awaitServing(name);
    }

    @Override
    public List<JobStatus> list() {
        try {
            return Futures.await(main.status()).jobs();
        } catch (RefusedException refusal) {
            if (refusal.reason() != Refusal.FORBIDDEN) throw refusal;
            List<JobStatus> named = Futures.await(main.refresh().thenCompose(done -> JointStatus.ofNamed(jobs)));
            if (named.isEmpty()) throw refusal;
            return named;
        }
    }

    @Override
    public void pause(String name) {
        reach(name).admin().setPaused(true);
    }

    @Override
    public void resume(String name) {
        reach(name).admin().setPaused(false);
    }

    /** A job that crashes may have no process just now, and the call that is to follow may be its cure. */
    private Tidetable reach(String name) {
        return patiently(() -> main.job(name));
    }

    private void awaitStart(String name) {
        if (!within(START_LIMIT, () -> !patiently(() -> required(name)).isStarting()))
            throw new OutcomeUnknownException(
                    "job '" + name
                            + "' is listed, but has not started yet. The nodes go on trying, and their logs say why."
                            + " To give it up, remove the job",
                    null);
    }

    private void awaitServing(String name) {
        Session session;
        try {
            session = reach(name).session();
            patiently(session::sync);
        } catch (RefusedException e) {
            throw new OutcomeUnknownException(
                    "job '" + name + "' has been switched, but does not serve yet: " + e.getMessage(), null);
        }
        // An account without the read right gets no status.
        within(
                COURTESY,
                () -> main.status(name)
                        .thenApply(status -> status.serving()
                                || status.jobs().stream()
                                        .anyMatch(job -> job.state().equals(JobStatus.PAUSED)))
                        .exceptionally(unknown -> true)
                        .join());
    }

    private Optional<NamedJob> current(String name) {
        Futures.await(main.refresh());
        return jobs.directory().named(name);
    }

    private NamedJob required(String name) {
        return current(name).orElseThrow(() -> jobs.unknownJob(name));
    }

    private void change(JobChange change) {
        admin.change(
                id -> new AdminRequest.ChangeJob(id, change),
                dispatcher.options().timeout());
    }

    private long spareBytes() {
        return least(rooms().stream().map(Futures::await).toList(), Reply.Room::spareBytes);
    }

    private List<CompletableFuture<Reply.Room>> rooms() {
        return main.map().nodes().stream()
                .map(node -> dispatcher.submit(
                        new NodeCall<>(dispatcher, Reply.Room.class, Request.GetRoom::new).onlyTo(node.address())))
                .toList();
    }

    private static long least(List<Reply.Room> rooms, ToLongFunction<Reply.Room> figure) {
        return rooms.stream().mapToLong(figure).min().orElse(0);
    }

    private static <T> T patiently(Supplier<T> call) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return call.get();
            } catch (RefusedException e) {
                if (!Call.passes(e.reason()) || System.nanoTime() - startNanos > START_LIMIT.toNanos()) throw e;
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    private static boolean within(Duration limit, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > limit.toNanos()) return false;
            LockSupport.parkNanos(POLL.toNanos());
        }
        return true;
    }
}
