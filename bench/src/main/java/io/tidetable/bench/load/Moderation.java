package io.tidetable.bench.load;

/** One point update. */
public sealed interface Moderation {
    Target target();

    /** Sets the label, and bans or blocks, or lifts that. */
    record Verdict(Target target, int label, boolean flag) implements Moderation {}

    /**
     * Adds strikes. Unless it is 0, the correction is added to a field that the job writes too (a viewer's abuse score,
     * or a video's views), which shows whether the update took effect at the right point among the events.
     */
    record Strike(Target target, int strikes, int correction) implements Moderation {}
}
