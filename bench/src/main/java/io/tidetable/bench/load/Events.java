package io.tidetable.bench.load;

import java.util.List;

/** A run of consecutive events of one stream, in columns that are used again for the next run. */
public final class Events {
    public static final int CAPACITY = 256;

    public static final List<String> TYPES = List.of("view", "watch", "like", "report");
    public static final int VIEW = 0;
    public static final int WATCH = 1;
    public static final int LIKE = 2;
    public static final int REPORT = 3;

    public final int[] viewer = new int[CAPACITY];
    public final int[] video = new int[CAPACITY];
    public final int[] type = new int[CAPACITY];
    public final int[] watchMillis = new int[CAPACITY];
    public final long[] timestamp = new long[CAPACITY];
    public int count;

    /** Appends one event of the others. */
    public void add(Events others, int index) {
        viewer[count] = others.viewer[index];
        video[count] = others.video[index];
        type[count] = others.type[index];
        watchMillis[count] = others.watchMillis[index];
        timestamp[count++] = others.timestamp[index];
    }
}
