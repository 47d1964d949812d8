package io.tidetable.engine.task;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.shuffle.Inbox;
import io.tidetable.engine.shuffle.Outbox;
import io.tidetable.engine.watermark.SourceWatermark;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The event times in one epoch on one node. A source's clock is worked out by its owner in the first round. A stage's clock
 * is the slowest of the clocks that its records can come by, but no later than the earliest record or timer that an earlier
 * stage in event time has yet to pass on to it. Behind a join, it lies back by the join's distance.
 * Both are told to every node in the shuffle that follows. Each takes an {@link Outbox} segment of its own, with one run in a
 * bucket that no partition has:
 *
 * <pre>the number of the clock or the sequence: int | its time before the epoch: long | its time now: long</pre>
 */
public final class Watermarks {
    private static final int CLOCKS = -1, DEBTS = -2, STARTS = -3;
    private static final int SEGMENT_BYTES = Outbox.HEADER_BYTES + Outbox.RUN_BYTES + Integer.BYTES + 2 * Long.BYTES;

    @FunctionalInterface
    private interface Heard {
        void accept(int number, long before, long now);
    }

    /** By clock, from the second round on. */
    final long[] now;

    private final long[] before;

    /** By sequence, the earliest time that it has yet to handle: on this node, and from the next round on, on any. */
    private final AtomicLongArray owedBefore;

    private final AtomicLongArray owedNow;

    /** By {@link Timing.Waiting#number}. */
    private final long[] lateBefore;

    private final BitSet awaitingStart = new BitSet();

    private final int version;
    private final List<Timing.Sequence> sequences;
    private final List<byte[]> announced = new ArrayList<>();

    Watermarks(int version, Timing timing) {
        this.version = version;
        sequences = timing.sequences();
        before = new long[timing.clocks().size()];
        now = new long[before.length];
        long[] nothing = new long[sequences.size()];
        Arrays.fill(nothing, Long.MAX_VALUE);
        owedBefore = new AtomicLongArray(nothing);
        owedNow = new AtomicLongArray(nothing);
        lateBefore = new long
                [sequences.stream()
                        .mapToInt(sequence -> sequence.stages().size())
                        .sum()];
    }

    /** On a worker. */
    public void announce(int clock, long before, long now) {
        announce(CLOCKS, clock, before, now);
    }

    /** On a worker: that clock has one stream, and waits for others to start. */
    public void announceStart(int clock) {
        announce(STARTS, clock, 0, 0);
    }

    /** Whether that is so for the clock of the stage with that number. Pushing back on the stream would then not hurry any other. */
    public boolean awaitsStart(int number) {
        return awaitingStart.get(number);
    }

    /** On a worker: the earliest time that a partition had waiting for a sequence before the epoch, and that it has left. */
    public void owes(Timing.Sequence sequence, long before, long now) {
        noteDebt(sequence.number(), before, now);
    }

    /** The time up to which a sequence may run in this epoch. */
    public long reached(Timing.Sequence sequence) {
        return timeOf(sequence, now, owedNow);
    }

    private long timeOf(Timing.Sequence sequence, long[] clocks, AtomicLongArray owed) {
        long time = arrived(sequence, clocks, owed);
        for (Timing.Waiting stage : sequence.stages()) time = Math.min(time, clocks[stage.clock()]);
        return time;
    }

    /** The time up to which the sources and earlier sequences that feed a sequence have given it all their records. */
    private long arrived(Timing.Sequence sequence, long[] clocks, AtomicLongArray owed) {
        long time = Long.MAX_VALUE;
        for (int clock : sequence.upstreamClocks()) time = Math.min(time, clocks[clock]);
        for (int number : sequence.feeders()) {
            time = Math.min(time, owed.get(number));
            Timing.Sequence feeder = sequences.get(number);
            if (feeder.lagMillis() == 0) continue;
            long handled = Math.min(owed.get(number), timeOf(feeder, clocks, owed));
            time = Math.min(time, Math.max(feeder.lagMillis(), handled) - feeder.lagMillis());
        }
        return time;
    }

    /** Whether that clock has no time yet, and a sequence that waits for it has another clock that does. */
    boolean holdsOthersUnstarted(int clock) {
        return now[clock] <= 0
                && sequences.stream()
                        .filter(sequence -> clocksOf(sequence).anyMatch(each -> each == clock))
                        .flatMapToInt(Watermarks::clocksOf)
                        .anyMatch(other -> now[other] > 0);
    }

