package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.JobVersion;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import io.tidetable.wire.OutputFloors;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.UnnamedChanges;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes operators' requests one at a time, and answers each when the control log has it. */
final class AdminDesk {
    private static final Logger LOG = LoggerFactory.getLogger(AdminDesk.class);
    private static final int MOST_WAITING = 8;

    private record Asked(Peer from, ToController.Forward forward) {
        Request.ForController request() {
            return forward.request() instanceof Request.Ticketed ticketed ? ticketed.request() : forward.request();
        }
    }

    private record Described(@Nullable Catalog catalog, String problem) {}

    private final LeaderContext context;
    private final Leases leases;
    private final Tickets tickets;
    private final Runnable acceptClock;
    private final IntToLongFunction lastOutputDeadline;
    private final Runnable wake;
    private final Deque<Asked> waiting = new ArrayDeque<>();
    private @Nullable Asked current;
    private List<Decision> prepared = List.of();
    private boolean proposed;

    /** The number of the last job that was found to need no upgrade. */
    private int checkedJob;

    AdminDesk(
            LeaderContext context,
            Leases leases,
            Runnable acceptClock,
            IntToLongFunction lastOutputDeadline,
            Runnable wake) {
        this.lastOutputDeadline = lastOutputDeadline;
        this.leases = leases;
        tickets = new Tickets(context.state());
        this.acceptClock = acceptClock;
        this.context = context;
        this.wake = wake;
    }

    void request(Peer from, ToController.Forward forward) {
        Asked asked = new Asked(from, forward);
        if (forward.request() instanceof Request.GetPurge get) answer(asked, progress(get));
        else if (forward.request() instanceof Request.GetTicket get) answer(asked, tickets.issue(get.id()));
        else if (waiting.size() < MOST_WAITING) waiting.add(asked);
        else
            answer(
                    asked,
                    new Reply.Refused(forward.request().id(), Refusal.BUSY, "too many admin requests are waiting"));
    }

    /**
     * What it returns must be proposed at once.
     *
     * @param slack whether the next tick is far off
     */
    List<Decision> next(boolean slack) {
        JobVersion running = context.state().job();
        if (checkedJob != running.number()) {
            Optional<Catalog> upgraded = TimerDates.upgraded(running.catalog());
            // Ahead of every request, so that no deploy is prepared for the same number.
            if (upgraded.isPresent()) return List.of(new Decision.Deploy(running.spec(), upgraded.get()));
            checkedJob = running.number();
        }
        // The request behind a held deploy may be what lets the batch end.
        if (current != null && !waiting.isEmpty() && isHeld()) putOff(current);
        if (current == null && !waiting.isEmpty() && (slack || !movesProducers(waiting.getFirst()))) {
            current = waiting.removeFirst();
            begin(current);
        }
        if (isHeld()) return List.of();
        List<Decision> decisions = prepared.stream().map(this::withFloors).toList();
        prepared = List.of();
        proposed = !decisions.isEmpty();
        return decisions;
    }

    /** Whether the prepared request is a deploy that must wait for the last piece of a stored batch. */
    private boolean isHeld() {
        return !prepared.isEmpty()
                && prepared.getFirst() instanceof Decision.Deploy deploy
                && context.state()
                        .arrears()
                        .batch()
                        .filter(batch -> !batch.suits(context.state().job(), deploy))
                        .isPresent();
    }

    /** Gives up a held deploy. Its client tries again for as long as it has time. */
    private void putOff(Asked asked) {
        String problem = "a batch of Kafka records is being applied in pieces, and this deploy changes the fields or"
                + " Kafka parameters of its source. Deploy when it has ended, or leave those as they are";
        answer(asked, new Reply.Refused(asked.request().id(), Refusal.BUSY, problem));
        prepared = List.of();
        current = null;
    }

    /** Only now is it certain that the running job commits no further record. */
    private Decision withFloors(Decision decision) {
        if (!(decision instanceof Decision.Deploy(JobSpec job, Catalog catalog))) return decision;
        return new Decision.Deploy(
                job, OutputFloors.raised(context.state().job().catalog(), catalog, lastOutputDeadline));
    }

    /** A tick that finds a producer between two nodes makes no read fresh. */
    private static boolean movesProducers(Asked asked) {
        Request request = asked.request();
        return request instanceof Request.HandOver || (request instanceof Request.Drain drain && drain.draining());
    }

