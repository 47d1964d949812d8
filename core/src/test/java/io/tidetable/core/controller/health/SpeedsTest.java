package io.tidetable.core.controller.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.Peer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Thirty owners get work by their granted speeds, as the balancer would give it, and each round's time is off by up to 30%. */
class SpeedsTest {
    private static final long INTERVAL_NANOS = 500_000_000;
    private static final long EPOCH_NANOS = INTERVAL_NANOS / 2;
    private static final double ROUND_NANOS = 50e6;

    private final List<Peer> owners =
            IntStream.range(0, 30).mapToObj(i -> new Peer("n" + i, i, "n" + i)).toList();
    private final double[] slowness = owners.stream().mapToDouble(_ -> 1).toArray();
    private final Speeds speeds = new Speeds(Tuning.DEFAULTS);
    private final Random noise = new Random(1);

    @Test
    void likeMachinesAreLeftAlone() {
        assertThat(roundsOfMovesIn(600, true)).isZero();
        assertThat(owners).allMatch(owner -> speeds.of(owner) == 1);
    }

    @Test
    void unlikeMachinesSettleAtTheirTrueSpeedsInFewRounds() {
        Arrays.fill(slowness, 20, 25, 1.6);
        Arrays.fill(slowness, 25, 30, 2.5);
        assertThat(roundsOfMovesIn(600, true)).isBetween(1, 3);
        for (int i = 0; i < owners.size(); i++)
            assertThat(speeds.of(owners.get(i)) * slowness[i]).isCloseTo(1, within(0.2));
        assertThat(speeds.notes(owners)).anyMatch(note -> note.startsWith("n29 has been slow"));
    }

    @Test
    void speedsThatOnlyWaverAreNotChased() {
        int rounds = 0;
        for (int spell = 0; spell < 200; spell++) {
            Arrays.setAll(slowness, _ -> noise.nextDouble(1, 3));
            rounds += roundsOfMovesIn(3, true);
        }
        assertThat(rounds).isZero();
    }

    @Test
    void aLastingDifferenceCountsThoughItFadesAtTimes() {
        for (int spell = 0; spell < 6; spell++) {
            Arrays.fill(slowness, 20, 30, 2);
            roundsOfMovesIn(28, true);
            Arrays.fill(slowness, 20, 30, 1.2);
            roundsOfMovesIn(4, true);
        }
        assertThat(speeds.of(owners.getLast())).isLessThan(0.7);
    }

    @Test
    void nothingMovesWhileEpochsAreShort() {
        slowness[0] = 3;
        assertThat(roundsOfMovesIn(600, false)).isZero();
    }

    @Test
    void aMachineThatHasRecoveredGetsItsWorkBack() {
        slowness[0] = 4;
        assertThat(roundsOfMovesIn(30, true)).isPositive();
        assertThat(speeds.of(owners.getFirst())).isLessThan(0.4);
        slowness[0] = 1;
        roundsOfMovesIn(100, true);
        assertThat(speeds.of(owners.getFirst())).isGreaterThan(0.95);
    }

    private int roundsOfMovesIn(int seconds, boolean busy) {
        int rounds = 0;
        for (int epoch = 0; epoch < 4 * seconds; epoch++) {
            double mean = owners.stream().mapToDouble(speeds::of).average().orElseThrow();
            Map<Peer, Speeds.Effort> efforts = new LinkedHashMap<>();
            for (int i = 0; i < owners.size(); i++) {
                double work = speeds.of(owners.get(i)) / mean;
                efforts.put(owners.get(i), new Speeds.Effort(work, (long)
                        (work * slowness[i] * ROUND_NANOS * noise.nextDouble(0.7, 1.3))));
            }
            speeds.measure(efforts, INTERVAL_NANOS, busy);
            speeds.ticked(EPOCH_NANOS, owners);
            if (speeds.takeChange()) rounds++;
        }
        return rounds;
    }
}
