package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P6 for input that a node fetches. There is one stream of it, which the last node of the plan reads. */
class OutsideInputTest extends Script {
    private static final long OLD = 60 * SECOND;

    private Sources.Lag readersLag = new Sources.Lag(true, OLD, List.of());

    private final class OneStream implements Sources {
        private final String self;
        private boolean reads;

        OneStream(String self) {
            this.self = self;
        }

        @Override
        public void follow(Plan plan, Positions positions) {
            reads = plan.nodes().getLast().equals(self);
        }

        @Override
        public Lag lag() {
            return reads ? readersLag : new Lag(true, 0, List.of());
        }
    }

    @BeforeEach
    void fetch() {
        world.servers.forEach(server -> server.sources = new OneStream(server.name));
        world.servers.forEach(Server::start);
        within(20, () -> world.servers.stream().allMatch(Server::ready));
    }

    @Test
    void aBacklogThatHasBeenSentLeavesReadsStaleUntilItIsCommitted() {
        var sent = new Sources.Sent(move(0).source(), move(0).stream(), List.of(new Sources.Step(2, OLD)));
        readersLag = new Sources.Lag(true, 0, List.of(sent));
        answer(leader(), move(0));
        world.timeline.runFor(2 * SECOND);
        assertThat(status().serving()).isFalse();

        answer(leader(), move(1));
        assertThat(status().serving()).isTrue();
    }

    @Test
    void aBacklogIsNotForgottenWhenItPassesToAMemberThatReportsLate() {
        trial.clients.start(false);
        world.timeline.runFor(2 * SECOND);
        Server reader = world.servers.getLast();
        Server next = world.servers.get(world.servers.size() - 2);
        assertThat(leader()).isNotIn(reader, next);
        List<Long> ages = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToMember.Lease lease)
                    ages.add(lease.closedTimestampNanos() - lease.freshNanos());
            }
        });

        next.handicaps.trafficClassDelayNanos[TrafficClass.PROMPT.ordinal()] = 200 * MILLI;
        reader.kill();
        world.timeline.runFor(5 * SECOND);
        assertThat(ages).isNotEmpty().allMatch(age -> age > OLD / 2);

        readersLag = new Sources.Lag(true, 0, List.of());
        world.timeline.runFor(3 * SECOND);
        assertThat(ages.getLast()).isLessThan(SECOND);
    }
}
