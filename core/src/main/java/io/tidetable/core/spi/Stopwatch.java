package io.tidetable.core.spi;

import java.util.Optional;

/**
 * Carries batch time through a stop of all nodes, by a clock of the machine that nobody can set. That tells a real stop from
 * calendars that have leapt. It does not outlast a restart of the machine.
 */
public interface Stopwatch {
    Stopwatch NONE = new Stopwatch() {
        @Override
        public void set(long epoch, long batchMillis) {}

        @Override
        public Optional<Reading> read() {
            return Optional.empty();
        }
    };

    /**
     * @param epoch one that it was set by, no earlier than the last at which batch time changed its course. A node that has been
     *     down may have missed such a change, so the reading with the highest epoch is right.
     * @param batchMillis what was set, plus the time that has passed since
     */
    record Reading(long epoch, long batchMillis) {}

    /** That epoch has just committed. It must not block. */
    void set(long epoch, long batchMillis);

    Optional<Reading> read();
}
