package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** To a node that is cut off, all others seem gone, and it takes their retirement. */
class RetiredAliveTest extends Script {
    RetiredAliveTest() {
        super(Mode.FAULTS, setup(8, 8, 2, false));
    }

    @Test
    void aWholeReplicaSetThatIsRetiredThroughItIsDrainedFirst() {
        work();
        quieten();
        Reply.Row before = (Reply.Row) read(ACCOUNT, state.wholeEpoch());
        List<Server> replicaSet = state.placement(partition(ACCOUNT)).inSync().stream()
                .map(world::serverAt)
                .toList();
        retireThroughACutOffNode(replicaSet);

        within(120, () -> state.retired().size() == replicaSet.size());
        world.timeline.runFor(5 * SECOND);
        assertThat(replicaSet).noneMatch(holder -> state.member(holder.name) != null || state.needsCopyOn(holder.name));
        assertThat(((Reply.Row) read(ACCOUNT, state.wholeEpoch())).row()).isEqualTo(before.row());
    }

    @Test
    void statusSaysSoIfTooFewNodesAreLeftToDrainThem() {
        work();
        quieten();
        retireThroughACutOffNode(world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .limit(6)
                .toList());
        world.timeline.runFor(30 * SECOND);

        assertThat(status().healthy()).isFalse();
        assertThat(status().problems()).anyMatch(problem -> problem.contains("cannot finish draining"));
    }

    @Test
    void votersAreRetiredOnlyOnceTheirVotesHaveMoved() {
        serve();
        List<Server> voters = world.control.voters().stream()
                .filter(server -> !server.equals(leader()))
                .limit(3)
                .toList();
        // With no other node that answers, their votes cannot move.
        List<Server> spares = world.servers.stream()
                .filter(server -> !world.control.voters().contains(server))
                .toList();
        for (Server spare : spares.subList(0, 2)) spare.kill();
        within(120, () -> state.members().size() == 6 && state.layout().settled());
        retireThroughACutOffNode(voters);
        within(120, () -> voters.stream().noneMatch(voter -> state.needsCopyOn(voter.name)));
        world.timeline.runFor(10 * SECOND);

        assertThat(world.control.voters()).hasSize(5).allMatch(Server::running);
        for (Server spare : spares.subList(0, 2)) spare.start();
        within(120, () -> voters.stream().noneMatch(Server::running));
        assertThat(world.control.voters()).doesNotContainAnyElementsOf(voters);
    }

    @Test
    void aNodeThatAnotherJobNeedsIsDrainedAndStays() {
        Set<String> needed = new HashSet<>();
        world.otherJobs = _ -> new OtherJobs() {
            @Override
            public boolean mayNeed(String node) {
                return needed.contains(node);
            }
        };
        serve();
        Server retired = follower();
        needed.add(retired.name);
        retireThroughACutOffNode(List.of(retired));
        within(
                120,
                () -> state.member(retired.name) == null
                        || (!state.needsCopyOn(retired.name)
                                && !world.control.voters().contains(retired)));
        world.timeline.runFor(10 * SECOND);

        assertThat(state.retired()).isEmpty();
        assertThat(retired.running()).isTrue();
        needed.clear();
        within(30, () -> !retired.running());
        assertThat(retired.haltedFor()).contains("has been retired");
    }

    private void retireThroughACutOffNode(List<Server> retired) {
        Server cutOff = world.servers.reversed().stream()
                .filter(server -> server.running() && !retired.contains(server) && !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        for (Server other : world.servers) if (!other.equals(cutOff)) world.network.cut(other, cutOff);
        world.timeline.runFor(2 * SECOND);
        for (Server holder : retired)
            assertThat(answer(cutOff, new AdminRequest.Retire(0, holder.name))).isInstanceOf(Reply.Done.class);
        for (Server other : world.servers) world.network.mend(other, cutOff);
    }
}
