package io.tidetable.simulator.time;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The only source of chance in a run. */
public final class Dice {
    private final SplittableRandom random;
    private boolean longDelays = true;

    public Dice(long seed) {
        this.random = new SplittableRandom(seed);
    }

    public long anyLong() {
        return random.nextLong();
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both ends are included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** Every order of magnitude between the two is equally likely. */
    public long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    /** A delay of about the typical length, now and then eight times that. */
    public long around(long typical) {
        long bits = random.nextLong();
        long delay = typical / 4 + ((typical * 3 / 2 * (bits & 1023)) >> 10);
        return longDelays && (bits >>> 58) == 0 ? delay * 8 : delay;
    }

    /** How long TCP takes to try again. */
    public long retransmission() {
        return spread(Timeline.MICRO, (longDelays ? 200 : 1) * Timeline.MILLI);
    }

    /** Ends the rare long delays, for a script that times steps to within less than one of those. */
    public void endLongDelays() {
        longDelays = false;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public <T> List<T> shuffled(Collection<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }
}
