package io.tidetable.core.controller.admin;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.epoch.EpochCoordinator;
import io.tidetable.core.controller.membership.Leases;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Duty;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue of operators' requests. It hands one at a time to {@link Deploys}, {@link Drains} or {@link PurgeRequests}, and
 * answers each when the control log has its decision.
 */
public final class AdminService {
    private static final Logger LOG = LoggerFactory.getLogger(AdminService.class);
    private static final int MAX_WAITING = 8;

    /** After each part of a jar. No epoch opens while the controller has something to propose. */
    private static final Duration REST = Duration.ofMillis(2);

    private final LeaderContext context;
    private final Leases leases;
    private final Tickets tickets;
    private final Deploys deploys;
    private final Drains drains;
    private final DirectoryChanges directory;
    private final PurgeRequests purges;
    private final EpochCoordinator coordinator;
    private final Runnable wake;
    private final Deque<Call> waiting = new ArrayDeque<>();
    private @Nullable Call current;

    public AdminService(LeaderContext context, Leases leases, EpochCoordinator coordinator, Runnable wake) {
        this.context = context;
        this.leases = leases;
        this.coordinator = coordinator;
        this.wake = wake;
        tickets = new Tickets(context.state());
        deploys = new Deploys(context, coordinator, wake);
        drains = new Drains(context.state());
        directory = new DirectoryChanges(context.state());
        purges = new PurgeRequests(context.state());
    }

    public void request(Peer from, ToController.Forward forward) {
        Call call = new Call(from, forward);
        if (forward.request() instanceof Request.GetPurge get) call.answer(purges.progress(get));
        else if (forward.request() instanceof Request.GetErasures get) call.answer(purges.pending(get));
        else if (forward.request() instanceof Request.GetTicket get) call.answer(tickets.issue(get.id()));
        else if (forward.request() instanceof Request.GetJointErasure get) call.answer(purges.parts(get));
        else if (waiting.stream().anyMatch(call::repeats))
            call.answer(new Reply.Refused(
                    forward.request().id(), Refusal.BUSY, "this request waits behind another admin request"));
        else if (waiting.size() < MAX_WAITING) waiting.add(call);
        else
            call.answer(new Reply.Refused(forward.request().id(), Refusal.BUSY, "too many admin requests are waiting"));
    }

    /**
     * What it returns must be proposed at once.
     *
     * @param slack whether the next tick is far off
     */
    public List<Decision> next(boolean slack) {
        // Ahead of every request, so that no deploy is prepared for the same number.
        Optional<Decision> upgrade = deploys.upgrade();
        if (upgrade.isPresent()) return List.of(upgrade.get());
        List<Decision> founding = directory.foundAnew();
        if (!founding.isEmpty()) return founding;
        // The request behind a held deploy may be what lets the batch end.
        if (current != null && !waiting.isEmpty()) deploys.putOffIfHeld(current);
        if (current == null
                && !waiting.isEmpty()
                && (slack || !Drains.movesProducers(waiting.getFirst().request()))) {
            current = waiting.removeFirst();
            begin(current);
        }
        Call call = current;
        Decision decision = call == null ? null : call.unsent;
        boolean isStaged = call != null && decision != null && !call.resting && call.jar.isDone(decision);
        if (deploys.awaitsUpdates(isStaged ? call : null, call == null ? List.of() : call.droppedDuties())
                || call == null
                || decision == null
                || deploys.isHeld(decision)
                || call.resting) return List.of();
        Optional<String> objection = call.objection.get();
        if (objection.isPresent()) {
            call.refuse(objection.get());
            return List.of();
        }
        Optional<Decision> part = call.jar.nextPart(decision);
        call.resting = part.isPresent();
        if (part.isPresent()) return List.of(part.get());
        call.unsent = null;
        call.sent = true;
        ClusterState state = context.state();
        List<Decision> proposal = new ArrayList<>();
        state.namedJobs().feedsEndedBy(decision, state.job().catalog().names()).ifPresent(proposal::add);
        proposal.addAll(call.jar.proposal(
                decision instanceof Decision.Deploy deploy ? deploys.takingEffect(deploy) : decision));
        return proposal;
    }

    public List<Problem> erasureNotes() {
        return purges.notes();
    }

    /** The control log has what {@link #next} returned. */
    public void decided() {
        Call call = current;
        if (call == null) return;
        if (call.sent) call.succeed();
        else if (call.resting)
            context.after(REST.toNanos(), () -> {
                call.resting = false;
                wake.run();
            });
    }

