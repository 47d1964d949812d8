package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node owns all partitions by its weight alone, and so is nobody's follower. Its recovery is as long as the largest share. */
class LargeOwnerTest extends Script {

    LargeOwnerTest() {
        super(Mode.FAULTS, withoutStandbys(5, 4, 2));
    }

    @Test
    void eachOfItsFollowersInheritsOnePartition() {
        Server large = world.servers.getLast();
        large.weight = 8;
        serve();
        assertThat(owned(large)).isEqualTo(4);

        large.kill();
        within(5, () -> owned(large) == 0 && state.layout().settled());

        List<Server> followers = world.servers.subList(0, 4);
        assertThat(followers).extracting(this::owned).containsOnly(1L);
    }
}
