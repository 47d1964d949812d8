package io.tidetable.simulator.world;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.time.Trace;
import io.tidetable.wire.JobSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The machines of one cluster, and what lies between them. */
public final class World {
    public final Timeline timeline = new Timeline();
    public final Dice dice;
    public final Trace trace;
    public final Setup setup;

    /** What nodes start with from now on. */
    public Tuning tuning;

    public final Network network;
    public final ControlGroup control;
    public final List<Server> servers = new ArrayList<>();

    /** What each new incarnation is told of its machine's other jobs. */
    public Function<Server, OtherJobs> otherJobs = _ -> OtherJobs.NONE;

    final List<Watcher> watchers = new ArrayList<>();
    final Software software;

    /** The job that founds the cluster, and the code that stands in for every jar. */
    public record Software(JobSpec founding, io.tidetable.api.Job code) {}

    public World(Dice dice, Setup setup, Software software, @Nullable Consumer<String> traceLines) {
        this.dice = dice;
        this.setup = setup;
        tuning = setup.tuning();
        this.software = software;
        this.trace = new Trace(timeline, traceLines);
        this.network = new Network(this);
        for (int index = 0; index < setup.nodes(); index++) servers.add(new Server(this, index));
        this.control = new ControlGroup(this);
    }

    public void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    public long now() {
        return timeline.now();
    }

    public Server serverAt(String address) {
        return servers.get(Integer.parseInt(address, 1, address.length(), 10));
    }

    /** Frees off-heap memory. */
    public void end() {
        servers.forEach(Server::kill);
    }
}
