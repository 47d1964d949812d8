package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.fault.Upgrades;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.Build;
import org.junit.jupiter.api.Test;

class UpgradeTest extends Script {
    UpgradeTest() {
        super(Mode.FAULTS, setup(6, 12, 2, true));
    }

    @Test
    void anUpgradeIsFinalizedOnlyWhileEveryNodeIsUpOnTheNewRelease() {
        serve();
        assertThat(finalizeUpgrade()).isInstanceOf(Reply.Done.class);
        assertThat(state.format()).isEqualTo(Format.CURRENT);
        Server last = world.servers.getLast();
        for (Server node : world.servers) if (!node.equals(last)) install(node, Upgrades.NEXT);
        assertThat(status().nodes()).extracting(Status.NodeStatus::release).containsOnly("next", Build.THIS.release());
        assertThat(((Reply.Refused) finalizeUpgrade()).message()).contains(last.name, "earlier release");

        last.kill();
        within(5, () -> state.member(last.name) == null);
        world.timeline.runFor(3 * SECOND);
        assertThat(((Reply.Refused) finalizeUpgrade()).message()).contains(last.name, "down");
        assertThat(status().upgrade().canFinalize()).isFalse();

        install(last, Upgrades.NEXT);
        assertThat(status().upgrade()).isEqualTo(new Status.Upgrade(Format.CURRENT.release(), true, ""));
        assertThat(finalizeUpgrade()).isInstanceOf(Reply.Done.class);
        assertThat(status().upgrade()).isEqualTo(new Status.Upgrade("next", false, ""));
    }

    @Test
    void afterwardsTheEarlierReleaseIsTurnedAway() {
        serve();
        for (Server node : world.servers) install(node, Upgrades.NEXT);
        assertThat(finalizeUpgrade()).isInstanceOf(Reply.Done.class);

        Server late = follower();
        late.kill();
        late.build = Build.THIS;
        late.start();

        within(10, () -> !late.running());
        assertThat(late.haltedFor()).contains("has been finalized");
        install(late, Upgrades.NEXT);
    }

    private Reply finalizeUpgrade() {
        return answer(leader(), new AdminRequest.FinalizeUpgrade(0));
    }

    private void install(Server node, Build build) {
        node.kill();
        node.build = build;
        node.start();
        within(20, node::ready);
        trial.awaitWhole();
    }
}
