package io.tidetable.consensus.voters;

import io.tidetable.core.spi.engine.SnapshotPart;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's voter id and its {@link Phase}. An id is spent on one group at most, and never comes back. */
final class Tenure {
    private static final Logger LOG = LoggerFactory.getLogger(Tenure.class);

    private final VoterHost host;
    private final Shelf shelf;
    private final RandomGenerator random;
    private Voter self;
    private Voter founder;
    private Phase phase = Phase.FREE;
    private View under = View.NONE;
    private SnapshotPart.Joiner arriving = new SnapshotPart.Joiner();

    Tenure(String node, String address, VoterHost host, Shelf shelf, RandomGenerator random) {
        this.host = host;
        this.shelf = shelf;
        this.random = random;
        this.self = new Voter(node, address, random.nextLong());
        this.founder = self;
    }

    Voter self() {
        return self;
    }

    Phase phase() {
        return phase;
    }

    /** The group in which the id was promised or taken. */
    View under() {
        return under;
    }

    /** The node to whose plan the id was promised. */
    Voter founder() {
        return founder;
    }

    long cluster() {
        return phase == Phase.VOTING ? under.cluster() : shelf.cluster();
    }

    void promise(Call.Plan plan, Voter from) {
        if (!accept(plan.voter(), plan.group(), plan.known())) return;
        phase = Phase.PROMISED;
        founder = from;
        if (!plan.group().voterSet().has(self.id())) leave("it is only a witness of the new group");
    }

    void start(Call.Start start) {
        if (phase == Phase.PROMISED && start.voter() == self.id())
            arriving.add(start.part()).ifPresent(image -> vote(() -> host.found(self, under, image)));
    }

    void join(Call.Invite invite) {
        if (accept(invite.voter(), invite.known(), invite.known())) vote(() -> host.join(self, under));
    }

    void leave(String why) {
        LOG.info("{} stops being a voter: {}", self.node(), why);
        host.leave();
        long left = self.id();
        boolean invited = phase == Phase.VOTING && !under.voterSet().has(left);
        self = new Voter(self.node(), self.address(), random.nextLong());
        phase = Phase.FREE;
        under = View.NONE;
        arriving = new SnapshotPart.Joiner();
        if (shelf.fault().isEmpty()) shelf.reload();
        // A leader adds only a voter that has caught up, so no configuration can name this one.
        if (invited)
            shelf.drop(
                    held -> held.voter() == left && held.intact() && !held.log().exists());
    }

    private boolean accept(long voterId, View group, View known) {
        if (phase != Phase.FREE || voterId != self.id() || !shelf.fault().isEmpty()) return false;
        if (cluster() != 0 && cluster() != group.cluster()) return false;
        shelf.learn(known);
        if (!shelf.promise(voterId, group)) {
            leave("its disk fails: " + shelf.fault());
            return false;
        }
        under = group;
        return true;
    }

    private void vote(Shelf.DiskWork startServer) {
        phase = Phase.VOTING;
        if (shelf.attempt(startServer)) LOG.info("{} becomes a voter in quorum {}", self.node(), under.quorumId());
        else leave("its disk fails: " + shelf.fault());
    }
}
