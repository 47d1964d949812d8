package io.tidetable.engine.watermark;

import io.tidetable.engine.watermark.PartitionJumps.Jump;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What an {@link SourceWatermark} knows of its streams. The clock's row has a list of entries, to which each report adds one, and
 * which each tick brings down to one for each stream. Part of the stored format.
 *
 * <pre>entry: hash of the stream's name: long | its newest time: long | for how long it has been silent: long</pre>
 */
final class WatermarkStreams {
    static final int MAX_ENTRIES = 40_000;

    /** Of more streams than this, {@link #thinned} keeps only the slowest apart. The rest of the row is for an epoch's reports. */
    private static final int MAX_APART = 30_000;

    private static final int SLOWEST_KEPT = 10_000;
    private static final int GROUP = 16;

    /** The silence of a stream that has finished. */
    private static final long FINISHED = Long.MAX_VALUE;

    /** Comes first from an outage until the next event. Only a leap's newest time is negative too, and no leap is first. */
    static final Entry OUTAGE = new Entry(SourceWatermark.OUTAGE_STREAM, -1, 0);

    /**
     * @param newest an {@link SourceWatermark#offer} if this stands for a leap that the clock has yet to believe
     * @param silentMillis the clock forgets the stream once this reaches its patience. It starts below 0 for a stream that gets longer,
     *     and for a leap that waits even if its stream has no backlog.
     */
    record Entry(long id, long newest, long silentMillis) {
        static final int BYTES = 3 * Long.BYTES;

        static Entry finished(long id) {
            return new Entry(id, 0, FINISHED);
        }

        boolean isLeap() {
            return newest < SourceWatermark.BACKLOG;
        }

        Entry and(Entry other) {
            return new Entry(id, Math.max(newest, other.newest), Math.min(silentMillis, other.silentMillis));
        }

        /** The newer of two leaps. A wait without a backlog goes on, or it would never end while the stream stays there. */
        Entry andLeap(Entry later) {
            if (later.silentMillis < 0) return new Entry(id, Math.min(newest, later.newest), silentMillis);
            return newest < later.newest ? this : later;
        }

        Entry silentFor(long moreMillis) {
            return new Entry(id, newest, silentMillis + moreMillis);
        }
    }

    final Map<Long, Entry> streams = new LinkedHashMap<>();

    /** Those that no later report of their stream has settled. */
    final Map<Long, Entry> leaps = new LinkedHashMap<>();

    /** The streams that have been said to have a backlog since the last tick. */
    final Set<Long> backlogs = new HashSet<>();

    /** The times of the leaps that have turned out to be real. */
    final List<Long> believed = new ArrayList<>();

    final LeadingStreams leading = new LeadingStreams();

    final PartitionJumps jumps;
    final ContestedJumps contested;
    final JoiningPartitions joining = new JoiningPartitions();
    private final long latenessMillis;
    private final long watermark;

    /** Whether a stream has come back from a jump that had counted. */
    boolean tookJumpBack;

    /** @param backlogSilenceMillis the silence that the entry of a backlog has */
    WatermarkStreams(byte[] entries, long watermark, long latenessMillis, long backlogSilenceMillis) {
        this.watermark = watermark;
        this.latenessMillis = latenessMillis;
        contested = new ContestedJumps(latenessMillis);
        jumps = new PartitionJumps(latenessMillis, contested);
        for (ByteBuffer in = ByteBuffer.wrap(entries); in.remaining() >= Entry.BYTES; ) {
            Entry entry = new Entry(in.getLong(), in.getLong(), in.getLong());
            if (LeadingStreams.owns(entry.silentMillis)) {
                leading.read(entry, latenessMillis);
            } else if (PartitionJumps.owns(entry.silentMillis)) {
                if (jumps.read(entry, timeOf(entry.id))) count(new Entry(entry.id, entry.newest, 0));
                if (PartitionJumps.isTime(entry)) settleLeap(entry);
            } else if (ContestedJumps.owns(entry.silentMillis)) {
                contested.read(entry);
                if (ContestedJumps.isSize(entry)) joining.onRun(entry.id);
            } else if (JoiningPartitions.owns(entry.silentMillis)) {
                joining.read(entry);
            } else if (entry.isLeap()) {
                leaps.merge(entry.id, entry, Entry::andLeap);
            } else if (entry.silentMillis == FINISHED) {
                streams.remove(entry.id);
                leading.onFinished(entry.id);
            } else if (!entry.equals(OUTAGE)) {
                count(entry);
                if (entry.newest == 0 && entry.silentMillis == backlogSilenceMillis) backlogs.add(entry.id);
                settleLeap(entry);
            }
        }
    }

