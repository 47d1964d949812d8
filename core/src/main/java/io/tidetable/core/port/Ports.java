package io.tidetable.core.port;

/** Everything that an incarnation needs from the outside. A real node and the simulator each supply their own. */
public record Ports(
        Host host,
        Workers workers,
        Links links,
        ControlLog controlLog,
        Journal journal,
        PieceStore pieces,
        ClusterMark mark,
        Scrubber scrubber,
        DamageLog damage,
        Engine engine,
        Sources sources,
        Stopwatch stopwatch) {}
