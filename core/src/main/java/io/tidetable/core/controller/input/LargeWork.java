package io.tidetable.core.controller.input;

import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.ShuffleBudget.Work;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Work that must commit in one epoch, and that no ordinary epoch holds: one batch, or the saved updates with what has fallen due.
 *
 * <pre>
 * tried whole -> committed
 * tried whole -> (a census, unless it is a batch) -> the trials of an {@link OriginSearch} -> tried whole, if it overflows
 * any of these -> pausing -> the same again, if a node has no room for it
 * pausing -> tried without its origins -> committed or pausing, if nothing else can commit meanwhile
 * </pre>
 */
final class LargeWork {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);

    final Work kind;

    private final String name;
    private final int events;
    private final OriginSearch search = new OriginSearch();
    private boolean needsCensus;
    private boolean givesUpAll;
    private long pauseNanos;
    private long pausedAtNanos;
    private String lack = "";

    /** @param name for the status */
    LargeWork(Work kind, String name, int events) {
        this.kind = kind;
        this.name = name;
        this.events = events;
    }

    /** For its next epoch. */
    ShuffleBudget budget(int lastDueRound) {
        if (givesUpAll) return new ShuffleBudget(kind, Long.MAX_VALUE, ShuffleBudget.NO_ROUND, Origins.NONE);
        // An event may set a timer that is due at once and makes too much. Only an epoch without the batch can find
        // that timer.
        boolean holdsDueWork = kind.readsBatch() && search.isRepeated();
        return new ShuffleBudget(
                kind,
                search.limitBytes(),
                holdsDueWork ? ShuffleBudget.NO_ROUND : lastDueRound,
                needsCensus ? Origins.CENSUS : search.origins());
    }

    void overflowed() {
        if (search.origins().trial()) search.trialOverflowed();
        else if (kind.readsBatch()) search.start(LongStream.range(0, events));
        else needsCensus = true;
    }

    /** @param met the origins that the nodes have listed, if the trial was a census */
    void tried(long peakBytes, LongStream met) {
        if (needsCensus) search.start(met);
        else search.trialFitted(peakBytes);
        needsCensus = false;
        lack = "";
    }

    /** @param what a node lacks, and what an operator can do */
    void foundNoRoom(String what, long nowNanos) {
        lack = what;
        pausedAtNanos = nowNanos;
        pauseNanos = Math.clamp(2 * pauseNanos, FIRST_PAUSE_NANOS, MAX_PAUSE_NANOS);
    }

    /**
     * The same, for saved updates, which every epoch must apply (R6). Deletes wait behind them, so no room may ever come. After
     * the longest pause they are therefore tried with their changes as dead letters.
     */
    void blocksAllCommits(String what, long nowNanos) {
        givesUpAll = !givesUpAll && pauseNanos == MAX_PAUSE_NANOS;
        if (!givesUpAll) foundNoRoom(what, nowNanos);
    }

    boolean isPausing(long nowNanos) {
        return !lack.isEmpty() && nowNanos - pausedAtNanos < pauseNanos;
    }

    /** Says what the work, or that part of it, has found no room in. */
    String waitOf(String part) {
        return part + " must wait for " + lack;
    }

    Optional<String> problem() {
        if (!lack.isEmpty()) return Optional.of(waitOf(name));
        if (!needsCensus && !search.origins().trial()) return Optional.empty();
        return Optional.of(
                "%s made over %d MiB in one round; trial epochs are looking for an event, update or timer that makes so much by itself"
                        .formatted(name, ShuffleBudget.ORIGIN_BYTES >> 20));
    }
}
