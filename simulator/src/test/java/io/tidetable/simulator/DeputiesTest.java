package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Mail;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One failed deputy delays nobody, two delay their row briefly, and every message still arrives once and in order. */
class DeputiesTest extends DeputiesScript {
    DeputiesTest() {
        super(500, 4);
    }

    @BeforeEach
    void begin() {
        serve();
        load();
    }

    @Test
    void theControllerWritesOnlyToVotersAndDeputiesAndAllTakeTurns() {
        Set<Server> deputies = new HashSet<>();
        List<Message> others = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void carried(Server from, Server to, Message message) {
                if (!from.equals(leader()) || to.equals(from)) return;
                if (message instanceof Mail.ToRow) deputies.add(to);
                if (world.control.voters().contains(to)) return;
                if (message instanceof ToMember || message instanceof ToExecutor.Order || message instanceof Mail.Down)
                    others.add(message);
            }
        });

        world.timeline.runFor(3 * SECOND);

        assertThat(others).isEmpty();
        assertThat(deputies).hasSize(NODES - 1);
        assertEachDecisionCameOnceAndInOrder(world.servers);
    }

    /** It fails with the commit in its hands. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneFailedDeputyDelaysNobodyElse(boolean dies) {
        List<Server> failed = new ArrayList<>();
        untilCommitIsSent(() -> {
            failed.add(deputiesOf(follower()).getFirst());
            if (dies) failed.getFirst().kill();
            else failed.getFirst().setPaused(true);
        });
        long version = state.version();

        world.timeline.runFor(5 * MILLI);
        for (Server other : others(failed)) assertThat(versions.get(other)).contains(version);

        awaitCommitsWithReadLeases(others(failed));
        assertThat(bypassed).isSubsetOf(failed);
        assertThat(state.nodes().fenced()).isSubsetOf(failed.getFirst().name);
        assertEachDecisionCameOnceAndInOrder(others(failed));
    }

    @Test
    void aRowGetsWhatBothOfItsDeputiesHaveLost() {
        List<Server> failed = new ArrayList<>();
        untilCommitIsSent(() -> {
            failed.addAll(deputiesOf(follower()));
            failed.forEach(Server::kill);
        });

        awaitCommitsWithReadLeases(others(failed));

        assertThat(state.nodes().fenced()).isEmpty();
        assertEachDecisionCameOnceAndInOrder(others(failed));
    }

    @Test
    void theControllerGetsTheReportsThatBothDeputiesHaveLost() {
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(1);
        List<Server> failed = deputiesOf(follower());
        failed.forEach(deputy -> world.network.delay(deputy, leader(), TrafficClass.PROMPT, 60 * SECOND));
        long version = state.version();

        awaitCommitsWithReadLeases(others(failed));

        assertThat(versions.get(follower())).contains(version + 1);
        assertThat(state.nodes().fenced()).isSubsetOf(failed.getFirst().name, failed.getLast().name);
    }

    @Test
    void aMemberThatReachesOnlyTheControllerKeepsItsLease() {
        Server alone = follower();
        for (Server other : others(List.of(alone, leader()))) {
            world.network.cut(alone, other);
            world.network.cut(other, alone);
        }

        for (int i = 0; i < 100; i++) {
            world.timeline.runFor(20 * MILLI);
            assertThat(holdsReadLease(alone)).isTrue();
        }
    }

    /** Its numbers start again, so a late letter to its earlier lead could pass for a later one. */
    @Test
    void aControllerThatTakesOverAgainIgnoresTheLettersToItsEarlierLead() {
        untilCommitIsSent(() -> {});
        List<Server> slow = deputiesOf(follower());
        slow.forEach(deputy -> world.network.delay(deputy, leader(), TrafficClass.PROMPT, 100 * MILLI));
        List<Long> confirmed = new ArrayList<>();
        long takeovers = state.takeovers();
        world.control.confuse();
        within(2, () -> state.takeovers() > takeovers);
        long version = state.version();
        slow.forEach(deputy -> world.network.delay(deputy, leader(), TrafficClass.PROMPT, 0));
        world.timeline.runFor(SECOND);
        world.watch(new Watcher() {
            @Override
            public void received(Server to, Message message) {
                if (message instanceof ToController.Follows follows) confirmed.add(follows.version());
            }
        });

        world.timeline.runFor(15 * SECOND);

        assertThat(confirmed).isNotEmpty().allMatch(each -> each >= version);
    }

    @Test
    void aNewControllerUsesDeputiesFromItsFirstRecord() {
        Server former = leader();
        former.kill();

        awaitCommitsWithReadLeases(List.of());

        assertThat(bypassed).isEmpty();
        assertThat(state.nodes().fenced()).isEmpty();
        assertEachDecisionCameOnceAndInOrder(others(List.of(former)));
    }

    private void untilCommitIsSent(Runnable action) {
        untilSent(ToController.Prepared.class, () -> {});
        untilSent(ToMember.Decided.class, action);
    }

    private void awaitCommitsWithReadLeases(List<Server> members) {
        long epoch = state.committed();
        for (int i = 0; i < 250; i++) {
            world.timeline.runFor(20 * MILLI);
            for (Server member : members)
                assertThat(holdsReadLease(member))
                        .as("%s has a read lease", member)
                        .isTrue();
        }
        assertThat(state.committed()).isGreaterThan(epoch + 2);
    }

    private boolean holdsReadLease(Server server) {
        return !((Reply.ClusterMap) answer(server, new Request.GetMap(0))).cutOff();
    }

    private void assertEachDecisionCameOnceAndInOrder(List<Server> members) {
        for (Server member : members) {
            List<Long> got = versions.getOrDefault(member, List.of());
            assertThat(got).isNotEmpty();
            assertThat(got)
                    .isEqualTo(LongStream.rangeClosed(got.getFirst(), got.getLast())
                            .boxed()
                            .toList());
            assertThat(got.getLast()).isGreaterThanOrEqualTo(state.version() - 1);
        }
    }
}
