package io.tidetable.core.serve;

import io.tidetable.core.controller.admin.StatusReporter;
import io.tidetable.core.ingest.SourcePlanner;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Membership;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.read.Reads;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Passes status and admin requests on to the controller. It works before this node is a member, too. */
public final class Forwarder {
    private static final Duration STATUS_WAIT = Duration.ofMillis(700);
    private static final Duration ADMIN_WAIT = Duration.ofSeconds(30);
    private static final int MAX_OPEN = 1024;
    private static final int MAX_PROMPT_BYTES = 64 << 10;

    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final Membership membership;
    private final Map<Long, Caller> open = new HashMap<>();
    private final long startedNanos;
    private long nextTicket;

    public Forwarder(Context context, Lease lease, Membership membership) {
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        this.membership = membership;
        startedNanos = context.now();
    }

    public void forward(Request.ForController request, Caller caller) {
        boolean status = request instanceof Request.GetStatus;
        if (caller.cluster() != 0 && state.cluster() != 0 && caller.cluster() != state.cluster()) {
            caller.reply(RequestRouter.otherCluster(request.id(), state.cluster(), caller.cluster()));
        } else if (request instanceof AdminRequest.Retire retire) {
            retire(retire, caller);
        } else if (request instanceof AdminRequest.GetJob) {
            caller.reply(
                    lease.holdsReadLease()
                            ? new Reply.CurrentJob(
                                    request.id(),
                                    state.job().number(),
                                    state.job().spec(),
                                    context.ports()
                                            .sources()
                                            .openStarts(
                                                    state.job().spec().parameters(),
                                                    state.job().catalog(),
                                                    SourcePlanner.pastOf(state)))
                            : Reads.cutOff(request.id()));
        } else if (!lease.held()) {
            caller.reply(
                    status
                            ? ownView(request.id())
                            : new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "this node reaches no controller"));
        } else if (open.size() >= MAX_OPEN) {
            caller.reply(
                    new Reply.Refused(request.id(), Refusal.BUSY, "too many requests are waiting for the controller"));
        } else {
            long id = request.id();
            long ticket = status
                    ? await(caller, STATUS_WAIT, () -> ownView(id))
                    : await(caller, ADMIN_WAIT, () -> new Reply.Unknown(id, "the controller did not answer"));
            // Heartbeats must not wait behind a jar.
            TrafficClass way = Request.CODEC.size(request) > MAX_PROMPT_BYTES ? TrafficClass.BULK : TrafficClass.PROMPT;
            context.send(state.controller(), way, new ToController.Forward(ticket, caller.account(), request));
        }
    }

    /** Returns the ticket under which the caller is to be {@link #answered}. */
    private long await(Caller caller, Duration patience, Supplier<Reply> otherwise) {
        long ticket = nextTicket++;
        open.put(ticket, caller);
        context.host().after(patience.toNanos(), () -> {
            if (open.containsKey(ticket)) answered(ticket, otherwise.get());
        });
        return ticket;
    }

    public void answered(long ticket, Reply reply) {
        Caller caller = open.remove(ticket);
        if (caller != null) caller.reply(reply);
    }

    private void retire(AdminRequest.Retire request, Caller caller) {
        String node = request.node();
        long id = request.id();
        ControlLog controlLog = context.ports().controlLog();
        Member member = lease.held() ? state.member(node) : null;
        if (member != null && (state.needsCopyOn(node) || controlLog.voters().contains(node))) {
            caller.reply(new Reply.Refused(
                    id,
                    Refusal.INVALID,
                    "node '" + node + "' is up, and holds needed copies or is a voter: drain it first"));
        } else if (membership.stranger(node)) {
            caller.reply(new Reply.Refused(id, Refusal.INVALID, "no node named '" + node + "' has ever joined"));
        } else {
            long ticket =
                    await(caller, ADMIN_WAIT, () -> new Reply.Unknown(id, "no disk has taken the retirement yet"));
            controlLog.retire(node, () -> context.host().execute(() -> answered(ticket, new Reply.Done(id))));
        }
    }

    private Reply ownView(long id) {
        List<Problem> problems = new ArrayList<>(List.of(
                Problem.Code.NO_CONTROLLER.fault("node '" + context.self().name() + "' reaches no controller")));
        String control = context.ports().controlLog().problem();
        if (!control.isEmpty()) problems.add(Problem.Code.VOTERS.fault(control));
        // Like a new controller, a node that has heard of no closed timestamp counts from its own start.
        long lagNanos = context.now() - Math.max(lease.freshNanos(), startedNanos);
        return new Reply.StatusReport(
                id,
                StatusReporter.lastKnown(
                        state, context.tuning(), context.ports().controlLog().voters(), problems, lagNanos));
    }
}
