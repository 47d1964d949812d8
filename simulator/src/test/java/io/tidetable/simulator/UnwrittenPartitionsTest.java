package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A partition that no epoch has written has no history, so it is never short of copies for want of verified files. */
class UnwrittenPartitionsTest extends Script {
    private static final int VERIFY_SECONDS = 10;

    UnwrittenPartitionsTest() {
        super(Mode.FAULTS, listing(withoutCheckpoints(5, 64)));
    }

    @Test
    void theyAreWholeAfterARestartOfAll() {
        work();
        quieten();
        world.servers.forEach(Server::cutPower);
        for (Server server : world.servers) server.handicaps.verifyNanos = VERIFY_SECONDS * SECOND;
        world.servers.forEach(Server::start);
        within(5, () -> world.servers.stream().allMatch(Server::ready));
        assertThat(partitions()).anyMatch(p -> state.head(p) == 0);
        assertThat(partitions())
                .as("written partitions wait for the files to be verified")
                .anyMatch(p -> state.head(p) > 0 && !state.placement(p).fullyCopied());

        within(
                2 * VERIFY_SECONDS,
                () -> partitions().allMatch(p -> state.placement(p).complete()));
        trial.await(trial::scan);
        trial.judge();
    }

    private IntStream partitions() {
        return IntStream.range(0, state.partitions());
    }

    private static Setup listing(Setup usual) {
        return new Setup(
                usual.nodes(),
                usual.seeds(),
                usual.partitions(),
                usual.intervalMillis(),
                usual.tuning(),
                usual.sizes().listingFrom(1),
                usual.blockBytes(),
                usual.delays(),
                usual.encoded());
    }
}
