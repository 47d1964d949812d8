package io.tidetable.core.replica;

import io.tidetable.core.idempotency.FingerprintBudget;
import io.tidetable.core.member.Context;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps this node's idempotency keys within its memory. Fingerprints have a share of their own, and the oldest are dropped. Answers
 * add to the memory pressure as rows do, but they cannot be spilled or dropped, and they expire only while epochs commit. So new keys
 * wait well before memory is full: a restart can then load all that was accepted.
 */
public final class KeyBudget {
    /** The memory pressure from which new keys wait. It is below that at which standbys are built, so keys displace no standby or event. */
    private static final double KEYS_BELOW = 0.75;

    private final Context context;
    private final Spilling spilling;
    private boolean takesKeys = true;
    private boolean takesEarlyKeys = true;

    KeyBudget(Context context, Spilling spilling) {
        this.context = context;
        this.spilling = spilling;
    }

    /** Call several times a second. */
    void tend(List<Replica> serving, Supplier<Stream<Replica>> all) {
        long shareBytes = context.host().keyMemoryBytes();
        // However full the rows have made it, a node keeps a share for answers, or nobody could ban a viewer over HTTP.
        takesKeys = context.host().memoryPressureWith(-spilling.spillableBytes()) < KEYS_BELOW
                || serving.stream()
                                .mapToLong(replica -> replica.idempotency.answerBytes())
                                .sum()
                        < shareBytes;

        long usedBytes = context.ports().engine().keyMemory().usedBytes();
        long nowMillis = context.state().committedMillis();
        takesEarlyKeys = FingerprintBudget.takesEarlyKeys(
                all.get().map(replica -> replica.idempotency.fingerprints()), usedBytes, shareBytes, nowMillis);
        if (!FingerprintBudget.isExceeded(usedBytes, shareBytes)) return;
        FingerprintBudget.enforce(
                all.get()
                        .filter(replica -> !replica.loading && !replica.folding)
                        .map(replica -> replica.idempotency.fingerprints())
                        .toList(),
                usedBytes,
                shareBytes,
                nowMillis);
    }

    /** Whether there is room for the answers of more keys. */
    public boolean takesKeys() {
        return takesKeys;
    }

    /** Whether there is room for the fingerprints of more keys that are dated ahead. */
    public boolean takesEarlyKeys() {
        return takesEarlyKeys;
    }
}
