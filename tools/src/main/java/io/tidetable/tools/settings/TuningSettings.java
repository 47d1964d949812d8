package io.tidetable.tools.settings;

import io.tidetable.core.config.Tuning;
import io.tidetable.node.memory.MemoryLimits;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The protocol's limits and timings, as settings. */
public final class TuningSettings {
    private static final Tuning DEFAULTS = Tuning.DEFAULTS;

    @Option(
            names = "--suspect-after",
            paramLabel = "TIME",
            converter = Units.Time.class,
            description = "Silence after which a node is fenced.")
    Duration suspectAfter = DEFAULTS.suspectAfter();

    @Option(
            names = "--stall-after",
            paramLabel = "TIME",
            converter = Units.Time.class,
            description = "How long a link or disk may make no progress before its node is fenced.")
    Duration stallAfter = DEFAULTS.stallAfter();

    @Option(
            names = "--update-linger",
            paramLabel = "TIME",
            converter = Units.TimeOrZero.class,
            description = "The time between two group commits of a node that is short of processor time.")
    Duration updateLinger = DEFAULTS.updateLinger();

    @Option(
            names = "--exact-batches",
            paramLabel = "true|false",
            arity = "1",
            description = "Whether each batch takes a whole interval, and not half of one while the cluster keeps up.")
    boolean exactBatches = DEFAULTS.exactBatches();

    @Option(
            names = "--range-size",
            paramLabel = "SIZE",
            converter = Units.BlockSize.class,
            description = "Input gathered for one read task.")
    int rangeBytes = DEFAULTS.rangeBytes();

    @Option(
            names = "--epoch-size",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description = "Input that one node offers to one epoch.")
    Optional<Long> epochBytes = Optional.empty();

    @Option(
            names = "--backlog-size",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description = "Uncommitted input that one node holds before it pushes back.")
    Optional<Long> backlogBytes = Optional.empty();

    @Option(
            names = "--pending-update-size",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description = "Uncommitted updates that one node holds before it refuses more.")
    Optional<Long> pendingUpdateBytes = Optional.empty();

    @Option(
            names = "--key-lifetime",
            paramLabel = "TIME",
            converter = Units.Time.class,
            description =
                    "For how long a repeat of an update with a caller's key gets the first answer. A later one is refused.")
    Duration keyLifetime = DEFAULTS.keyLifetime();

    @Option(
            names = "--readable-epochs",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "Committed epochs that stay readable; 16 at most.")
    int readableEpochs = DEFAULTS.readableEpochs();

    @Option(
            names = "--replay-debt",
            paramLabel = "TIME",
            converter = Units.Time.class,
            description = "Processor time to replay one node, above which it checkpoints.")
    Duration replayDebt = DEFAULTS.replayDebt();

    @Option(
            names = "--checkpoint-age",
            paramLabel = "TIME",
            converter = Units.Time.class,
            description = "The age of a partition's lineage, above which it is checkpointed.")
    Duration checkpointAge = DEFAULTS.checkpointAge();

    @Option(
            names = "--lineage-size",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description = "Lineage of one node's partitions, above which it checkpoints.")
    long lineageBytes = DEFAULTS.lineageBytes();

    @Option(
            names = "--chunk-size",
            paramLabel = "SIZE",
            converter = Units.BlockSize.class,
            description = "The size of a checkpoint's parts and a scan's pages.")
    int chunkBytes = DEFAULTS.chunkBytes();

    @Option(
            names = "--bulk-rate",
            paramLabel = "RATE",
            converter = Units.Rate.class,
            description = "The most for one node's checkpoints and repairs.")
    long bulkBytesPerSecond = DEFAULTS.bulkBytesPerSecond();

    @Option(
            names = "--heir-spread",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "Over how many nodes one node's followers are spread.")
    int heirSpread = DEFAULTS.followerSpread();

    @Option(
            names = "--deputies-above",
            paramLabel = "N",
            converter = Units.Count.class,
            description = "In a cluster of more nodes than this, deputies carry the controller's messages.")
    int deputiesAbove = DEFAULTS.deputiesAbove();

    @Option(
            names = "--standbys",
            paramLabel = "true|false",
            arity = "1",
            description =
                    "Whether each partition's first follower keeps its rows in memory, to answer reads and take over at once.")
    boolean standbys = DEFAULTS.standbys();

    @Option(
            names = "--balance",
            paramLabel = "true|false",
            arity = "1",
            description = "Whether partitions move away from loaded and slow nodes.")
    boolean balance = DEFAULTS.balance();

    public Tuning tuning(MemoryLimits memory) {
        if (heirSpread < 2) throw new IllegalArgumentException("heir-spread must be at least 2");
        if (readableEpochs > Tuning.MAX_READABLE_EPOCHS)
            throw new IllegalArgumentException("readable-epochs must be at most " + Tuning.MAX_READABLE_EPOCHS
                    + ". To read one epoch for longer, take a snapshot");
        return new Tuning(
                suspectAfter,
                stallAfter,
                updateLinger,
                exactBatches,
                rangeBytes,
                epochBytes.orElse(memory.plan().epochBytes()),
                backlogBytes.orElse(memory.plan().backlogBytes()),
                pendingUpdateBytes.orElse(memory.plan().pendingUpdateBytes()),
                keyLifetime,
                readableEpochs,
                replayDebt,
                checkpointAge,
                lineageBytes,
                chunkBytes,
                bulkBytesPerSecond,
                heirSpread,
                deputiesAbove,
                standbys,
                balance);
    }
}
