package io.tidetable.bench.check;

import io.tidetable.bench.load.Dice;
import io.tidetable.bench.load.Side;
import java.util.List;
import java.util.Locale;

/** A row of either table as whole numbers. A video has the columns up to {@link #FLAG}. */
public enum Column {
    VIEWS,
    WATCHES,
    LIKES,
    REPORTS,
    WATCH_MS,
    DROPPED,
    LABEL,
    STRIKES,
    /** 1 if banned or blocked. */
    FLAG,
    WATCH_AVG,
    ABUSE_SCORE,
    LAST_TS,
    /** The video's number plus 1; 0 if empty, and -1 if it is no key that was ever sent. */
    LAST_VIDEO,
    /** A {@link #digest} of the vector. */
    MODEL;

    private static final List<Column> OF_VIEWERS = List.of(values());
    private static final List<Column> OF_VIDEOS = OF_VIEWERS.subList(0, FLAG.ordinal() + 1);

    private final String field = name().toLowerCase(Locale.ROOT);

    public static List<Column> of(Side side) {
        return side == Side.VIEWERS ? OF_VIEWERS : OF_VIDEOS;
    }

    public String field(Side side) {
        return this == FLAG ? side.flag() : field;
    }

    /** Depends on every bit of every element, and on their order. */
    public static long digest(float[] floats, int from, int length) {
        long digest = length;
        for (int i = 0; i < length; i++) digest += Dice.roll(Float.floatToRawIntBits(floats[from + i]), i);
        return digest;
    }
}
