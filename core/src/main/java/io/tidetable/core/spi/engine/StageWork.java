package io.tidetable.core.spi.engine;

/** What one stage of one job version has done on a node in some span of time. */
public record StageWork(int jobVersion, String stage, long records, long busyNanos, long deadLetters) {
    public StageWork plus(StageWork more) {
        return new StageWork(
                Math.max(jobVersion, more.jobVersion),
                stage,
                records + more.records,
                busyNanos + more.busyNanos,
                deadLetters + more.deadLetters);
    }
}
