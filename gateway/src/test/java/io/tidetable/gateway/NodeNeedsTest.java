package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.internal.jobs.JointStatus;
import io.tidetable.client.internal.jobs.NodeNeeds;
import io.tidetable.wire.Status;
import io.tidetable.wire.Status.NodeStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the status of all jobs says of the node n1, on which main and one named job disagree. */
class NodeNeedsTest {
    private static final Status BASE = Statuses.healthy("127.0.0.1:2");

    @Test
    void aNodeThatOnlyMainHasLostIsNeitherDownNorHealthy() {
        Status job = job(n1("up", false, true), 0);
        Status joint = joint(n1("down", false, false), job);

        assertThat(joint.healthy()).isFalse();
        assertThat(joint.readyForRestart()).isFalse();
        assertThat(joint.problems()).singleElement().asString().contains("'abuse'", "[n1]");
        assertThat(NodeNeeds.isInUse(joint, "n1")).isTrue();
        assertThat(JointStatus.isHealthy(Optional.of(job), main(n1("down", false, false))))
                .isFalse();
    }

    @Test
    void aNodeThatAllJobsHaveLostIsDown() {
        Status joint = joint(n1("down", false, false), job(n1("down", false, false), 0));

        assertThat(joint.healthy()).isTrue();
        assertThat(shown(joint)).isEqualTo("down");
    }

    @Test
    void aNodeThatHasDroppedOutOfAJobIsDrainedOnceThatJobHasReplacedItsCopiesAndItsVote() {
        NodeStatus drained = n1("drained", false, false);

        assertThat(shown(joint(drained, job(n1("down", false, false), 3)))).isEqualTo("draining");
        assertThat(shown(joint(drained, job(n1("down", true, false), 0)))).isEqualTo("draining");
        assertThat(shown(joint(drained, job(n1("up", false, false), 0)))).isEqualTo("draining");
        assertThat(shown(joint(drained, job(n1("down", false, false), 0)))).isEqualTo("drained");
    }

    @Test
    void aJobThatCannotSayMayNeedADrainedNode() {
        Status joint = JointStatus.of(
                        main(n1("drained", false, false)),
                        _ -> CompletableFuture.failedFuture(new IllegalStateException("down")))
                .join();

        assertThat(shown(joint)).isEqualTo("draining");
        assertThat(NodeNeeds.holdsUpStop(joint, "n1", false)).isTrue();
    }

    @Test
    void oneJobsStatusCallsANodeDrainedOnlyIfAllJobsDo() {
        Status main = main(n1("drained", false, false));

        assertThat(shown(NodeNeeds.confirmDrains(main, List.of(n1("draining", false, true)))))
                .isEqualTo("draining");
        assertThat(shown(NodeNeeds.confirmDrains(main, List.of()))).isEqualTo("draining");
        assertThat(shown(NodeNeeds.confirmDrains(main, main.nodes()))).isEqualTo("drained");
    }

    @Test
    void aVoterThatStopsForGoodWaitsOnlyIfAnotherNodeCanTakeItsVote() {
        assertThat(NodeNeeds.holdsUpStop(stoppingVoterBeside(5), "n1", false)).isTrue();
        assertThat(NodeNeeds.holdsUpStop(stoppingVoterBeside(5), "n1", true)).isFalse();
        assertThat(NodeNeeds.holdsUpStop(stoppingVoterBeside(4), "n1", false)).isFalse();
    }

    @Test
    void aVoterThatTheQuorumNeedsHasNotHandedOver() {
        assertThat(NodeNeeds.holdsUpStop(stoppingVoterBeside(2), "n1", false)).isTrue();
        assertThat(NodeNeeds.holdsUpStop(stoppingVoterBeside(3), "n1", false)).isFalse();
    }

    private static Status stoppingVoterBeside(int others) {
        List<NodeStatus> nodes =
                new ArrayList<>(Collections.nCopies(others, BASE.nodes().getFirst()));
        nodes.add(n1("draining", true, false));
        return BASE.covering(BASE.jobs(), true, true, List.of(), List.of(), nodes);
    }

    private static String shown(Status status) {
        return status.nodes().getLast().state();
    }

    private static Status joint(NodeStatus inMain, Status job) {
        return JointStatus.of(main(inMain), _ -> CompletableFuture.completedFuture(job))
                .join();
    }

    private static Status main(NodeStatus n1) {
        return BASE.covering(
                List.of(BASE.jobs().getFirst(), BASE.jobs().getFirst().named("abuse")),
                true,
                true,
                List.of(),
                List.of(),
                List.of(BASE.nodes().getFirst(), n1));
    }

    private static Status job(NodeStatus n1, int shortOfCopies) {
        return new Status(
                "2b",
                shortOfCopies == 0,
                true,
                "n0",
                7,
                0,
                500,
                1,
                List.of(),
                List.of(),
                new Status.Partitions(8, 0, shortOfCopies, 0, 0),
                List.of(BASE.nodes().getFirst(), n1),
                List.of(),
                List.of(),
                List.of(),
                BASE.counters(),
                BASE.view(),
                BASE.release(),
                List.of(),
                0,
                BASE.jobs(),
                true,
                BASE.upgrade());
    }

    private static NodeStatus n1(String state, boolean voter, boolean holdsCopies) {
        return new NodeStatus(
                "n1",
                "127.0.0.1:1",
                state,
                voter,
                "",
                1,
                0,
                0,
                BASE.nodes().getFirst().load(),
                holdsCopies,
                "");
    }
}
