package io.tidetable.engine.watermark;

import io.tidetable.engine.watermark.PartitionJumps.Jump;
import io.tidetable.engine.watermark.WatermarkStreams.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The jumps that a Kafka partition has returned from. Either the jump was a wrong date, or the return came from a slow clock. The
 * partition's next records decide: the jump counts after all if most of them lie beyond it, in each of three waits in a row.
 *
 * <pre>in place of an entry's silence: ZERO + (the wait's age in milliseconds &lt;&lt; 7 | waits won &lt;&lt; 5 | the entry's kind &lt;&lt; 2 | tense)</pre>
 */
final class ContestedJumps {
    private static final long ZERO = Long.MIN_VALUE + (1L << 61), END = ZERO + (1L << 60);

    /** The size of the last group | a jump | the time that counts if it wins | its lead | the time of a group. */
    private static final int SIZE = 0, JUMP = 1, REACHED = 2, LEAD = 3, GROUP = 4;

    /** One burst of wrong dates that is shorter than a wait can win two. */
    private static final int WAITS_TO_WIN = 3;

    /**
     * @param jump its {@code newest} is the oldest time that has voted for it, since there may be wrong dates among the later ones
     * @param lead the records of this wait that lie beyond the jump, less those before it
     */
    private record Vote(Jump jump, int won, long lead) {
        static Vote on(long stream, long time, Tense tense, long ageMillis, int won) {
            return new Vote(new Jump(stream, time, tense, time, ageMillis), won, 0);
        }

        Vote plus(long records) {
            return new Vote(jump, won, lead + records);
        }

        Vote downTo(long time) {
            long reached = Math.min(jump.newest(), time);
            return new Vote(new Jump(jump.stream(), jump.time(), jump.tense(), reached, jump.ageMillis()), won, lead);
        }
    }

    private final long latenessMillis;
    private final Map<Long, Vote> votes = new LinkedHashMap<>();

    /** The times of the groups whose size comes next. */
    private final Map<Long, Long> groups = new HashMap<>();

    ContestedJumps(long latenessMillis) {
        this.latenessMillis = latenessMillis;
    }

    static Entry group(long stream, long time) {
        return new Entry(stream, time, ZERO + (GROUP << 2));
    }

    static Entry size(long stream, long records) {
        return new Entry(stream, records, ZERO + (SIZE << 2));
    }

    static boolean isSize(Entry entry) {
        return entry.equals(size(entry.id(), entry.newest()));
    }

    static boolean owns(long silentMillis) {
        return silentMillis >= ZERO && silentMillis < END;
    }

    void onReturn(Jump from) {
        votes.putIfAbsent(from.stream(), Vote.on(from.stream(), from.time(), from.tense(), 0, 0));
    }

    void read(Entry entry) {
        long stream = entry.id(), number = entry.newest(), bits = entry.silentMillis() - ZERO;
        switch ((int) (bits >> 2 & 7)) {
            case GROUP -> groups.put(stream, number);
            case SIZE -> Optional.ofNullable(groups.remove(stream)).ifPresent(time -> count(stream, time, number));
            case JUMP -> {
                Tense tense = Tense.values()[(int) (bits & 3)];
                votes.put(stream, Vote.on(stream, number, tense, bits >> 7, (int) (bits >> 5 & 3)));
            }
            case REACHED -> votes.computeIfPresent(stream, (_, vote) -> vote.downTo(number));
            default -> votes.computeIfPresent(stream, (_, vote) -> vote.plus(number));
        }
    }

    private void count(long stream, long time, long records) {
        Vote vote = votes.get(stream);
        if (vote == null) return;
        if (time < vote.jump.time() - latenessMillis) votes.put(stream, vote.plus(-records));
        else votes.put(stream, vote.plus(records).downTo(time));
    }

    /** At each tick: ends the votes that are lost or won, and returns the jumps that have won. */
    List<Jump> takeWinners(long passedMillis, Predicate<Jump> hasWaited) {
        List<Jump> winners = new ArrayList<>();
        for (Vote vote : List.copyOf(votes.values())) {
            Jump jump = vote.jump.with(0, passedMillis);
            if (!hasWaited.test(jump)) {
                votes.put(jump.stream(), new Vote(jump, vote.won, vote.lead));
            } else if (vote.lead > 0 && vote.won + 1 < WAITS_TO_WIN) {
                votes.put(jump.stream(), new Vote(jump.with(0, -jump.ageMillis()), vote.won + 1, 0));
            } else {
                votes.remove(jump.stream());
                if (vote.lead > 0) winners.add(jump);
            }
        }
        return winners;
    }

    /** The time of each partition's jump, by the hash of the partition's name. */
    Map<Long, Long> times() {
        Map<Long, Long> times = new LinkedHashMap<>();
        votes.forEach((stream, vote) -> times.put(stream, vote.jump.time()));
        return times;
    }

    void keepOnly(Set<Long> streams) {
        votes.keySet().retainAll(streams);
    }

    List<Entry> entries() {
        List<Entry> all = new ArrayList<>();
        for (Vote vote : votes.values()) {
            all.add(entry(vote, JUMP, vote.jump.time()));
            all.add(entry(vote, REACHED, vote.jump.newest()));
            all.add(entry(vote, LEAD, vote.lead));
        }
        return all;
    }

    private static Entry entry(Vote vote, int kind, long number) {
        Jump jump = vote.jump;
        long bits = jump.ageMillis() << 7
                | (long) vote.won << 5
                | (long) kind << 2
                | jump.tense().ordinal();
        return new Entry(jump.stream(), number, ZERO + bits);
    }
}
