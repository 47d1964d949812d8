package io.tidetable.wire.names;

/**
 * A table's field that a window writes, or has written.
 *
 * @param meaning what it computes, and over which times
 * @param declared whether the current job has it
 */
public record WindowField(String name, String window, boolean inEventTime, String meaning, boolean declared) {
    public WindowField dropped() {
        return new WindowField(name, window, inEventTime, meaning, false);
    }

    public String describe() {
        return "a " + meaning + " of " + (inEventTime ? "event" : "batch") + " time in window '" + window + "'";
    }
}
