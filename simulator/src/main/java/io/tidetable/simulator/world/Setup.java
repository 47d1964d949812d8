package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.config.Tuning;
import io.tidetable.simulator.time.Dice;
import io.tidetable.storage.io.Sizes;
import java.time.Duration;
import java.util.List;

/**
 * A cluster's shape, limits and speeds. Limits are drawn small, so that rare paths are common.
 *
 * @param seeds how many of the nodes are seeds, and found the cluster; the others join it
 * @param encoded whether messages pass through their binary form; if not, nodes share them, which shows any change to one
 */
public record Setup(
        int nodes,
        int seeds,
        int partitions,
        int intervalMillis,
        Tuning tuning,
        Sizes sizes,
        int blockBytes,
        Delays delays,
        boolean encoded) {

    /** The typical time of each kind of step. */
    public record Delays(long networkNanos, long diskNanos, long workNanos, long controlNanos) {}

    public long intervalNanos() {
        return intervalMillis * MILLI;
    }

    public Setup withInterval(int millis) {
        return new Setup(nodes, seeds, partitions, millis, tuning, sizes, blockBytes, delays, encoded);
    }

    public Setup withDeputiesAbove(int members) {
        return with(members, tuning.exactBatches());
    }

    public Setup withExactBatches(boolean exact) {
        return with(tuning.deputiesAbove(), exact);
    }

    private Setup with(int deputiesAbove, boolean exactBatches) {
        var changed = new Tuning(
                tuning.suspectAfter(),
                tuning.stallAfter(),
                tuning.updateLinger(),
                exactBatches,
                tuning.rangeBytes(),
                tuning.epochBytes(),
                tuning.backlogBytes(),
                tuning.pendingUpdateBytes(),
                tuning.keyLifetime(),
                tuning.readableEpochs(),
                tuning.replayDebt(),
                tuning.checkpointAge(),
                tuning.lineageBytes(),
                tuning.chunkBytes(),
                tuning.bulkBytesPerSecond(),
                tuning.followerSpread(),
                deputiesAbove,
                tuning.standbys(),
                tuning.balance());
        return new Setup(nodes, seeds, partitions, intervalMillis, changed, sizes, blockBytes, delays, encoded);
    }

    /** @param ample whether limits and speeds must leave the load within capacity, as P6 assumes */
    public static Setup draw(Dice dice, boolean ample) {
        int nodes = dice.chance(0.85) ? dice.between(5, 7) : dice.between(8, 15);
        long slowest = ample ? MILLI : 8 * MILLI;
        long leastBytes = ample ? 1 << 16 : 256;
        Tuning tuning = new Tuning(
                Duration.ofMillis(dice.between(500, 1500)),
                Duration.ofMillis(dice.between(ample ? 1500 : 700, 3000)),
                Duration.ofNanos(dice.spread(10 * MICRO, 20 * MILLI)),
                dice.chance(0.25),
                (int) dice.spread(32, 1 << 14),
                dice.spread(leastBytes, 1 << 20),
                dice.spread(2 * leastBytes, 1 << 20),
                dice.spread(2 * leastBytes, 1 << 20),
                Tuning.DEFAULTS.keyLifetime(),
                dice.between(2, 4),
                Duration.ofNanos(dice.spread(MILLI, 4000 * MILLI)),
                Duration.ofMillis(dice.spread(1000, 12_000)),
                dice.spread(512, 1 << 18),
                (int) dice.spread(128, 1 << 13),
                dice.spread(1 << 15, 1 << 24),
                dice.between(2, 12),
                dice.chance(0.5) ? dice.between(3, nodes - 1) : Tuning.DEFAULTS.deputiesAbove(),
                dice.chance(0.75),
                dice.chance(0.7));
        Sizes sizes = new Sizes(
                (int) dice.spread(512, 1 << 14), (int) dice.spread(1 << 11, 1 << 15), 512 << dice.between(0, 3));
        if (sizes.fileBytes() % 2 == 0) sizes = sizes.listingFrom(1);
        Delays delays = new Delays(
                dice.spread(50 * MICRO, slowest),
                dice.spread(50 * MICRO, slowest),
                dice.spread(50 * MICRO, slowest),
                dice.spread(500 * MICRO, 3 * slowest));
        return new Setup(
                nodes,
                ample ? nodes : dice.between(5, nodes),
                dice.between(2, 12),
                dice.pick(ample ? List.of(250, 500) : List.of(100, 250, 500, 500)),
                tuning,
                sizes,
                8 << dice.between(0, 6),
                delays,
                dice.chance(0.25));
    }
}
