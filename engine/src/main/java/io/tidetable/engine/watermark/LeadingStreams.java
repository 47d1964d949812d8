package io.tidetable.engine.watermark;

import io.tidetable.engine.watermark.WatermarkStreams.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps one stream's wrong date from taking a {@link SourceWatermark} past streams that are silent. It remembers the two newest streams
 * that have not finished, however long they are silent. It also remembers the <i>jump</i>: the time to which one stream has run far
 * ahead of all others, for as long as its events there cover no more than the lateness. Had they been dated rightly, such events could
 * not have made another stream late.
 *
 * <p>Its entries come first in the watermark's row. The lineage of 0.7.0 and earlier never makes any, and so replays as it ran.
 */
final class LeadingStreams {
    /** What its entries have in place of a silence. */
    private static final long JUMP = Long.MIN_VALUE, LEADER = JUMP + 1, BEFORE = JUMP + 2, AGAIN = JUMP + 3;

    static final Entry NO_JUMP = jump(0, 0);

    private final List<Entry> leaders = new ArrayList<>();
    private Entry jump = NO_JUMP;
    private boolean kept;

    /** How far events had come without the jump. */
    private long before;

    /** The jump that has been taken back since the last tick. */
    private Entry takenBack = NO_JUMP;

    /** Precedes a jump's entry. */
    static Entry before(long time) {
        return new Entry(0, time, BEFORE);
    }

    /** Counts as a jump if its stream has just taken one back, whose time made this one look ordinary. */
    static Entry again(long stream, long time) {
        return new Entry(stream, time, AGAIN);
    }

    static Entry jump(long stream, long time) {
        return new Entry(stream, time, JUMP);
    }

    static boolean owns(long silentMillis) {
        return silentMillis <= AGAIN;
    }

    void read(Entry entry, long latenessMillis) {
        kept = true;
        if (entry.silentMillis() == LEADER) {
            leaders.add(entry);
        } else if (entry.silentMillis() == BEFORE) {
            before = Math.max(before, entry.newest());
        } else if (entry.silentMillis() == AGAIN) {
            if (entry.id() == takenBack.id()) jump = jump(entry.id(), entry.newest());
        } else if (entry.id() != jump.id()) {
            jump = entry;
        } else if (entry.newest() - jump.newest() > Math.max(latenessMillis, SourceWatermark.JUMP_MILLIS)) {
            // A stream that jumps twice has gone on from its first jump.
            before = Math.max(before, jump.newest());
            jump = entry;
        }
    }

    void onFinished(long stream) {
        leaders.removeIf(leader -> leader.id() == stream);
    }

    /** Whether that report takes the jump back, which then never happened. */
    boolean takesBack(Entry report, long newestBefore, long latenessMillis) {
        if (report.id() != jump.id()
                || (newestBefore < jump.newest()
                        && leaders.stream().noneMatch(leader -> leader.newest() >= jump.newest()))
                || report.newest() == 0
                || report.newest() >= jump.newest() - Math.max(latenessMillis, SourceWatermark.JUMP_MILLIS))
            return false;
        onFinished(jump.id());
        before = Math.max(before, report.newest());
        takenBack = jump;
        jump = NO_JUMP;
        return true;
    }

    /**
     * At each tick.
     *
     * @param newest of all times that count so far
     * @param doubted the streams with a leap that does not count yet
     */
    void update(Collection<Entry> streams, long newest, Collection<Long> doubted, long latenessMillis) {
        if (!kept) return;
        if (newest < jump.newest() ? !doubted.contains(jump.id()) : newest - jump.newest() > latenessMillis)
            jump = NO_JUMP;
        for (Entry stream : streams) {
            if (stream.newest() <= (leaders.size() < 2 ? 0 : leaders.getLast().newest())
                    || (!leaders.isEmpty()
                            && leaders.getFirst().id() == stream.id()
                            && leaders.getFirst().newest() >= stream.newest())) continue;
            onFinished(stream.id());
            leaders.add(new Entry(stream.id(), stream.newest(), LEADER));
            leaders.sort(Comparator.comparingLong(Entry::newest).reversed());
            if (leaders.size() > 2) leaders.removeLast();
        }
    }

    /** How far events have come without the jump, if only the jump would leave a stream behind. */
    OptionalLong leftBehind(long watermark, long latenessMillis) {
        return leaders.stream()
                .filter(leader -> leader.id() != jump.id())
                .limit(1)
                .mapToLong(Entry::newest)
                .filter(time -> time >= Math.max(watermark, before - latenessMillis)
                        && jump.newest() - time > Math.max(latenessMillis, SourceWatermark.JUMP_MILLIS))
                .map(time -> Math.max(time, before))
                .findAny();
    }

    List<Entry> entries() {
        if (!kept) return List.of();
        List<Entry> all = new ArrayList<>(leaders);
        all.addFirst(jump);
        all.addFirst(before(before));
        return all;
    }
}
