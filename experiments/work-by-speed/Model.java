package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.Peer;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Feeds a build's own Speeds with ten minutes of epochs, for five seeds. A round takes 60 ms at an even share, and moves are free and
 * exact. It runs with the Speeds of 0.9.0 too, whose methods differ.
 */
public final class Model {
    private static final long INTERVAL = 500_000_000;
    private static final long EPOCH = INTERVAL / 2;
    private static final int SEEDS = 5;
    private static final int EPOCHS = 2400;

    public static void main(String[] arguments) throws Exception {
        for (int owners : new int[] {5, 68, 300}) {
            run(owners, 1, 0.5, 2);
            run(owners, 1, 0.3, 20);
            run(owners, 2.3, 0.2, 2);
            run(owners, 2.3, 0.5, 2);
        }
    }

    /** @param spread how many times slower the slowest machine is than the fastest */
    private static void run(int count, double spread, double sigma, int noiseSeconds) throws Exception {
        List<Peer> owners = IntStream.range(0, count).mapToObj(i -> new Peer("n" + i, i, "n" + i)).toList();
        double rounds = 0, moves = 0, slowest = 0, unbalanced = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var dice = new Random(seed);
            var speeds = new Speeds(Tuning.DEFAULTS);
            double[] slowness = new double[count], shares = new double[count];
            Arrays.fill(shares, 1);
            for (int epoch = 0; epoch < EPOCHS; epoch++) {
                for (int i = 0; i < count; i++)
                    if (epoch == 0 || (epoch + 17 * i) % (4 * noiseSeconds) == 0)
                        slowness[i] = Math.pow(spread, i / (count - 1.0) - 0.5) * Math.exp(dice.nextGaussian(0, sigma));
                Map<Peer, Speeds.Effort> efforts = new LinkedHashMap<>();
                for (int i = 0; i < count; i++) efforts.put(owners.get(i), new Speeds.Effort(shares[i], (long) (60e6 * shares[i] * slowness[i])));
                slowest += efforts.values().stream().mapToLong(Speeds.Effort::nanos).max().orElseThrow() / 1e6;
                unbalanced += 60 * Arrays.stream(slowness).max().orElseThrow();
                if (!changes(speeds, efforts, owners)) continue;
                rounds++;
                double mean = owners.stream().mapToDouble(speeds::of).average().orElseThrow();
                for (int i = 0; i < count; i++) {
                    double share = speeds.of(owners.get(i)) / mean;
                    moves += Math.max(0, share - shares[i]) * 4096 / count;
                    shares[i] = share;
                }
            }
        }
        System.out.printf("%d owners, spread %.1f, sigma %.1f for %d s: %.1f rounds, %.0f moves, slowest %.0f ms, %.0f without moves%n",
                count, spread, sigma, noiseSeconds, rounds / SEEDS, moves / SEEDS, slowest / SEEDS / EPOCHS, unbalanced / SEEDS / EPOCHS);
    }

    private static boolean changes(Speeds speeds, Map<Peer, Speeds.Effort> efforts, List<Peer> owners) throws Exception {
        boolean released = method("measure").getParameterCount() == 4;
        if (released) method("measure").invoke(speeds, efforts, EPOCH, INTERVAL, true);
        else method("measure").invoke(speeds, efforts, INTERVAL, true);
        speeds.ticked(EPOCH, owners);
        boolean changed = (boolean) method(released ? "hasNews" : "takeChange").invoke(speeds);
        if (changed && released) method("heeded").invoke(speeds);
        return changed;
    }

    private static Method method(String name) {
        return Arrays.stream(Speeds.class.getDeclaredMethods()).filter(method -> method.getName().equals(name)).findFirst().orElseThrow();
    }
}
