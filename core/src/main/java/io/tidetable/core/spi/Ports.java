package io.tidetable.core.spi;

import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.core.spi.meter.ReadTimes;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.ClusterIdStore;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.spi.storage.Journal;
import io.tidetable.core.spi.storage.Scrubber;
import io.tidetable.core.spi.storage.SpillFile;
import java.util.function.Supplier;

/** Everything that an incarnation needs from the outside. A real node and the simulator each supply their own. */
public record Ports(
        Host host,
        Workers workers,
        Links links,
        ControlLog controlLog,
        Journal journal,
        ChunkStore chunks,
        Supplier<SpillFile> spillFiles,
        ClusterIdStore mark,
        Scrubber scrubber,
        DamageLog damage,
        Engine engine,
        Sources sources,
        NameRegistry names,
        OtherJobs otherJobs,
        Stopwatch stopwatch,
        ReadTimes readTimes) {}