    private void begin(Asked asked) {
        Optional<Reply> settled =
                asked.forward.request() instanceof Request.Ticketed call ? tickets.settled(call) : Optional.empty();
        if (settled.isEmpty()) {
            prepare(asked);
            return;
        }
        leases.whenKnownToAll(() -> answer(asked, settled.get()));
        current = null;
        context.after(0, wake);
    }

    private void prepare(Asked asked) {
        ClusterState state = context.state();
        switch (asked.request()) {
            case Request.Deploy(long _, JobSpec job) ->
                deploy(asked, job, List.of(), state.job().catalog());
            case Request.DeployDropping(long _, JobSpec job, List<String> dropped) ->
                deploy(asked, job, dropped, state.job().catalog());
            case Request.ChangeParameters change
            when change.version() != Request.ChangeParameters.ANY
                    && change.version() != state.job().number() ->
                refuse(asked, "job version " + state.job().number() + " has been deployed meanwhile: run this again");
            case Request.ChangeParameters change ->
                deploy(
                        asked,
                        new JobSpec(state.job().spec().jar(), change.parameters()),
                        change.dropped(),
                        state.job().catalog());
            case Request.RestoreJob(long _, JobSpec job, Catalog backup) ->
                deploy(
                        asked,
                        job,
                        List.of(ParameterChange.ALL),
                        RestoredCatalog.of(state.job().catalog(), backup));
            case Request.Drain(long _, String node, boolean draining)
            when draining -> drain(asked, node, new Decision.Vacate(node, true));
            case Request.Drain undo
            when !state.knows(undo.node()) -> refuse(asked, "there is no node named '" + undo.node() + "'");
            case Request.Drain undo -> prepared = List.of(new Decision.Vacate(undo.node(), false));
            case Request.HandOver(long _, String node) -> drain(asked, node, new Decision.Drain(node, true));
            case Request.AcceptClock _ -> {
                acceptClock.run();
                done(asked);
                context.after(0, wake);
            }
            case Request.GetKeyFields _ -> findKeyFields(asked);
            case Request.AcceptReplay _ -> prepared = List.of(new Decision.AcceptReplay());
            case Request.Purge purge
            when purge.epoch() > state.wholeEpoch() -> refuse(asked, "epoch " + purge.epoch() + " has not committed");
            case Request.Purge purge
            when purge.epoch() <= state.purges().wanted() -> {
                done(asked);
                context.after(0, wake);
            }
            case Request.Purge _ -> prepared = List.of(new Decision.Purge());
            case Request.GetStatus _,
                    Request.GetPurge _,
                    Request.GetTicket _,
                    Request.Ticketed _,
                    Request.GetJob _,
                    Request.Retire _ -> refuse(asked, "this is not for the controller");
        }
    }

    /** Loading the job runs its code, which may hang or fail, so other requests do not wait for it. */
    private void findKeyFields(Asked asked) {
        JobVersion job = context.state().job();
        int partitions = context.state().partitions();
        long id = asked.request().id();
        Supplier<Reply> work = () -> {
            try {
                return new Reply.KeyFields(
                        id,
                        context.ports()
                                .engine()
                                .load(job.spec(), job.catalog(), partitions)
                                .keyFields());
            } catch (IllegalArgumentException e) {
                return new Reply.Refused(id, Refusal.UNAVAILABLE, String.valueOf(e.getMessage()));
            }
        };
        context.ports().workers().runApart(work, context.whileLeading(reply -> answer(asked, reply)));
        current = null;
        context.after(0, wake);
    }

    private Reply progress(Request.GetPurge get) {
        ClusterState state = context.state();
        return get.epoch() <= state.purges().wanted()
                ? state.purgeProgress(get.id(), get.epoch())
                : new Reply.Refused(get.id(), Refusal.INVALID, "there has been no erasure " + get.epoch());
    }

