package io.tidetable.core.idempotency;

import io.tidetable.wire.frame.FingerprintPage;

/**
 * Reads a partition's fingerprints for a base checkpoint, while epochs go on. An erasure meanwhile may take a fingerprint from a later
 * page, and leave its mark in an earlier one. So all pages are then read once more. That is enough, since a load replays any erasure of
 * the second pass on the fingerprints of the first.
 */
public final class FingerprintCursor {
    private final Fingerprints fingerprints;
    private final int erasuresAtStart;
    private long position;
    private boolean isSecondPass;

    public FingerprintCursor(Fingerprints fingerprints) {
        this.fingerprints = fingerprints;
        erasuresAtStart = fingerprints.erasures();
    }

    public boolean done() {
        return position == FingerprintPage.END;
    }

    /** The bytes of a {@link FingerprintPage}. */
    public byte[] next() {
        FingerprintPage page = fingerprints.page(position);
        position = page.next();
        if (done() && !isSecondPass && fingerprints.erasures() != erasuresAtStart) {
            isSecondPass = true;
            position = 0;
        }
        return page.bytes();
    }
}
