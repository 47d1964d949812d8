package io.tidetable.core.controller;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.input.SenderDirectory;
import io.tidetable.core.controller.membership.Probation;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.wire.codec.Format;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a controller for as long as this node leads the control log. Each new lead starts afresh. */
public final class Leadership implements ControlLog.Listener {
    private final NodeConfig config;
    private final Ports ports;
    private final Lease lease;
    private final Supplier<Map<Integer, Program>> programs;
    private final SenderDirectory senders = new SenderDirectory();
    private final Probation probation = new Probation();
    private ToMember.Hiccups hiccups = ToMember.Hiccups.NONE;
    private @Nullable Controller controller;

    /** @param programs the job versions that this node has loaded, by number */
    public Leadership(NodeConfig config, Ports ports, Lease lease, Supplier<Map<Integer, Program>> programs) {
        this.programs = programs;
        this.config = config;
        this.ports = ports;
        this.lease = lease;
    }

    @Override
    public void leading(ControlLog.Machine copy) {
        takeLead((ClusterState) copy);
    }

    private void takeLead(ClusterState state) {
        following();
        controller =
                new Controller(new LeaderContext(config, ports, state, programs), senders, probation, hiccups, lease);
        controller.start();
    }

    @Override
    public void committed(byte[] record) {
        if (controller == null) return;
        LeaderContext context = controller.context();
        Proposal proposal = Proposal.CODEC.decode(record);
        if (!context.state().applyAndKeep(proposal)) return;
        // A proposal from an earlier lead has committed late, and voided ours.
        if (!controller.decided(proposal)) takeLead(context.state());
    }

    @Override
    public void following() {
        if (controller != null) controller.context().leave();
        controller = null;
    }

    /** If this node is the controller, has it look at once for members that are gone. */
    public void reviewMembers() {
        if (controller != null) controller.reviewMembers();
    }

    public void keep(ToMember.SenderCopy copy) {
        senders.copy(copy);
    }

    /** A copy that comes while this node leads is its predecessor's, and is out of date. */
    public void keep(ToMember.ProbationCopy copy) {
        if (controller == null) probation.adopt(copy, ports.host().nanos());
    }

    public void keep(ToMember.Hiccups latest) {
        hiccups = latest;
        ports.controlLog().extendLoyalty(Duration.ofNanos(latest.extraPatienceNanos()));
    }

    public void receive(Format format, Mail.Letter letter) {
        if (controller != null) controller.context().dispatch().receive(format, letter);
    }

    /** Returns whether this node is the controller. */
    public boolean receive(Peer from, ToController message) {
        if (controller != null) controller.receive(from, message);
        return controller != null;
    }
}
