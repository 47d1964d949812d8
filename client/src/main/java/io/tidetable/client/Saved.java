package io.tidetable.client;

import java.time.Duration;

/**
 * An update is on three disks. It takes effect in the first committed epoch at or after the stamp, in order of position.
 *
 * @param keyLifetime for at least how long after it was first saved a repeat of the update is recognised
 */
public record Saved(long stamp, long position, Duration keyLifetime) {
    public Saved(long stamp, long position) {
        this(stamp, position, Duration.ZERO);
    }
}
