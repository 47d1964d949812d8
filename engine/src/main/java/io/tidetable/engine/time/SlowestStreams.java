package io.tidetable.engine.time;

import io.tidetable.core.spi.engine.EpochRun.StreamHash;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.watermark.SourceWatermark;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds the streams that hold back the stages in event time. Their events free waiting records, where any other's only add some. */
final class SlowestStreams {
    /** Each epoch reports them, so their number is bounded. The others have their turn once these have moved on. */
    private static final int MAX_OF_A_CLOCK = 256;

    /**
     * @param streams the newest time of each, by the hash of its name
     * @param reachedMillis how far its streams had come when the clock last moved
     * @param awaitsInput whether the clock stands until any stream gives an event, as after an outage
     */
    record Clock(int source, Map<Long, Long> streams, long reachedMillis, boolean awaitsInput) {
        LongStream times() {
            return streams.isEmpty()
                    ? LongStream.of(reachedMillis)
                    : streams.values().stream().mapToLong(Long::longValue);
        }

        Stream<StreamHash> upTo(long time) {
            return streams.entrySet().stream()
                    .filter(stream -> stream.getKey() != SourceWatermark.UNHEARD_STREAM)
                    .filter(stream -> awaitsInput || stream.getValue() <= time)
                    .sorted(Map.Entry.comparingByValue())
                    .limit(awaitsInput ? streams.size() : MAX_OF_A_CLOCK)
                    .map(stream -> new StreamHash(source, stream.getKey()));
        }
    }

    private SlowestStreams() {}

    /** A sequence waits for the slowest of its clocks. Streams that are close to that one go with it. */
    static List<StreamHash> of(List<Timing.Sequence> sequences, List<Clock> clocks) {
        Set<StreamHash> slowest = new LinkedHashSet<>();
        for (Timing.Sequence sequence : sequences) {
            List<Clock> awaited = sequence.clocks().mapToObj(clocks::get).toList();
            LongSummaryStatistics times =
                    awaited.stream().flatMapToLong(Clock::times).summaryStatistics();
            long close = Math.min(SourceWatermark.AHEAD_MILLIS, (times.getMax() - times.getMin()) / 2);
            for (Clock clock : awaited) clock.upTo(times.getMin() + close).forEach(slowest::add);
        }
        return List.copyOf(slowest);
    }
}
