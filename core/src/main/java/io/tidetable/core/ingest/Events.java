package io.tidetable.core.ingest;

import io.tidetable.core.metadata.decision.Span;
import io.tidetable.wire.Packed;
import java.util.zip.CRC32C;

/** Packed events, one for each offset from {@code from} up to {@code to}. */
record Events(long from, long to, byte[] packed) {
    /** Adds the events of those offsets to a checksum. */
    CRC32C addTo(CRC32C checksum, long first, long end) {
        int start = Packed.skipRecords(packed, 0, first - from);
        checksum.update(packed, start, Packed.skipRecords(packed, start, end - first) - start);
        return checksum;
    }

    Span span(long first, long end) {
        return new Span(first, end, addTo(new CRC32C(), first, end).getValue());
    }
}
