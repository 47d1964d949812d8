package io.tidetable.tools.ingest.stream;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;

/**
 * The records of a file from its first to a stream's last event, bad lines included. Saving the file another way keeps them.
 *
 * @param records how many they are, or 0 if the stream was last fed by a release that did not keep this
 * @param hash of their texts, in order
 * @param equalToLast how many of them have the text of the last, which counts too
 * @param sum of their texts' hashes, which is the same in any order, or 0 if it was not kept
 */
public record TakenRecords(
        long records,
        long hash,
        long equalToLast,
        @Since(Format.V9) long sum) {
    public static final TakenRecords UNKNOWN = new TakenRecords(0, 0, 0, 0);

    public boolean areKnown() {
        return records > 0;
    }

    TakenRecords withoutSum() {
        return new TakenRecords(records, hash, equalToLast, 0);
    }
}
