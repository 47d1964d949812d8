package io.tidetable.engine.store.row;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The highest scores that some keys' hashes have had. No other hash has had a score above the floor. One thread writes it, and others
 * may read beside that one: an entry never moves or goes, and its bound only rises.
 */
public final class ScoreBounds {
    /** How many hashes it keeps when it runs out of room. It has room for twice as many. */
    public final int keeps;

    /** Whether it has every hash that it was given, so that the floor means nothing. */
    private final boolean complete;

    private final long floor;

    /** Open addressing. A slot is a hash shifted left with a low bit of 1, or 0 if the slot is free; and then the hash's bound. */
    private final long[] slots;

    private int count;
    private long highest;

    public ScoreBounds(int keeps) {
        this(keeps, true, Long.MIN_VALUE);
    }

    private ScoreBounds(int keeps, boolean complete, long floor) {
        this.keeps = keeps;
        this.complete = complete;
        this.floor = floor;
        highest = floor;
        slots = new long[2 * Integer.highestOneBit(6 * keeps)];
    }

    /** Returns the bounds that take its place: itself, unless it had to raise the floor. */
    public ScoreBounds with(int hash, long score) {
        if (score <= floor && !complete) return this;
        long word = ((long) hash << 1) | 1;
        int at = (2 * hash) & (slots.length - 1);
        while (slots[at] != 0 && slots[at] != word) at = (at + 2) & (slots.length - 1);
        if (slots[at] == 0) count++;
        else if (score <= slots[at + 1]) return this;
        slots[at + 1] = score;
        slots[at] = word;
        highest = Math.max(highest, score);
        return count < 2 * keeps ? this : thinned();
    }

    public long highest() {
        return highest;
    }

    public long floor() {
        return floor;
    }

    /** Whether it has every hash that has had that score or a higher one. */
    public boolean hasAllFrom(long score) {
        return complete || score > floor;
    }

    public void forEachFrom(long score, IntConsumer hashes) {
        for (int at = 0; at < slots.length; at += 2)
            if (slots[at] != 0 && slots[at + 1] >= score) hashes.accept((int) (slots[at] >> 1));
    }

    private ScoreBounds thinned() {
        long[] bounds = new long[count];
        for (int at = 0, found = 0; at < slots.length; at += 2) if (slots[at] != 0) bounds[found++] = slots[at + 1];
        Arrays.sort(bounds);
        ScoreBounds next = new ScoreBounds(keeps, false, bounds[count - keeps - 1]);
        for (int at = 0; at < slots.length; at += 2)
            if (slots[at] != 0) next = next.with((int) (slots[at] >> 1), slots[at + 1]);
        return next;
    }
}
