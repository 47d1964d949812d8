package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.weather.Climate;
import io.tidetable.simulator.weather.HostCosts;
import io.tidetable.simulator.weather.Kind;
import io.tidetable.simulator.weather.Probes;
import io.tidetable.simulator.weather.Reactions;
import io.tidetable.simulator.weather.ReadAges;
import io.tidetable.simulator.weather.Report;
import io.tidetable.simulator.weather.Strikes;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.World;
import io.tidetable.storage.io.Sizes;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A cluster with default limits under a light load, while one kind of fault keeps striking or one machine is sick. It measures
 * what users see, and then judges the history as a seed's. Its steps take about as long as those of real processes.
 */
final class Weather {
    private static final long CALM_NANOS = 5 * SECOND;

    private final Climate climate;
    private final Trial trial;
    private final World world;
    private final ClusterState state;

    private Weather(Climate climate, Trial trial) {
        this.climate = climate;
        this.trial = trial;
        world = trial.world;
        state = trial.epochs.state();
    }

    static Report measure(int nodes, int seconds, Kind kind, Climate climate) {
        var delays = new Setup.Delays(climate.hopMicros() * MICRO, 2 * MILLI, climate.workMillis() * MILLI, 6 * MILLI);
        var sizes = new Sizes(1 << 20, 1 << 20, 1 << 12);
        int partitions = nodes * climate.partitionsPerNode();
        var setup = new Setup(nodes, nodes, partitions, 500, Tuning.DEFAULTS, sizes, 64, delays, false);
        try (var trial = new Trial(Mode.FAULTS, Extra.NONE, new Dice(climate.seed()), setup, null)) {
            return new Weather(climate, trial).run(kind, seconds);
        }
    }

    private Report run(Kind kind, int seconds) {
        warmUp();
        var probes = new Probes(world, state);
        probes.runUntil(world.now() + CALM_NANOS, List.of());

        var reactions = new Reactions(world, state);
        world.watch(reactions);
        var ages = new ReadAges(world, state);
        world.watch(ages);
        var strikes = new Strikes(world, state, kind, climate.seed());
        long end = world.now() + seconds * SECOND;
        strikes.strikeUntil(end);
        probes.runUntil(end, strikes.sick());
        Reactions.Summary cluster = reactions.summary();
        ReadAges.Summary age = ages.summary();
        List<String> sick = strikes.sick().stream().map(server -> server.name).toList();
        boolean named = sick.stream().anyMatch(this::statusNames);

        strikes.cure();
        trial.clients.stop();
        trial.await(() ->
                trial.clients.unfinished() + probes.unansweredUpdates() == 0 ? trial.scan() : "writes have no answer");
        trial.judge();
        return new Report(kind, probes.service(strikes.times(), end), age, cluster, sick, named);
    }

    private void warmUp() {
        world.servers.forEach(Server::start);
        trial.awaitWhole();
        trial.clients.setMoveNanos(climate.moveMillis() * MILLI);
        trial.clients.startProducers(climate.producers(), climate.plainSenders());
        HostCosts.charge(world, climate);
        world.timeline.runFor(CALM_NANOS);
    }

    private boolean statusNames(String node) {
        return trial.problems().stream()
                .anyMatch(Pattern.compile("\\b" + node + "\\b").asPredicate());
    }
}
