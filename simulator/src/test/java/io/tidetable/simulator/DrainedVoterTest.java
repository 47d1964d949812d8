package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.internal.jobs.NodeNeeds;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes, of which one voter is to leave. */
class DrainedVoterTest extends Script {
    private Server voter;
    private Server spare;

    DrainedVoterTest() {
        super(Mode.FAULTS, setup(6, 6, 2, false));
    }

    @BeforeEach
    void choose() {
        serve();
        voter = world.control.voters().stream()
                .filter(server -> !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        spare = world.servers.stream()
                .filter(server -> !world.control.voters().contains(server))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aDrainThatWouldLeaveFourNodesIsRefused() {
        assertThat(drain(spare)).isInstanceOf(Reply.Done.class);

        assertThat(((Reply.Refused) drain(voter)).message()).contains("only 4 nodes", "add a node first");
        assertThat(shown().state()).isEqualTo("up");
    }

    @Test
    void aVoterThatNoNodeCanReplaceIsNeitherDrainedNorRetired() {
        drain(voter);
        spare.kill();
        within(60, () -> !state.needsCopyOn(voter.name));
        world.timeline.runFor(10 * SECOND);

        assertThat(shown().state()).isEqualTo("draining");
        assertThat(status().problems()).anyMatch(problem -> problem.contains("cannot finish draining"));
        assertThat(answer(leader(), new AdminRequest.Retire(0, voter.name))).isInstanceOf(Reply.Refused.class);

        spare.start();
        world.timeline.runFor(10 * SECOND);
        assertThat(shown().state()).isEqualTo("drained");
        assertThat(shown().voter()).isFalse();
    }

    @Test
    void aVoterThatHasHandedOverAndHasNoSuccessorHoldsNoCopiesButIsNotDrained() {
        drain(spare);
        assertThat(shown().holdsCopies()).isTrue();
        answer(voter, new AdminRequest.HandOver(0, voter.name));
        within(60, () -> !state.placed(voter.name) && state.layout().settled());
        world.timeline.runFor(10 * SECOND);

        assertThat(shown().holdsCopies()).isFalse();
        assertThat(shown().state()).isEqualTo("draining");
        assertThat(world.control.voters()).contains(voter).doesNotContain(spare);
    }

    /** A node that got SIGTERM ends as soon as nothing holds up its stop. */
    @Test
    void aVoterThatHandsOverGivesItsVoteToTheSpareNode() {
        answer(voter, new AdminRequest.HandOver(0, voter.name));
        for (int poll = 0; poll < 600 && NodeNeeds.holdsUpStop(status(), voter.name, false); poll++)
            world.timeline.runFor(100 * MILLI);
        Status.NodeStatus leaver = shown();

        assertThat(leaver.holdsCopies()).isFalse();
        assertThat(leaver.voter()).isFalse();
        assertThat(world.control.voters()).contains(spare).doesNotContain(voter);
    }

    @Test
    void aVoterThatRestartsKeepsItsVote() {
        answer(voter, new AdminRequest.HandOver(0, voter.name, true));
        world.timeline.runFor(10 * SECOND);

        assertThat(shown().voter()).isTrue();
    }

    @Test
    void aRepeatedHandoverTakesOnePlaceInTheQueue() {
        for (int i = 0; i < 20; i++) ask(voter, new AdminRequest.HandOver(0, voter.name));

        assertThat(answer(voter, new AdminRequest.AcceptClock(0))).isInstanceOf(Reply.Done.class);
    }

    private Reply drain(Server node) {
        return answer(leader(), new AdminRequest.Drain(0, node.name, true));
    }

    private Status.NodeStatus shown() {
        return status().nodes().stream()
                .filter(node -> node.id().equals(voter.name))
                .findFirst()
                .orElseThrow();
    }
}
