package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.view.Problem;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Programs go by the codes in the status. So a fault must raise its code, and the code must go once the fault is mended. */
class ProblemCodesTest extends Script {
    @BeforeEach
    void begin() {
        serve();
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        awaitNoProblem(leader());
    }

    @Test
    void aNodeThatIsCutOffReachesNoController() {
        Server alone = follower();
        for (Server other : allBut(alone)) {
            world.network.cut(alone, other);
            world.network.cut(other, alone);
        }
        awaitFault(alone, Problem.Code.NO_CONTROLLER, "'" + alone.name + "' reaches no controller");

        for (Server other : allBut(alone)) {
            world.network.mend(alone, other);
            world.network.mend(other, alone);
        }
        awaitNoProblem(alone);
    }

    @Test
    void theLossOfOneOfFiveNodesLeavesTooFewNodesAndCopies() {
        Server lost = follower();
        lost.kill();
        awaitFault(leader(), Problem.Code.SHORT_OF_COPIES, "short of three whole copies");
        awaitFault(leader(), Problem.Code.TOO_FEW_NODES, "only 4 nodes are up");

        lost.start();
        awaitNoProblem(leader());
    }

    @Test
    void partitionsAreRecoveringAfterAPowerCut() {
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(server -> server.handicaps.diskDelayNanos = 100 * MILLI);
        world.servers.forEach(Server::start);
        awaitFault(world.servers.getFirst(), Problem.Code.RECOVERING, "partitions are recovering");

        world.servers.forEach(server -> server.handicaps.diskDelayNanos = 0);
        awaitNoProblem(world.servers.getFirst());
    }

    @Test
    void aLinkThatIsCutInOneDirectionIsNamed() {
        Server from = allBut(leader()).getFirst();
        Server to = allBut(leader()).getLast();
        world.network.cut(from, to);
        trial.clients.start(false);
        awaitFault(leader(), Problem.Code.STALLED_LINK, "its messages do not reach");

        world.network.mend(from, to);
        trial.clients.stop();
        awaitNoProblem(leader());
    }

    @Test
    void anEpochThatWaitsForAllDisksIsOverdue() {
        world.servers.forEach(server -> server.handicaps.diskDelayNanos = 2 * SECOND);
        produce(leader(), move(1));
        awaitFault(leader(), Problem.Code.OVERDUE_EPOCH, "has waited");

        world.servers.forEach(server -> server.handicaps.diskDelayNanos = 0);
        awaitNoProblem(leader());
    }

    private List<Server> allBut(Server one) {
        return world.servers.stream().filter(server -> !server.equals(one)).toList();
    }

    private void awaitFault(Server asked, Problem.Code code, String text) {
        Status status = awaitStatus(asked, seen -> seen.problemCodes().contains(code));
        assertThat(status.problems().get(status.problemCodes().indexOf(code))).contains(text);
        assertThat(status.healthy()).isFalse();
    }

    private void awaitNoProblem(Server asked) {
        assertThat(awaitStatus(asked, seen -> seen.problemCodes().isEmpty()).healthy())
                .isTrue();
    }

    private Status awaitStatus(Server asked, Predicate<Status> wanted) {
        long deadline = world.now() + 60 * SECOND;
        while (true) {
            Reply reply = answer(asked, new Request.GetStatus(0));
            if (reply instanceof Reply.StatusReport report && wanted.test(report.status())) return report.status();
            assertThat(world.now()).as("the last answer was %s", reply).isLessThan(deadline);
            world.timeline.runFor(10 * MILLI);
        }
    }
}
