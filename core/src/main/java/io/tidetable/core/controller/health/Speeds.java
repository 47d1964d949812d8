package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/**
 * Finds out whether some owners' machines are lastingly slower than others. An epoch waits for its slowest owner, so the balancer
 * multiplies the owners' weights by their speeds.
 *
 * <p>On shared hosts every machine is slow at times, and among hundreds one always is. Moves cannot follow that, and only cost time.
 * So new speeds must first pass a trial: those that the earlier half of the recent samples suggests must have shortened the samples
 * of the later half. Noise fails that trial, since it does not repeat itself. See journal/work-by-speed.md.
 */
public final class Speeds {
    /** What one owner did in an epoch, and for how long its own rounds ran. That time has no wait for another node in it. */
    record Effort(double work, long nanos) {}

    /** A sample covers so many check periods. */
    private static final int SAMPLE_CHECK_PERIODS = 4;

    /** Together they cover about a minute. Amid noise, a shorter trial mistakes a host's slow spell for a slow machine. */
    private static final int SAMPLES = 16;

    /** An owner needs no trial if its rounds took {@link #PLAIN_FACTOR} times too long in so many samples in a row. */
    private static final int PLAIN_SAMPLES = 4;

    private static final double PLAIN_FACTOR = 2;

    /** A long spell of noise looks like that too. So for this many samples after any change, only a trial counts. */
    private static final int REST_SAMPLES = 150;

    /** New speeds must shorten the slowest owner's rounds by this factor, in the median sample of their trial. */
    private static final double WORTH_FACTOR = 1.15;

    /** They may gain nothing in so many samples. */
    private static final int MAX_FAILED_SAMPLES = 1;

    /** One owner's recovery shortens rounds too little to pass a trial. It counts once all samples show it this much quicker. */
    private static final double RECOVERY_FACTOR = 1.25;

    /** Rounds that take less than an interval over this number say little of speeds. */
    private static final int MEASURABLE_DIVISOR = 50;

    /** A slower node is for {@code Fencing}. */
    private static final double LEAST = 0.25;

    /** The status names an owner below this speed. */
    private static final double NOTABLE = 2.0 / 3;

    /** @param paces each owner's time for a unit of work, over the median owner's */
    private record Sample(Map<Peer, Double> paces, boolean busy) {}

    private final Map<Peer, Double> speeds = new LinkedHashMap<>();
    private final List<Sample> samples = new ArrayList<>();

    /** The epochs of the sample under way. */
    private final List<Sample> epochs = new ArrayList<>();

    private final long sampleNanos;
    private long sampledNanos;
    private long samplesSinceChange = REST_SAMPLES;
    private boolean changed;

    Speeds(Tuning tuning) {
        sampleNanos = SAMPLE_CHECK_PERIODS * tuning.roundNanos();
    }

    /**
     * Call for a committed epoch.
     *
     * @param busy whether the epoch was long enough for its length to matter
     */
    void measure(Map<Peer, Effort> efforts, long intervalNanos, boolean busy) {
        if (efforts.isEmpty()) return;
        double usualNanos = quantile(efforts.values().stream().mapToDouble(Effort::nanos), 0.5);
        if (usualNanos * MEASURABLE_DIVISOR < intervalNanos) return;
        double usualPace = quantile(efforts.values().stream().mapToDouble(Speeds::pace), 0.5);
        Map<Peer, Double> paces = new LinkedHashMap<>();
        efforts.forEach((owner, effort) -> paces.put(owner, pace(effort) / usualPace));
        epochs.add(new Sample(paces, busy));
    }

    private static double pace(Effort effort) {
        return Math.max(1, effort.nanos) / effort.work;
    }

    /** Call for each tick, with the time since the last. */
    void ticked(long elapsedNanos, List<Peer> members) {
        sampledNanos += elapsedNanos;
        if (sampledNanos < sampleNanos) return;
        sampledNanos %= sampleNanos;
        samples.add(new Sample(meanPaces(epochs), epochs.stream().anyMatch(Sample::busy)));
        epochs.clear();
        if (samples.size() > SAMPLES) samples.removeFirst();
        if (++samplesSinceChange > REST_SAMPLES && samples.size() >= PLAIN_SAMPLES) adopt(plainlySlow());
        if (samples.size() == SAMPLES) adopt(reviewed());
        speeds.keySet().retainAll(Set.copyOf(members));
    }

