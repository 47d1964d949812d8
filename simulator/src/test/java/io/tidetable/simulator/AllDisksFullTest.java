package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AllDisksFullTest extends Script {
    @Test
    void statusReportsNoLossAndTheClusterReturnsOnceThereIsRoom() {
        work();
        world.servers.forEach(server -> server.drive().setFull(true));
        List<List<Reply>> replies = new ArrayList<>();
        for (int look = 0; look < 300; look++) {
            world.timeline.runFor(100 * MILLI);
            for (Server server : world.servers)
                if (server.incarnation() != null) replies.add(ask(server, new Request.GetStatus(0)));
        }

        assertThat(replies.stream()
                        .flatMap(List::stream)
                        .flatMap(reply -> ((Reply.StatusReport) reply).status().problems().stream())
                        .distinct())
                .anyMatch(problem -> problem.contains("its disk is full"))
                .noneMatch(problem -> problem.contains("cannot be rebuilt"));

        world.servers.forEach(server -> server.drive().setFull(false));
        trial.settle(Set.of());
        trial.judge();
    }
}
