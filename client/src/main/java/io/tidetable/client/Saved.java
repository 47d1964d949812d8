package io.tidetable.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * An update is on three disks. It takes effect in the first committed epoch at or after the stamp, in order of position.
 *
 * @param keyLifetime for at least how long after it was first saved a repeat of the update gets this answer again
 * @param keysKnownSince a later repeat is refused if its key was used after this time. It is empty while the row's partition has forgotten no key.
 */
public record Saved(long stamp, long position, Duration keyLifetime, Optional<Instant> keysKnownSince) {
    public Saved(long stamp, long position) {
        this(stamp, position, Duration.ZERO, Optional.empty());
    }
}
