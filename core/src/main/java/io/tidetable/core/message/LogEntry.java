package io.tidetable.core.message;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;

/**
 * A logged update.
 *
 * @param expires for how long its request id is remembered, as an {@link IdLife}
 * @param body an encoded {@link RowUpdate}
 */
public record LogEntry(
        int partition,
        long position,
        long stamp,
        long requestHigh,
        long requestLow,
        long expires,
        String account,
        byte[] body,
        @Since(Format.V6) IdKind idKind) {
    /** Who made the request id. */
    public enum IdKind {
        /** 0.6.0 and earlier releases did not record it. */
        UNRECORDED,
        /** A client or a node, so it names the epoch of its birth. */
        MADE_UP,
        /** A {@link #CALLERS_KEY} as 0.7.0 logged it, without the date that {@link IdLife} gives an early key. */
        UNDATED_KEY,
        /** As {@link #MADE_UP}, for an erasure's delete. */
        ERASURE,
        /** It stands for a key that the caller chose. */
        CALLERS_KEY
    }

    /** As lineage and the idempotency table keep an update that did not apply: with the complement of its position. */
    public LogEntry unapplied() {
        return new LogEntry(partition, ~position, stamp, requestHigh, requestLow, expires, account, body, idKind);
    }
}
