package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four of the five voters are fenced, and every handover of the lead goes to one of those. */
class FencedVotersTest extends Script {
    FencedVotersTest() {
        super(Mode.FAULTS, setup(8, 8, 2, true));
    }

    @Test
    void theLeadSettlesAndTheVotersReturn() {
        serve();
        world.control.letHandOversMiss();
        List<Server> unfit = world.control.voters().stream()
                .sorted(Comparator.comparing(voter -> !voter.equals(leader())))
                .limit(4)
                .toList();
        unfit.forEach(voter -> voter.handicaps.unloadableJobs.add(LedgerJob.version(2)));
        answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2)));
        within(30, () -> state.nodes().fenced().size() == unfit.size());

        unfit.forEach(voter -> voter.handicaps.unloadableJobs.clear());

        within(
                60,
                () -> state.nodes().fenced().isEmpty() && world.servers.stream().allMatch(Server::ready));
        world.timeline.runFor(Timeline.SECOND);
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
    }
}
