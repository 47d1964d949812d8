package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lets senders leave a lost node at once, and which of them freshness waits for. */
class MovingSendersTest extends Script {
    private Server victim;

    @BeforeEach
    void begin() {
        serve();
        world.timeline.runFor(6 * SECOND);
        victim = follower();
    }

    @Test
    void aLookoutGetsTheMapWithTheRecordThatFencesANode() {
        List<Reply> replies = lookOut(5000);
        victim.setPaused(true);
        within(3, () -> !state.nodes().fenced().isEmpty());
        assertThat(replies).isEmpty();

        world.timeline.runFor(10 * MILLI);

        assertThat(((Reply.ClusterMap) replies.getFirst()).nodes())
                .extracting(Reply.Endpoint::address)
                .hasSize(4)
                .doesNotContain(state.member(victim.name).peer().address());
    }

    @Test
    void aLookoutGetsNoMapWhileTheMembersStay() {
        List<Reply> replies = lookOut(3000);
        world.control.depose();
        within(4, () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Done.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamIsWaitedForUnlessAnotherMembersPortSpeaksForIt(boolean passedOn) {
        answer(victim, post(0, passedOn));
        world.timeline.runFor(200 * MILLI);

        victim.kill();
        world.timeline.runFor(300 * MILLI);

        assertThat(isMissing()).isEqualTo(!passedOn);
    }

    @Test
    void aStreamThatIsWaitedForTurnsUpThroughAnotherMembersPort() {
        answer(victim, post(0, false));
        world.timeline.runFor(200 * MILLI);
        victim.kill();
        world.timeline.runFor(200 * MILLI);
        assertThat(isMissing()).isTrue();

        ask(leader(), post(1, true));
        world.timeline.runFor(20 * MILLI);

        assertThat(isMissing()).isFalse();
    }

    private boolean isMissing() {
        return status().problems().stream().anyMatch(line -> line.contains("went through a node that is lost"));
    }

    private Request.Produce post(long offset, boolean passedOn) {
        Request.Produce post = move(offset).asStandalone();
        return passedOn ? post.with(post.options().asPassedOn()) : post;
    }

    private List<Reply> lookOut(int waitMillis) {
        var map = (Reply.ClusterMap) answer(leader(), new Request.GetMap(0));
        int digest = Request.AwaitMembers.digest(
                map.nodes().stream().map(Reply.Endpoint::address).toList());
        return ask(leader(), new Request.AwaitMembers(0, map.generation(), digest, waitMillis));
    }
}
