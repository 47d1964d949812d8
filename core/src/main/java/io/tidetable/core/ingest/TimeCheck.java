package io.tidetable.core.ingest;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.spi.engine.WatermarkPosition;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.TimeRules;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Judges the batches of sources in event time, just before they are offered to an epoch. The tick has the clocks by which that
 * epoch calls records late, and no earlier epoch can still commit. So a batch that passes has no event that is both in order
 * and late, and one that is refused has changed nothing.
 *
 * <pre>
 * routed -> offered,  if the watermark has no objection, or the sender does not want the batch refused
 * routed -> withheld, if it has, or the tick lacks the source's clock or the lateness that decides
 * withheld -> refused, if it has the objection at a second tick
 * </pre>
 *
 * The second tick is for an update that has set the clock back. That update is acknowledged before its epoch runs.
 */
final class TimeCheck {
    private final ClusterState state;
    private final List<WatermarkPosition> clocks;
    private final long presentMillis;

    TimeCheck(ClusterState state, List<WatermarkPosition> clocks, long presentMillis) {
        this.state = state;
        this.clocks = clocks;
        this.presentMillis = presentMillis;
    }

    /** Marks the stream's routed attempts, or refuses a batch. Returns the attempts that a refusal has voided. */
    List<Attempt> judge(Backlog stream) {
        Optional<WatermarkPosition> clock = clocks.stream()
                .filter(each -> each.source() == stream.id().source())
                .findAny();
        StreamTime time = state.stream(stream.id()).time();
        for (Attempt attempt : stream.attempts()) {
            if (attempt.sent == null || attempt.times.isEmpty()) break;
            attempt.withheld = true;
            for (int i = 0; i < Math.min(attempt.batches(), attempt.times.size()); i++) {
                BatchTimes times = attempt.times.get(i);
                if (times.events() == 0) continue;
                Submission batch = attempt.batch(i);
                if (clock.isEmpty() && !batch.timeRules().equals(TimeRules.UNREFUSABLE)) return List.of();
                if (clock.isPresent() && dependsOnNewLateness(times, clock.get())) return List.of();
                Optional<Reply.Refused> refusal =
                        clock.isEmpty() ? Optional.empty() : refusal(batch, times, time, clock.get());
                if (refusal.isPresent()) {
                    if (batch.objectedTo) return stream.refuse(attempt, batch, refusal.get());
                    batch.objectedTo = true;
                    return List.of();
                }
                boolean reported = batch.timeRules().late() == TimeRules.Late.REPORTED
                        && clock.isPresent()
                        && isLate(times, time, clock.get());
                time = new StreamTime(
                        Math.max(time.newestMillis(), times.newest()),
                        presentMillis,
                        reported ? state.committedMillis() : time.reportedLateMillis());
            }
            attempt.withheld = false;
            attempt.time = time;
        }
        return List.of();
    }

    /** Until a deployed job has committed an epoch, the tick has the lateness of the job before it. */
    private boolean dependsOnNewLateness(BatchTimes times, WatermarkPosition clock) {
        return times.oldest() < clock.millis()
                && state.committed() < state.job().firstEpoch();
    }

    /** While the clock has not passed a stream, only an event that breaks the stream's own order can be late. */
    private static boolean isLate(BatchTimes times, StreamTime stream, WatermarkPosition clock) {
        return times.oldest() < clock.millis() && stream.newestMillis() - clock.latenessMillis() < clock.millis();
    }

    private Optional<Reply.Refused> refusal(
            Submission batch, BatchTimes times, StreamTime stream, WatermarkPosition clock) {
        if (batch.timeRules().late() == TimeRules.Late.REFUSED && isLate(times, stream, clock))
            return refused(
                    batch,
                    Refusal.LATE,
                    "are late: the oldest has the time %s, and event time has gone on to %s without that stream"
                            .formatted(Instant.ofEpochMilli(times.oldest()), Instant.ofEpochMilli(clock.millis())));
        if (!batch.timeRules().refusesLeap()) return Optional.empty();
        long longest = Math.max(BatchTimes.LEAP_MILLIS, clock.latenessMillis());
        if (times.leapTo() - times.leapFrom() > longest) return leap(batch, times.leapFrom(), times.leapTo());
        // An event that comes alone has not leapt by the time for which its stream was silent.
        long silentMillis = Math.max(0, presentMillis - stream.seenMillis());
        if (times.events() == 1 && stream.isKnown() && times.newest() - stream.newestMillis() - silentMillis > longest)
            return leap(batch, stream.newestMillis(), times.newest());
        return Optional.empty();
    }

    private static Optional<Reply.Refused> leap(Submission batch, long fromMillis, long toMillis) {
        return refused(
                batch,
                Refusal.LEAP,
                "end in a leap from %s to %s, which would make the events between those times late"
                        .formatted(Instant.ofEpochMilli(fromMillis), Instant.ofEpochMilli(toMillis)));
    }

    private static Optional<Reply.Refused> refused(Submission batch, Refusal reason, String why) {
        String message = "the events at offsets %d to %d of stream '%s' %s. None of them was applied"
                .formatted(batch.from(), batch.to(), batch.request().stream(), why);
        return Optional.of(new Reply.Refused(batch.request().id(), reason, message));
    }
}
