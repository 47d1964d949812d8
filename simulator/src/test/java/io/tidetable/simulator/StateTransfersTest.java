package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With many streams, no epoch waits for an image of the state. */
class StateTransfersTest extends Script {
    private static final int STREAMS = 100;

    private final List<Long> imageVersions = new ArrayList<>();
    private final List<Long> versionsAtImage = new ArrayList<>();
    private int requests;

    StateTransfersTest() {
        super(Mode.FAULTS, setup(6, 6, 2, false));
    }

    @BeforeEach
    void begin() {
        serve();
        for (int stream = 0; stream < STREAMS; stream++) ask(follower(), firstOf("idle" + stream));
        within(5, () -> state.streams().size() == STREAMS);
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToController.WantState) requests++;
                if (message instanceof ToMember.State image && image.part().offset() == 0) {
                    imageVersions.add(image.version());
                    versionsAtImage.add(state.version());
                }
            }
        });
    }

    @Test
    void membersThatMissADeadControllersLastCommitGetOnlyThatRecord() {
        Server former = leader();
        Server taker = follower();
        ask(taker, move(0));
        untilSent(ToMember.Decided.class, () -> {
            for (Server member : world.servers) if (!member.equals(former)) world.network.cut(former, member);
        });
        former.kill();

        assertThat(produceAndWait(taker, move(1))).isInstanceOf(Reply.Committed.class);

        assertThat(requests).isEqualTo(world.servers.size() - 1);
        assertThat(imageVersions).isEmpty();
    }

    @Test
    void aNodeThatReturnsGetsTheRecordsThatWereDecidedWhileItsImageWasMade() {
        Server returning = follower();
        returning.kill();
        world.timeline.runFor(3 * SECOND);
        Server taker = leader();
        world.timeline.every(100 * MILLI, () -> ask(taker, firstOf("new" + world.now())));
        returning.start();
        untilSent(ToController.WantState.class, () -> taker.handicaps.workSlowdown = 4000);
        world.timeline.runFor(5 * MILLI);
        taker.handicaps.workSlowdown = 1;

        within(60, () -> returning.ready() && state.nodes().fenced().isEmpty());

        assertThat(imageVersions).singleElement().matches(version -> version < versionsAtImage.getFirst());
        assertThat(produceAndWait(returning, firstOf("last"))).isInstanceOf(Reply.Committed.class);
        assertThat(requests).isOne();
    }

    private Reply produceAndWait(Server server, Request.Produce batch) {
        List<Reply> replies = produce(server, batch);
        within(10, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    private Request.Produce firstOf(String stream) {
        Request.Produce batch = move(0);
        return new Request.Produce(0, 0, batch.source(), stream, 0, 1, 1, batch.events());
    }
}
