package io.tidetable.engine.watermark;

import io.tidetable.engine.watermark.WatermarkStreams.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The jumps of Kafka partitions that a {@link SourceWatermark} does not believe yet. There is one rule: a jump is measured from its
 * partition's own time, and counts once it has had a wait of its own in which the partition has not returned from it. Until then the
 * partition's later times belong to the jump, and count or are forgotten with it. A return is final unless
 * {@linkplain ContestedJumps later records outvote it}.
 *
 * <p>Only {@link TimeReport#RUN} and the later kinds of report make its entries, so older lineage replays as it ran.
 *
 * <pre>in place of an entry's silence: ZERO + (the jump's age in milliseconds &lt;&lt; 5 | the entry's kind &lt;&lt; 2 | tense)</pre>
 */
final class PartitionJumps {
    private static final long ZERO = Long.MIN_VALUE + (1L << 32), END = ZERO + (1L << 60);

    /** A run begins | a time of the last run or jump | a jump in doubt | the newest time that has counted since the last tick | a run ends. */
    private static final int RUN = 0, TIME = 1, JUMP = 2, COUNTED = 3, RUN_END = 4;

    /** For each partition. A further jump takes the place of the last, which only makes the watermark wait longer. */
    private static final int MAX_JUMPS = 16;

    /** @param newest of the times since the jump, or 0 if they all lay in the future */
    record Jump(long stream, long time, Tense tense, long newest, long ageMillis) {
        Jump with(long otherTime, long moreMillis) {
            return new Jump(stream, time, tense, Math.max(newest, otherTime), ageMillis + moreMillis);
        }
    }

    private final long latenessMillis;
    private final SequencedMap<Long, List<Jump>> byStream = new LinkedHashMap<>();
    private final ContestedJumps contested;
    private long newestCounted;

    PartitionJumps(long latenessMillis, ContestedJumps contested) {
        this.latenessMillis = latenessMillis;
        this.contested = contested;
    }

    static Entry run(long stream, long firstTime, Tense tense) {
        return entry(stream, firstTime, RUN, tense, 0);
    }

    static Entry end(long stream, long newestTime) {
        return entry(stream, newestTime, RUN_END, Tense.PAST, 0);
    }

    static Entry time(long stream, long time) {
        return entry(stream, time, TIME, Tense.PAST, 0);
    }

    private static Entry entry(long stream, long time, int kind, Tense tense, long ageMillis) {
        return new Entry(stream, time, ZERO + (ageMillis << 5 | (long) kind << 2 | tense.ordinal()));
    }

    static boolean isTime(Entry entry) {
        return entry.equals(time(entry.id(), entry.newest()));
    }

    static boolean owns(long silentMillis) {
        return silentMillis >= ZERO && silentMillis < END;
    }

    /**
     * Returns whether the entry's time counts at once.
     *
     * @param believed how far its partition has come without the jumps in doubt, or 0
     */
    boolean read(Entry entry, long believed) {
        long bits = entry.silentMillis() - ZERO;
        var read = new Jump(entry.id(), entry.newest(), Tense.values()[(int) (bits & 3)], 0, bits >> 5);
        List<Jump> jumps = byStream.getOrDefault(entry.id(), new ArrayList<>());
        int kind = (int) (bits >> 2 & 7);
        if (kind == COUNTED || (kind == TIME && jumps.isEmpty())) {
            newestCounted = Math.max(newestCounted, read.time);
            return kind == TIME;
        }
        switch (kind) {
            case RUN -> begin(read, jumps, believed);
            case RUN_END -> {
                if (!isStraggler(read.time, believed)) returnTo(read.time, jumps);
            }
            case TIME -> jumps.add(jumps.removeLast().with(read.time, 0));
            default -> jumps.add(read);
        }
        if (jumps.isEmpty()) byStream.remove(entry.id());
        else byStream.putLast(entry.id(), jumps);
        return false;
    }

    private void begin(Jump run, List<Jump> jumps, long believed) {
        if (isStraggler(run.time, believed)) return;
        returnTo(run.time, jumps);
        while (!jumps.isEmpty() && !isJump(run, jumps.subList(0, jumps.size() - 1), believed)) jumps.removeLast();
        if (!isJump(run, jumps, believed)) return;
        if (jumps.size() == MAX_JUMPS) jumps.removeLast();
        jumps.add(run);
    }

    /** Such a time breaks the lateness whether or not the jumps are real, so it says nothing about them. */
    private boolean isStraggler(long time, long believed) {
        return time == 0 || time < believed - latenessMillis;
    }

    private void returnTo(long time, List<Jump> jumps) {
        Predicate<Jump> isAhead = jump -> time < jump.time - latenessMillis;
        jumps.stream().filter(isAhead).findFirst().ifPresent(contested::onReturn);
        jumps.removeIf(isAhead);
    }

    private boolean isJump(Jump run, List<Jump> earlier, long believed) {
        long from = earlier.isEmpty() ? believed : Math.max(earlier.getLast().time, earlier.getLast().newest);
        return run.tense.isJump(run.time - from, latenessMillis);
    }

    /** At each tick: removes the jumps whose wait is over, and those before them. Returns them in the order of their times. */
    List<Jump> takeBelieved(long passedMillis, Predicate<Jump> hasWaited) {
        List<Jump> believed = new ArrayList<>();
        for (List<Jump> jumps : byStream.values()) {
            jumps.replaceAll(jump -> jump.with(0, passedMillis));
            int count = jumps.size();
            while (count > 0 && !hasWaited.test(jumps.get(count - 1))) count--;
            believed.addAll(jumps.subList(0, count));
            jumps.subList(0, count).clear();
        }
        byStream.values().removeIf(List::isEmpty);
        believed.removeIf(jump -> jump.newest == 0);
        believed.sort(Comparator.comparingLong(Jump::time));
        return believed;
    }

    /** Forgets the partition's earlier jumps, which that one has overtaken. */
    void onWon(Jump winner) {
        byStream.computeIfPresent(winner.stream, (_, jumps) -> {
            jumps.removeIf(jump -> jump.time < winner.time - latenessMillis);
            return jumps.isEmpty() ? null : jumps;
        });
    }

    Optional<Jump> firstOf(long stream) {
        return Optional.ofNullable(byStream.get(stream)).map(List::getFirst);
    }

    /** Whether no earlier jump of its partition is in doubt. */
    boolean isFirst(Jump jump) {
        return byStream.getOrDefault(jump.stream, List.of()).indexOf(jump) == 0;
    }

    Set<Long> streamsInDoubt() {
        return byStream.keySet();
    }

    long newestCounted() {
        return newestCounted;
    }

    /** Makes room in the row. The last partition's reports may not all be in. The others jump anew with their next records. */
    void keepOnlyLastStream() {
        while (byStream.size() > 1) byStream.pollFirstEntry();
    }

    List<Entry> entries() {
        List<Entry> all = new ArrayList<>();
        for (List<Jump> jumps : byStream.values()) {
            for (Jump jump : jumps) {
                all.add(entry(jump.stream, jump.time, JUMP, jump.tense, jump.ageMillis));
                all.add(time(jump.stream, jump.newest));
            }
        }
        return all;
    }

    /** For a row that is rewritten between two ticks. */
    List<Entry> entriesBeforeTick() {
        List<Entry> all = entries();
        if (newestCounted > 0) all.add(entry(0, newestCounted, COUNTED, Tense.PAST, 0));
        return all;
    }
}
