package io.tidetable.tools.deadletter;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Keeps as many of the oldest letters as fit a budget of memory. Letters of one time stay together, since {@link ResendMarks} go by time. */
public final class OldestLetters {
    /** About what a letter takes beside its record and its cause. */
    private static final int OVERHEAD_BYTES = 500;

    private final NavigableMap<Long, List<DeadLetter>> byTime = new TreeMap<>();
    private final long passedMillis;
    private long freeBytes;
    private long throughMillis;
    private long newestMillis = Long.MIN_VALUE;

    /**
     * @param passedMillis the letters up to this time are kept whatever they take, and so are those of the next time
     * @param throughMillis later letters are left out
     */
    public OldestLetters(long budgetBytes, long passedMillis, long throughMillis) {
        this.passedMillis = passedMillis;
        freeBytes = budgetBytes;
        this.throughMillis = throughMillis;
    }

    public static OldestLetters allThrough(long timeMillis) {
        return new OldestLetters(0, timeMillis, timeMillis);
    }

    public void offer(DeadLetter letter) {
        newestMillis = Math.max(newestMillis, letter.timeMillis());
        if (letter.timeMillis() > throughMillis) return;
        byTime.computeIfAbsent(letter.timeMillis(), _ -> new ArrayList<>()).add(letter);
        freeBytes -= bytesOf(letter);
        while (freeBytes < 0
                && Objects.requireNonNullElse(byTime.lowerKey(byTime.lastKey()), passedMillis) > passedMillis) {
            var newest = Objects.requireNonNull(byTime.pollLastEntry());
            throughMillis = newest.getKey() - 1;
            freeBytes +=
                    newest.getValue().stream().mapToLong(OldestLetters::bytesOf).sum();
        }
    }

    /** In the order of their events. */
    public List<DeadLetter> letters() {
        return byTime.values().stream()
                .flatMap(List::stream)
                .sorted(DeadLetter.OLDEST_FIRST)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** All letters up to this time have been kept. */
    public long throughMillis() {
        return throughMillis;
    }

    /** The time of the newest letter that was offered. */
    public long newestMillis() {
        return newestMillis;
    }

    private static long bytesOf(DeadLetter letter) {
        return (long) OVERHEAD_BYTES + letter.record().length + letter.cause().length();
    }
}
