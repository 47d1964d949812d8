package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.check.ScrubPasses;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.disk.Mount;
import io.tidetable.simulator.world.Server;
import java.io.IOException;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** At the lowest bulk rate that a seed draws, the scrub reads 2 KiB a second, while clients keep making the files larger. */
class SlowScrubTest extends Script {
    private static final long BULK_BYTES_PER_SECOND = 1 << 15;

    /** More than the scrub reads in the usual patience. */
    private static final long FILLED_BYTES = 400 << 10;

    SlowScrubTest() {
        super(Mode.FAULTS, withLateCheckpoints(BULK_BYTES_PER_SECOND));
    }

    private void fill() {
        work();
        within(
                300,
                () -> world.servers.stream().anyMatch(server -> server.drive().bytes() > FILLED_BYTES));
    }

    @Test
    void aScrubThatKeepsItsPaceGetsTheTimeThatItsFilesNeed() {
        fill();
        long began = world.now();

        trial.awaitScrub();

        assertThat(world.now() - began).as("more than the usual patience").isGreaterThan(125 * SECOND);
        trial.clients.stop();
        within(
                600,
                () -> IntStream.range(0, state.partitions())
                        .allMatch(p -> state.checkpoints(p).newest() == state.head(p)));
        trial.settle(Set.of());
        trial.judge();
    }

    @Test
    void aScrubAtHalfThePromisedPaceFailsTheRunWhateverElseIsOnTheDrives() throws IOException {
        fill();
        for (Server server : world.servers) {
            Mount mount = server.drive().mount();
            mount.open("never-read").write(mount.allocate(1 << 20), 0);
        }

        assertThatThrownBy(() -> trial.awaitScrub(2 * BULK_BYTES_PER_SECOND))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("has not ended a whole pass");
    }

    @Test
    void aPassThatWasLateIsRememberedOnceItHasEnded() {
        serve();
        Server late = follower();
        var passes = new ScrubPasses(world, BULK_BYTES_PER_SECOND);
        late.setPaused(true);
        watch(passes, passes::overdue);
        late.setPaused(false);

        watch(passes, () -> passes.awaited().isEmpty());

        assertThat(passes.overdue()).isTrue();
    }

    private void watch(ScrubPasses passes, BooleanSupplier until) {
        trial.await(() -> {
            String awaited = passes.awaited();
            return until.getAsBoolean() ? "" : "still watching. " + awaited;
        });
    }

    @Test
    void aScrubThatStandsStillFailsTheRunAsSoonAsAnyOtherWait() {
        serve();
        follower().setPaused(true);
        long began = world.now();

        assertThatThrownBy(trial::awaitScrub)
                .isInstanceOf(Violation.class)
                .hasMessageContaining(follower() + " has not ended a whole pass");
        assertThat(world.now() - began).isLessThan(125 * SECOND);
    }
}
