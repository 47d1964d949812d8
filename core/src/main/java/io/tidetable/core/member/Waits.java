package io.tidetable.core.member;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.ToController;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * For how long this node has waited for each peer's answers in the last check period. A wait for its own disk counts as a wait for
 * itself. The controller judges the figures of all nodes together. See journal/judging-by-harm.md.
 */
public final class Waits {
    /** An update is to be answered within this time. A shorter wait does no harm, and a longer one counts in full. */
    private static final long FREE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A smaller mean is not worth a mention. */
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The check period slides in so many steps. */
    private static final int SLOTS = 10;

    private static final class Tally {
        final long[] answers = new long[SLOTS];
        final long[] lateNanos = new long[SLOTS];
    }

    private final Map<Peer, Tally> tallies = new LinkedHashMap<>();
    private final long[] writtenBytes = new long[SLOTS];
    private final long slotNanos;
    private long slotEndNanos;
    private int slot;

    public Waits(Tuning tuning, long now) {
        slotNanos = Math.max(1, tuning.roundNanos() / SLOTS);
        slotEndNanos = now + slotNanos;
    }

    /** Call once for an answer, however many updates it is for. */
    public void answered(Peer by, long askedNanos, long now) {
        slide(now);
        Tally tally = tallies.computeIfAbsent(by, _ -> new Tally());
        tally.answers[slot]++;
        if (now - askedNanos > FREE_NANOS) tally.lateNanos[slot] += now - askedNanos;
    }

    /**
     * The same for a trial that is made so often, but only one at a time. A slow one counts for those that it has held back too,
     * as it would have held up the updates of that time.
     */
    public void tried(Peer by, long askedNanos, long gapNanos, long now) {
        answered(by, askedNanos, now);
        long first = Math.max(askedNanos, now - SLOTS * slotNanos);
        for (long due = first + gapNanos; due - now < 0; due += gapNanos) answered(by, due, now);
    }

    /** This node's disk has been given so much to write, which may explain why it answers late. */
    public void writes(long bytes) {
        writtenBytes[slot] += bytes;
    }

    /** How many of the peer's answers have been timed in the last check period. */
    public long answers(Peer by, long now) {
        slide(now);
        Tally tally = tallies.get(by);
        return tally == null ? 0 : sum(tally.answers);
    }

    public ToController.Waited report(long heldUpNanos, long now) {
        slide(now);
        tallies.values().removeIf(tally -> sum(tally.answers) == 0);
        List<ToController.Stall> late = new ArrayList<>(0);
        tallies.forEach((peer, tally) -> {
            // One more in the divisor, since a lone answer is weak evidence.
            long meanNanos = sum(tally.lateNanos) / (sum(tally.answers) + 1);
            if (meanNanos >= LEAST_NANOS) late.add(new ToController.Stall(peer, meanNanos));
        });
        return new ToController.Waited(late, heldUpNanos, sum(writtenBytes));
    }

    private void slide(long now) {
        if (now - slotEndNanos < 0) return;
        long steps = (now - slotEndNanos) / slotNanos + 1;
        slotEndNanos += steps * slotNanos;
        for (long step = Math.min(steps, SLOTS); step > 0; step--) {
            slot = (slot + 1) % SLOTS;
            writtenBytes[slot] = 0;
            for (Tally tally : tallies.values()) {
                tally.answers[slot] = 0;
                tally.lateNanos[slot] = 0;
            }
        }
    }

    private static long sum(long[] slots) {
        return Arrays.stream(slots).sum();
    }
}
