package io.tidetable.engine.plan;

import io.tidetable.engine.plan.WatermarkStreams.Entry;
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
    private static final long JUMP = Long.MIN_VALUE, LEADER = Long.MIN_VALUE + 1;

    static final Entry NO_JUMP = jump(0, 0);

    private final List<Entry> leaders = new ArrayList<>();
    private Entry jump = NO_JUMP;
    private boolean kept;

    static Entry jump(long stream, long time) {
        return new Entry(stream, time, JUMP);
    }

    static boolean owns(long silentMillis) {
        return silentMillis <= LEADER;
    }

    void read(Entry entry) {
        kept = true;
        if (entry.silentMillis() == LEADER) leaders.add(entry);
        // A stream that jumps twice has gone on from its first jump.
        else if (entry.id() != jump.id()) jump = entry;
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

    /** The newest time of the stream that only the jump would leave behind, if there is one. */
    OptionalLong leftBehind(long watermark, long latenessMillis) {
        return leaders.stream()
                .filter(leader -> leader.id() != jump.id())
                .limit(1)
                .mapToLong(Entry::newest)
                .filter(time -> time >= watermark
                        && jump.newest() - time > Math.max(latenessMillis, SourceWatermark.JUMP_MILLIS))
                .findAny();
    }

    List<Entry> entries() {
        if (!kept) return List.of();
        List<Entry> all = new ArrayList<>(leaders);
        all.addFirst(jump);
        return all;
    }
}
