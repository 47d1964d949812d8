package io.tidetable.core.ingest;

import io.tidetable.core.metadata.decision.Span;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Events as they were packed before a deploy added fields to their source. Earlier releases, and their clients, pack the
 * defaults of such fields, and do not record which were added. A default packs to zeros, and fields that are missing at
 * the end read as their defaults. So an event is the same with fewer zeros at its end, though its checksum is not.
 */
final class Narrowing {
    /** Each try is one more pass over the events. A number's default takes a byte, and a float's eight. */
    private static final int MAX_ZEROS = 32;

    private final Events events;
    private final int start;
    private final long from;
    private final long to;

    /** Of the events at those offsets. */
    Narrowing(Events events, long from, long to) {
        this.events = events;
        this.from = from;
        this.to = to;
        start = Packed.skipRecords(events.packed(), 0, from - events.from());
    }

    /** Whether the events at a span's offsets have its checksum with fewer zeros, the same number fewer for each. */
    static boolean explains(Events events, Span span) {
        var narrowing = new Narrowing(events, span.from(), span.to());
        return IntStream.rangeClosed(1, narrowing.spareZeros())
                .mapToObj(narrowing::without)
                .anyMatch(narrow -> narrow.span(span.from(), span.to()).equals(span));
    }

    /** How many zeros every event ends in. */
    int spareZeros() {
        byte[] packed = events.packed();
        var in = new PackedReader(packed, start, packed.length);
        int fewest = MAX_ZEROS;
        for (long offset = from; offset < to && fewest > 0; offset++) {
            int length = in.length();
            int end = in.skip(length) + length;
            int zeros = 0;
            while (zeros < Math.min(fewest, length) && packed[end - 1 - zeros] == 0) zeros++;
            fewest = zeros;
        }
        return fewest;
    }

    /** @param zeros at most {@link #spareZeros} */
    Events without(int zeros) {
        byte[] packed = events.packed();
        int end = Packed.skipRecords(packed, start, to - from);
        if (zeros == 0) return new Events(from, to, Arrays.copyOfRange(packed, start, end));
        var in = new PackedReader(packed, start, end);
        byte[] narrow = new byte[end - start];
        int size = 0;
        while (in.hasMore()) {
            int length = in.length();
            size = Packed.putVarint(narrow, size, length - zeros);
            System.arraycopy(packed, in.skip(length), narrow, size, length - zeros);
            size += length - zeros;
        }
        return new Events(from, to, Arrays.copyOf(narrow, size));
    }
}
