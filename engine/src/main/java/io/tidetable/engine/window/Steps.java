package io.tidetable.engine.window;

import io.tidetable.api.Span;

/**
 * A {@link Span} in numbers. Steps are counted from 1970.
 *
 * @param lag by how many steps the window's end trails the clock's step
 */
record Steps(long millis, long count, int lag) {
    static Steps of(Span span) {
        return new Steps(span.step().toMillis(), span.length().dividedBy(span.step()), span.onlyComplete() ? 1 : 0);
    }

    long of(long timeMillis) {
        return Math.clamp(timeMillis / millis, 0, Cells.LAST_STEP);
    }

    /** The time of the clock from which the window covers that step. */
    long enters(long step) {
        return Math.clamp((long) ((double) (step + lag) * millis), 0, Long.MAX_VALUE / 2);
    }

    /** The time from which it no longer does. */
    long leaves(long step) {
        return enters(step) + count * millis;
    }

    /** The last step that the window covers at that time of the clock. */
    long last(long clockMillis) {
        return clockMillis / millis - lag;
    }

    long first(long clockMillis) {
        return last(clockMillis) - count + 1;
    }
}
