package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import java.util.List;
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

    private void retireThroughACutOffNode(List<Server> retired) {
        Server cutOff = world.servers.reversed().stream()
                .filter(server -> !retired.contains(server) && !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        for (Server other : world.servers) if (!other.equals(cutOff)) world.network.cut(other, cutOff);
        world.timeline.runFor(2 * SECOND);
        for (Server holder : retired)
            assertThat(answer(cutOff, new AdminRequest.Retire(0, holder.name))).isInstanceOf(Reply.Done.class);
        for (Server other : world.servers) world.network.mend(other, cutOff);
    }
}
