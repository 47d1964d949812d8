package io.tidetable.core.controller.time;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.spi.engine.WatermarkPosition;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Where the sources' watermarks stand, and which streams have given late events that could not be refused. */
public final class SourceWatermarks {
    /** Late events make the status unhealthy for this long, unless all dead letters have gone before. */
    private static final long TOLD_MILLIS = Duration.ofHours(1).toMillis();

    private final ClusterState state;
    private final SortedMap<StreamId, Long> lateMillis = new TreeMap<>();
    private List<WatermarkPosition> clocks = List.of();

    /** The batch time before the last epoch after which there was no dead letter. */
    private long clearedMillis;

    private long lastMillis;

    public SourceWatermarks(ClusterState state) {
        this.state = state;
        lastMillis = state.committedMillis();
        state.lateStreams().forEach(position -> note(position.stream(), position.time()));
    }

    /** As of the last commit. None until this controller has made one. */
    public List<WatermarkPosition> all() {
        return clocks;
    }

    public void committed(Collection<ToController.Prepared> reports, List<Decision.Consumed> input) {
        clocks = reports.stream()
                .flatMap(report -> report.timers().clocks().stream())
                .toList();
        input.forEach(consumed -> note(consumed.stream(), consumed.time()));
        if (!state.arrears().any()
                && reports.stream().noneMatch(report -> report.timers().keepsDeadLetters())) clearedMillis = lastMillis;
        lastMillis = state.committedMillis();
        lateMillis.values().removeIf(millis -> !isTold(millis));
    }

    /** A tick has needed no epoch, so the job has no watermark. */
    public void idled() {
        clocks = List.of();
        lateMillis.clear();
    }

    private void note(StreamId stream, StreamTime time) {
        if (isTold(time.reportedLateMillis())) lateMillis.put(stream, time.reportedLateMillis());
    }

    private boolean isTold(long millis) {
        return millis > Math.max(clearedMillis, state.committedMillis() - TOLD_MILLIS);
    }

    public Optional<String> problem() {
        return TimerNotes.naming(
                        "late events have become dead letters in the last hour, because event time had gone on without ",
                        lateMillis.keySet().stream())
                .map(
                        problem -> problem
                                + ". Send the dead letters again or delete them, and give the job more lateness or a longer waitForStreams")
                .findAny();
    }
}
