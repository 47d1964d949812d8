package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process asks to join under a member's name. It borrows another machine's address, whose node ignores the answers. */
class NamesakeTest extends Script {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itIsStoppedOnlyIfTheMemberIsStillHeard(boolean memberRuns) {
        serve();
        Server member = follower();
        String elsewhere = state.member(leader().name).peer().address();
        Peer namesake = new Peer(member.name, 4711, elsewhere);
        var join = new ToController.Join(new Member(namesake, 1, member.name, false), 0, false, List.of());
        List<ToMember.Barred> told = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToMember.Barred barred) told.add(barred);
            }
        });
        member.setPaused(!memberRuns);

        for (int second = 0; second < 6; second++) {
            leader().incarnation().node().receive(namesake, new Envelope(0, join));
            world.timeline.runFor(SECOND);
        }

        assertThat(told.stream().anyMatch(barred -> barred.incarnation() == namesake.incarnation()))
                .isEqualTo(memberRuns);
    }
}
