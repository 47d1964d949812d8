package io.tidetable.core.message;

/**
 * A logged update.
 *
 * @param expires the epoch until which its request id is remembered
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
        byte[] body) {
    /** As lineage and the ledger keep an update that did not apply: with the complement of its position. */
    public LogEntry unapplied() {
        return new LogEntry(partition, ~position, stamp, requestHigh, requestLow, expires, account, body);
    }

    /** About what it takes in memory. */
    public int weight() {
        return 160 + body.length;
    }
}
