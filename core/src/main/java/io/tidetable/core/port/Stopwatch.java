package io.tidetable.core.port;

import java.util.OptionalLong;

/**
 * Carries batch time through a stop of all nodes, by a clock of the machine that nobody can set. That tells a real stop from
 * calendars that have leapt. It does not outlast a restart of the machine.
 */
public interface Stopwatch {
    /** Batch time is that now. It must not block. */
    void set(long batchMillis);

    /** What was last set, plus the time that has passed since. Empty if that is not known. */
    OptionalLong batchMillis();
}
