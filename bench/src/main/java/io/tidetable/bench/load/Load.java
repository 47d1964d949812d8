package io.tidetable.bench.load;

import java.util.Locale;

/** The four loads. They differ in where the heat is and in the width of a viewer's row. */
public enum Load {
    STANDARD,
    /** One video, which changes, takes 30% of events, reads and updates. */
    VIRAL,
    /** One viewer sends 30% of events. */
    BOT,
    /** Rows of about 4 KB. */
    WIDE;

    /** The job's parameter N, the length of a viewer's model, below which rows are too small to count as this load. */
    public int leastModelSize() {
        return this == WIDE ? 1024 : 1;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