    /** After the last round: the work on this node that only another source's slower watermark holds back. */
    List<EpochRun.Blocked> blocked(List<Timing.Clock> clocks) {
        List<EpochRun.Blocked> blocked = new ArrayList<>(0);
        IntToLongFunction reached =
                clock -> now[clock] + clocks.get(clock).row().latenessMillis();
        for (Timing.Sequence sequence : sequences) {
            int slowest = sequence.clocks()
                    .boxed()
                    .min(Comparator.comparingLong(clock -> now[clock]))
                    .orElseThrow();
            sequence.clocks()
                    .filter(clock -> now[clock] > now[slowest] && now[clock] >= owedNow.get(sequence.number()))
                    .filter(clock -> now[slowest] <= 0
                            || reached.applyAsLong(clock) - reached.applyAsLong(slowest) > SourceWatermark.AHEAD_MILLIS)
                    .findFirst()
                    .ifPresent(ahead -> blocked.add(new EpochRun.Blocked(
                            sequence.table(),
                            clocks.get(slowest).inlet(),
                            clocks.get(ahead).inlet())));
        }
        return blocked;
    }

    private static IntStream clocksOf(Timing.Sequence sequence) {
        IntStream.Builder clocks = IntStream.builder();
        for (Timing.Waiting stage : sequence.stages()) clocks.add(stage.clock());
        for (int clock : sequence.upstreamClocks()) clocks.add(clock);
        return clocks.build();
    }

    /** A record for the stage with that number is late if its time is earlier than this. */
    public long lateBefore(int number) {
        return lateBefore[number];
    }

    /** A round's blocks, each with what has been announced in that round. */
    public synchronized List<byte[]> addTo(int round, List<byte[]> blocks) {
        for (Timing.Sequence sequence : sequences) if (sequence.round() == round) announceDebt(sequence.number());
        if (announced.isEmpty()) return blocks;
        List<byte[]> longer = new ArrayList<>();
        for (byte[] block : blocks) {
            ByteBuffer out = ByteBuffer.allocate(block.length + announced.size() * SEGMENT_BYTES);
            announced.forEach(out::put);
            longer.add(out.put(block).array());
        }
        announced.clear();
        return longer;
    }

    /** Before each round. */
    public void hear(Inbox inbox) {
        if (now.length == 0) return;
        hear(inbox, CLOCKS, (clock, earlier, later) -> {
            before[clock] = earlier;
            now[clock] = later;
        });
        hear(inbox, DEBTS, this::noteDebt);
        hear(
                inbox,
                STARTS,
                (clock, _, _) -> sequences.stream()
                        .flatMap(sequence -> sequence.stages().stream())
                        .filter(stage -> stage.clock() == clock)
                        .forEach(stage -> awaitingStart.set(stage.number())));
        for (Timing.Sequence sequence : sequences) {
            long owed = arrived(sequence, before, owedBefore);
            for (Timing.Waiting stage : sequence.stages())
                lateBefore[stage.number()] = Math.min(before[stage.clock()], owed);
        }
    }

    private void noteDebt(int sequence, long before, long now) {
        owedBefore.accumulateAndGet(sequence, before, Math::min);
        owedNow.accumulateAndGet(sequence, now, Math::min);
    }

    /** A node that keeps up has nothing to tell, and so sends no more than its records. */
    private void announceDebt(int feeder) {
        Timing.Sequence owing = sequences.get(feeder);
        boolean holdsBack = sequences.stream()
                .filter(later -> later.feeders().contains(feeder))
                .flatMap(later -> owing.lagMillis() == 0 ? Stream.of(later) : Stream.of(later, owing))
                .flatMap(sequence -> sequence.stages().stream())
                .anyMatch(stage ->
                        owedBefore.get(feeder) < before[stage.clock()] || owedNow.get(feeder) < now[stage.clock()]);
        if (holdsBack) announce(DEBTS, feeder, owedBefore.get(feeder), owedNow.get(feeder));
    }

    private synchronized void announce(int bucket, int number, long before, long now) {
        ByteBuffer segment = ByteBuffer.allocate(SEGMENT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        segment.putInt(version).putInt(1).putInt(bucket).putInt(SEGMENT_BYTES);
        announced.add(segment.putInt(number).putLong(before).putLong(now).array());
    }

    private static void hear(Inbox inbox, int bucket, Heard heard) {
        for (ByteBuffer in : inbox.announcements(bucket)) heard.accept(in.getInt(), in.getLong(), in.getLong());
    }
}