    private void count(Entry entry) {
        if (leading.takesBack(entry, streams.getOrDefault(entry.id, entry).newest, latenessMillis)) {
            streams.remove(entry.id);
            tookJumpBack = true;
        }
        streams.merge(entry.id, entry, Entry::and);
    }

    private void settleLeap(Entry entry) {
        Entry leap = entry.newest > 0 ? leaps.remove(entry.id) : null;
        if (leap != null && entry.newest >= SourceWatermark.offer(leap.newest) - latenessMillis) believe(leap);
    }

    /** A stream that is new, or that the watermark has passed, is taken to be where the watermark is. 0 if neither has a time. */
    long timeOf(long stream) {
        Entry known = streams.get(stream);
        return Math.max(known == null ? 0 : known.newest, watermark > 0 ? watermark + latenessMillis : 0);
    }

    /** At each tick: counts the partitions' jumps that have turned out to be real, and returns them. */
    List<Jump> believeJumps(long passedMillis, Predicate<Jump> hasWaited) {
        List<Jump> real = jumps.takeBelieved(passedMillis, hasWaited);
        real.forEach(this::believe);
        for (Jump winner : contested.takeWinners(passedMillis, hasWaited)) {
            if (winner.newest() <= timeOf(winner.stream())) continue;
            jumps.onWon(winner);
            believe(winner);
            real.add(winner);
        }
        return real;
    }

    private void believe(Jump jump) {
        Entry stream = streams.get(jump.stream());
        if (stream != null) count(new Entry(stream.id, jump.newest(), stream.silentMillis));
    }

    void believe(Entry leap) {
        long time = SourceWatermark.offer(leap.newest);
        if (jumps.streamsInDoubt().contains(leap.id)) {
            jumps.read(PartitionJumps.time(leap.id, time), timeOf(leap.id));
            return;
        }
        believed.add(time);
        streams.computeIfPresent(leap.id, (id, stream) -> stream.and(new Entry(id, time, stream.silentMillis)));
    }

    /** Of all streams that it remembers. */
    long newest() {
        return Stream.of(leading.entries(), streams.values(), leaps.values())
                .flatMap(Collection::stream)
                .mapToLong(Entry::newest)
                .max()
                .orElse(0);
    }

    List<Entry> all() {
        List<Entry> all = new ArrayList<>(leading.entries());
        all.addAll(streams.values());
        all.addAll(jumps.entriesBeforeTick());
        all.addAll(leaps.values());
        all.addAll(votesAndHolds());
        return all;
    }

    List<Entry> votesAndHolds() {
        return Stream.concat(contested.entries().stream(), joining.entries().stream())
                .toList();
    }

    /**
     * As {@link #all}, but few enough to leave room in the row. If there are too many, the faster streams are joined into
     * nameless groups, and the leaps, votes and holds are dropped. A group holds the clock where its slowest member did, and for as long as any
     * member would have. So the clock may trail by its patience, and never passes a stream that it should wait for.
     */
    List<Entry> thinned() {
        if (streams.size()
                        + leaps.size()
                        + jumps.entries().size()
                        + votesAndHolds().size()
                <= MAX_APART) return all();
        List<Entry> byTime = streams.values().stream()
                .sorted(Comparator.comparingLong(Entry::newest))
                .toList();
        List<Entry> kept = new ArrayList<>(leading.entries());
        kept.addAll(byTime.subList(0, Math.min(SLOWEST_KEPT, byTime.size())));
        for (int from = SLOWEST_KEPT; from < byTime.size(); from += GROUP) {
            List<Entry> group = byTime.subList(from, Math.min(from + GROUP, byTime.size()));
            Entry slowest = group.getFirst();
            long silence = group.stream().mapToLong(Entry::silentMillis).min().orElseThrow();
            kept.add(new Entry(~slowest.id + slowest.newest, slowest.newest, silence));
        }
        jumps.keepOnlyLastStream();
        kept.addAll(jumps.entriesBeforeTick());
        return kept;
    }

    static byte[] pack(Collection<Entry> all) {
        ByteBuffer out = ByteBuffer.allocate(all.size() * Entry.BYTES);
        for (Entry entry : all) out.putLong(entry.id).putLong(entry.newest).putLong(entry.silentMillis);
        return out.array();
    }
}