    private void deploy(Asked asked, JobSpec given, List<String> dropped, Catalog previous) {
        JobVersion running = context.state().job();
        var change = new ParameterChange(running.spec().parameters(), given.parameters(), dropped);
        List<String> unknown = change.unknownDrops();
        if (given.jar().length > Limits.JAR_BYTES) refuse(asked, "a jar takes at most " + Limits.JAR_BYTES + " bytes");
        else if (!(asked.request() instanceof Request.RestoreJob)
                && change.result().stream()
                        .anyMatch(parameter -> parameter.name().equals(JobSpec.RESTORING)))
            refuse(
                    asked,
                    "a restore has not finished. Run it again, or give it up with --drop-param " + JobSpec.RESTORING);
        else if (!unknown.isEmpty()) refuse(asked, "the running job has no parameter " + unknown + " to drop");
        else {
            var job = new JobSpec(given.jar(), change.result());
            context.after(context.tuning().stallAfter().toNanos() * 5, () -> {
                if (prepared.isEmpty() && !proposed) refuse(asked, "the job did not finish defining itself");
                else if (asked.equals(current) && isHeld()) putOff(asked);
            });
            Supplier<Catalog> before =
                    asked.request() instanceof Request.RestoreJob ? () -> previous : withNamedChanges(running);
            describe(context, job, before, problem -> refuse(asked, change.explain(problem)), catalog -> {
                if (asked.equals(current)) prepared = List.of(new Decision.Deploy(job, catalog));
                wake.run();
            });
        }
    }

    /**
     * The running job's catalog, for a worker to get. Only now can the {@link UnnamedChanges} of an earlier release's job still be named.
     * Letters that a restore has brought cannot be told from that job's by their epochs, and may be another's.
     */
    private Supplier<Catalog> withNamedChanges(JobVersion running) {
        ClusterState state = context.state();
        if (running.catalog().sourceIndex(Catalog.DECLARED_ORDER) >= 0
                || state.streams().stream()
                        .anyMatch(each -> each.stream().name().startsWith(Restoring.STREAM_PREFIX)))
            return running::catalog;
        long firstEpoch = state.jobs().reversed().stream()
                .takeWhile(job -> job.spec().equals(running.spec()))
                .toList()
                .getLast()
                .firstEpoch();
        return () -> context.ports().engine().nameChanges(running.spec(), running.catalog(), firstEpoch);
    }

    private void drain(Asked asked, String node, Decision decision) {
        ClusterState state = context.state();
        if (state.member(node) == null) refuse(asked, "no node named '" + node + "' is up");
        else if (!state.canSpare(node)) refuse(asked, "three copies need three nodes that are not draining");
        else prepared = List.of(decision);
    }

    void decided() {
        if (proposed && current != null) done(current);
    }

    private void done(Asked asked) {
        if (asked.forward.request() instanceof Request.Ticketed call) tickets.used(call);
        LOG.info(
                "account '{}' did {}",
                asked.forward.account(),
                asked.request().getClass().getSimpleName());
        // Whoever is told of a deploy must not then be given the earlier job or schemas as current.
        leases.whenKnownToAll(() -> answer(asked, new Reply.Done(asked.request().id())));
        proposed = false;
        current = null;
    }

    private void refuse(Asked asked, String problem) {
        if (!asked.equals(current)) return;
        answer(asked, new Reply.Refused(asked.request().id(), Refusal.INVALID, problem));
        current = null;
    }

    private void answer(Asked asked, Reply reply) {
        context.send(asked.from, new ToMember.Answer(asked.forward.ticket(), reply));
    }

    /** Loads and checks a job, which may be the cure for one that holds all workers. */
    static void describe(
            LeaderContext context,
            JobSpec job,
            @Nullable Supplier<Catalog> before,
            Consumer<String> refused,
            Consumer<Catalog> accepted) {
        Supplier<Described> work = () -> {
            try {
                Catalog previous = before == null ? null : before.get();
                Catalog catalog = context.ports().engine().describe(job, previous);
                context.ports().sources().check(job.parameters(), catalog);
                // A first job's input may be set up after its cluster, and a refusal would halt the node.
                if (previous != null) context.ports().sources().probe(job.parameters(), catalog);
                return new Described(catalog, "");
            } catch (IllegalArgumentException e) {
                return new Described(null, String.valueOf(e.getMessage()));
            }
        };
        context.ports().workers().runApart(work, context.whileLeading(described -> {
            if (described.catalog == null) refused.accept(described.problem);
            else accepted.accept(described.catalog);
        }));
    }
}
