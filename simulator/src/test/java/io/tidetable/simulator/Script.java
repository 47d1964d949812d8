package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.Tuning;
import io.tidetable.core.message.Message;
import io.tidetable.core.port.Caller;
import io.tidetable.core.state.ClusterState;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import io.tidetable.storage.Sizes;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Five nodes with fixed limits, and the steps that scripted tests share. */
abstract class Script {
    final Trial trial;
    final World world;
    final ClusterState state;

    Script() {
        this(setup(5, false));
    }

    Script(Setup setup) {
        trial = new Trial(Mode.FAULTS, new Dice(1), setup, null);
        world = trial.world;
        state = trial.epochs.state();
    }

    void start() {
        world.servers.forEach(Server::start);
        trial.awaitWhole();
    }

    void within(int seconds, BooleanSupplier condition) {
        assertThat(world.timeline.runUntil(condition, seconds * SECOND))
                .as("within %d s", seconds)
                .isTrue();
    }

    /** Asks a node directly, so the checks of the promises do not see it. */
    List<Reply> ask(Server server, Request request) {
        List<Reply> replies = new ArrayList<>();
        Objects.requireNonNull(server.incarnation()).node().handle(request, new Caller() {
            @Override
            public void reply(Reply reply) {
                replies.add(reply);
            }

            @Override
            public String account() {
                return "";
            }
        });
        return replies;
    }

    Reply answer(Server server, Request request) {
        List<Reply> replies = ask(server, request);
        within(10, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    Status status() {
        return ((Reply.StatusReport) answer(leader(), new Request.GetStatus(0))).status();
    }

    void restartAll() {
        world.servers.forEach(Server::cutPower);
        start();
        within(10, () -> world.servers.stream().allMatch(Server::ready));
    }

    void work() {
        start();
        trial.clients.start(false);
        world.timeline.runFor(2 * SECOND);
    }

    void quieten() {
        trial.clients.stop();
        assertThat(world.timeline.runUntil(() -> trial.clients.unfinished() == 0, 5 * SECOND))
                .isTrue();
        world.timeline.runFor(SECOND);
    }

    Server follower() {
        return world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .findFirst()
                .orElseThrow();
    }

    Server leader() {
        return world.control.leader().orElseThrow();
    }

    /** Runs on to the next message of that kind, and acts at the instant of its sending. */
    void untilSent(Class<? extends Message> kind, Runnable action) {
        boolean[] seen = {false};
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (seen[0] || !kind.isInstance(message)) return;
                seen[0] = true;
                action.run();
            }
        });
        assertThat(world.timeline.runUntil(() -> seen[0], 30 * SECOND))
                .as("%s is sent", kind)
                .isTrue();
    }

    static Setup setup(int partitions, boolean balance) {
        Tuning tuning = new Tuning(
                Duration.ofMillis(1500),
                Duration.ofSeconds(2),
                Duration.ofMillis(2),
                1 << 10,
                1 << 20,
                1 << 20,
                1 << 20,
                2,
                Duration.ofSeconds(4),
                Duration.ofSeconds(3),
                1 << 20,
                1 << 12,
                1 << 20,
                4,
                balance);
        var delays = new Setup.Delays(200 * MICRO, 500 * MICRO, 500 * MICRO, 20 * MILLI);
        return new Setup(5, 5, partitions, 500, tuning, new Sizes(1 << 12, 1 << 14, 1 << 10), 64, delays, true);
    }
}