    /** The speeds that a full set of samples calls for. Owners that it leaves out keep theirs. */
    private Map<Peer, Double> reviewed() {
        Map<Peer, Double> measured = suggestedBy(samples);
        if (passTrial(suggestedBy(samples.subList(0, SAMPLES / 2)))) return measured;
        // Rounds that are too short to measure need no sharing out.
        if (measured.isEmpty()) return speeds.keySet().stream().collect(Collectors.toMap(owner -> owner, _ -> 1.0));
        List<Map<Peer, Double>> bySample =
                samples.stream().map(sample -> suggestedBy(List.of(sample))).toList();
        measured.keySet()
                .removeIf(owner -> !bySample.stream()
                        .allMatch(each -> each.getOrDefault(owner, 0.0) > RECOVERY_FACTOR * of(owner)));
        return measured;
    }

    private void adopt(Map<Peer, Double> newSpeeds) {
        if (newSpeeds.entrySet().stream().allMatch(speed -> speed.getValue() == of(speed.getKey()))) return;
        speeds.putAll(newSpeeds);
        changed = true;
        samplesSinceChange = 0;
        // The next trial needs samples that had no part in these speeds.
        samples.clear();
    }

    private Map<Peer, Double> plainlySlow() {
        List<Sample> latest = samples.subList(samples.size() - PLAIN_SAMPLES, samples.size());
        Map<Peer, Double> slow = suggestedBy(latest);
        slow.keySet().removeIf(owner -> !latest.stream().allMatch(sample -> isPlainlySlow(owner, sample)));
        return slow;
    }

    private boolean isPlainlySlow(Peer owner, Sample sample) {
        return sample.busy && of(owner) * sample.paces.getOrDefault(owner, 0.0) > PLAIN_FACTOR;
    }

    /** The fastest quarter get full shares, so that one very fast machine does not get most of the rows. */
    private static Map<Peer, Double> suggestedBy(List<Sample> samples) {
        Map<Peer, Double> suggested = meanPaces(samples);
        if (suggested.isEmpty()) return suggested;
        double full = quantile(suggested.values().stream().mapToDouble(Double::doubleValue), 0.25);
        suggested.replaceAll((_, pace) -> Math.clamp(full / pace, LEAST, 1));
        return suggested;
    }

    /** The means are geometric, so that one long epoch does not decide. */
    private static Map<Peer, Double> meanPaces(List<Sample> samples) {
        return samples.stream()
                .flatMap(sample -> sample.paces.entrySet().stream())
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey,
                        LinkedHashMap::new,
                        Collectors.collectingAndThen(
                                Collectors.averagingDouble(pace -> StrictMath.log(pace.getValue())), StrictMath::exp)));
    }

    private boolean passTrial(Map<Peer, Double> suggested) {
        double[] gains = samples.subList(SAMPLES / 2, SAMPLES).stream()
                .mapToDouble(sample -> gain(suggested, sample))
                .toArray();
        return DoubleStream.of(gains).filter(gain -> gain <= 1).count() <= MAX_FAILED_SAMPLES
                && quantile(DoubleStream.of(gains), 0.5) > WORTH_FACTOR;
    }

    /** By what factor those speeds would have shortened the sample's rounds. An epoch with time to spare gains nothing. */
    private double gain(Map<Peer, Double> suggested, Sample sample) {
        if (!sample.busy) return 1;
        return longestRound(sample, this::of) / longestRound(sample, owner -> suggested.getOrDefault(owner, of(owner)));
    }

    /** What the slowest owner would have taken, had the work been shared out by those speeds. */
    private static double longestRound(Sample sample, ToDoubleFunction<Peer> speed) {
        double longest = sample.paces.entrySet().stream()
                .mapToDouble(pace -> speed.applyAsDouble(pace.getKey()) * pace.getValue())
                .max()
                .orElseThrow();
        return longest / sample.paces.keySet().stream().mapToDouble(speed).sum();
    }

    private static double quantile(DoubleStream values, double share) {
        double[] sorted = values.sorted().toArray();
        return sorted[(int) (sorted.length * share)];
    }

    /** From {@link #LEAST} to 1. */
    public double of(Peer owner) {
        return speeds.getOrDefault(owner, 1.0);
    }

    /** Whether a speed has changed since the last call. */
    public boolean takeChange() {
        boolean before = changed;
        changed = false;
        return before;
    }

    /** For the cluster's status. */
    public List<String> notes(List<Peer> owners) {
        return owners.stream()
                .filter(owner -> of(owner) < NOTABLE)
                .map(owner -> "%s has been slow at its tasks, and gets %.0f%% of its usual work"
                        .formatted(owner.name(), Math.floor(100 * of(owner))))
                .toList();
    }
}