    private void begin(Call call) {
        Optional<Reply> settled = call.forward.request() instanceof Request.Ticketed ticketed
                ? tickets.settled(ticketed)
                : Optional.empty();
        if (settled.isPresent()) {
            leases.reads().whenKnownToAll(() -> call.answer(settled.get()));
            moveOn();
            return;
        }
        switch (call.request()) {
            case AdminRequest.Deploy deploy -> deploys.deploy(call, deploy.deployment());
            case AdminRequest.RestoreJob restore -> deploys.restore(call, restore);
            case AdminRequest.RollBack back -> deploys.rollBack(call, back);
            case AdminRequest.Pause pause -> deploys.pause(call, pause);
            case AdminRequest.AddJob add -> directory.add(call, add);
            case AdminRequest.ChangeJob change -> directory.change(call, change.change());
            case AdminRequest.StartWithout start -> directory.startWithout(call, start);
            case AdminRequest.RecordJointErasure record -> purges.record(call, record);
            case AdminRequest.DropTable drop -> deploys.dropTable(call, drop);
            case AdminRequest.GetKeyFields get -> {
                // Loading the job runs its code, which may hang or fail, so other requests do not wait for it.
                deploys.findKeyFields(get, call::answer);
                moveOn();
            }
            case AdminRequest.Drain drain -> drains.drain(call, drain);
            // It must not drain the node's next process.
            case AdminRequest.HandOver _
            when !context.state().isMember(call.from) -> call.refuse("the node that asked has ended");
            case AdminRequest.HandOver handOver -> drains.handOver(call, handOver);
            case AdminRequest.Purge purge -> purges.purge(call, purge);
            case AdminRequest.RecordErasure record -> purges.record(call, record);
            case AdminRequest.FinalizeUpgrade _ -> Finalizing.decide(call, context);
            case AdminRequest.AcceptClock _ -> {
                coordinator.acceptClock();
                call.done();
            }
            case AdminRequest.AcceptReplay _ -> call.propose(new Decision.AcceptReplay());
            case Request.GetStatus _,
                    Request.GetPurge _,
                    Request.GetErasures _,
                    Request.GetJointErasure _,
                    Request.GetTicket _,
                    Request.Ticketed _,
                    AdminRequest.GetJob _,
                    AdminRequest.Retire _ -> call.refuse("this is not for the controller");
        }
    }

    private void moveOn() {
        current = null;
        context.after(0, wake);
    }

    private final class Call implements AdminCall {
        private final Peer from;
        private final ToController.Forward forward;
        private @Nullable Decision unsent;
        private Supplier<Optional<String>> objection = Optional::empty;
        private boolean sent;
        private final JarStaging jar = new JarStaging(context.state());
        private boolean resting;

        Call(Peer from, ToController.Forward forward) {
            this.from = from;
            this.forward = forward;
        }

        Request.ForController request() {
            return forward.request() instanceof Request.Ticketed ticketed ? ticketed.request() : forward.request();
        }

        /** A node repeats its own drain or handover until that shows, which must not fill the queue. */
        boolean repeats(Call earlier) {
            return (forward.request() instanceof AdminRequest.HandOver
                            || forward.request() instanceof AdminRequest.Drain)
                    && from.equals(earlier.from)
                    && forward.request().equals(earlier.forward.request());
        }

        List<Duty> droppedDuties() {
            return switch (request()) {
                case AdminRequest.Deploy deploy -> deploy.deployment().droppedDuties();
                case AdminRequest.RollBack back -> back.droppedDuties();
                default -> List.of();
            };
        }

        @Override
        public void propose(Decision decision, Supplier<Optional<String>> objection) {
            if (!isOpen()) return;
            unsent = decision;
            this.objection = objection;
        }

        @Override
        public void done() {
            if (!isOpen()) return;
            succeed();
            moveOn();
        }

        @Override
        public void refuse(Refusal refusal, String problem) {
            if (!isOpen()) return;
            answer(new Reply.Refused(request().id(), refusal, problem));
            unsent = null;
            current = null;
        }

        @Override
        public @Nullable Decision unsent() {
            return unsent;
        }

        private boolean isOpen() {
            return equals(current) && !sent;
        }

        private void succeed() {
            if (forward.request() instanceof Request.Ticketed ticketed) tickets.used(ticketed);
            LOG.info(
                    "account '{}' did {}",
                    forward.account(),
                    request().getClass().getSimpleName());
            // Whoever is told of a deploy must not then be given the earlier job or schemas as current.
            leases.reads().whenKnownToAll(() -> answer(new Reply.Done(request().id())));
            current = null;
        }

        private void answer(Reply reply) {
            context.send(from, new ToMember.Answer(forward.ticket(), reply));
        }
    }
}
