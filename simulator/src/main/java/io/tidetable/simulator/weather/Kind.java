package io.tidetable.simulator.weather;

import java.util.Arrays;
import java.util.Locale;

/** What goes wrong during a measurement. The victim is not the controller, unless the kind says so. */
public enum Kind {
    CALM(0),
    /** A node is killed, and started again a second later. */
    KILLS(10_000),
    /** The same, more often. */
    QUICK_KILLS(3_000),
    /** The same for the controller. */
    CONTROLLER(20_000),
    /** Any node, the controller too, stops for 200 to 900 ms. */
    PAUSES(1_500),
    /** A node stops for 5 s. */
    FREEZES(20_000),
    FROZEN_CONTROLLER(20_000),
    /** A node loses a tenth of its packets, each way. */
    LOSSY_NODE(0),
    LOSSY_CONTROLLER(0),
    /** One sync in 50 takes 400 ms longer, on one disk. */
    STUTTERING_DISK(0),
    /** All that the controller's machine sends takes 200 ms longer. */
    SLOW_CONTROLLER(0),
    /** What one node sends to one other takes 100 ms longer. */
    SLOW_LINK(0),
    /** Two nodes cannot reach each other. */
    DEAD_LINK(0),
    /** A node gets a third of its processor time. */
    STARVED_NODE(0),
    /** The same node is killed every 6 s, and started again a second later. */
    CRASH_LOOP(0);

    /** The mean time between two faults. It is 0 for a sickness, which strikes once and lasts. */
    final int everyMillis;

    Kind(int everyMillis) {
        this.everyMillis = everyMillis;
    }

    public static Kind named(String name) {
        return Arrays.stream(values())
                .filter(kind -> kind.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "no weather is called '" + name + "'; choose from " + Arrays.toString(values())));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
