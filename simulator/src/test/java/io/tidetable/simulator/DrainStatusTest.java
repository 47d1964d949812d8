package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.Placement;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What status says of a drain under load. Every script must settle and keep every promise. */
class DrainStatusTest extends SettlingScript {
    private Server node;

    DrainStatusTest() {
        super(Mode.FAULTS, setup(6, 12, 2, true));
    }

    @BeforeEach
    void begin() {
        work();
        world.timeline.runFor(2 * SECOND);
        node = follower();
    }

    @Test
    void statusStaysHealthyThroughADrainWhichThenOutlastsARestart() {
        assertThat(answer(leader(), new AdminRequest.Drain(0, node.name, true))).isInstanceOf(Reply.Done.class);
        long deadline = world.now() + 30 * SECOND;
        for (Status status = status(); !shows(status, "drained"); status = status()) {
            assertThat(status.problems()).isEmpty();
            assertThat(world.now()).isLessThan(deadline);
        }
        assertThat(IntStream.range(0, state.partitions()).mapToObj(state::placement))
                .allMatch(Placement::fullyCopied);

        node.kill();
        node.start();
        world.timeline.runFor(10 * SECOND);
        assertThat(shows(status(), "drained")).isTrue();
    }

    @Test
    void aMoveIsShortOfCopiesOnceTheReplacedFollowerIsLost() {
        answer(leader(), new AdminRequest.Drain(0, node.name, true));
        within(
                10,
                () -> IntStream.range(0, state.partitions())
                        .anyMatch(p -> !state.placement(p).fullyCopied()));
        assertThat(status().partitions().shortOfCopies()).isZero();
        node.kill();
        within(1, () -> state.member(node.name) == null);

        assertThat(status().partitions().shortOfCopies()).isPositive();
        node.start();
    }

    private boolean shows(Status status, String condition) {
        return status.nodes().stream()
                .anyMatch(each -> each.id().equals(node.name) && each.state().equals(condition));
    }
}
