package io.tidetable.core.epoch;

import io.tidetable.core.port.Caller;
import io.tidetable.core.state.Span;
import io.tidetable.core.state.StreamPosition;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A producer's batch that has not been answered. */
record Submission(Request.Produce request, Caller caller, long arrivalNanos) {
    long from() {
        return request.from();
    }

    long to() {
        return request.to();
    }

    /** Whether each offset has an event, so that offsets can be found in the bytes. */
    boolean dense() {
        return to() - from() == request.count();
    }

    /** The events from an offset on. Only a dense batch can be cut. */
    byte[] eventsFrom(long offset) {
        byte[] events = request.events();
        return offset == from()
                ? events
                : Arrays.copyOfRange(events, Packed.skipRecords(events, 0, offset - from()), events.length);
    }

    /** R1: whether it covers a remembered committed range, and has other events there. */
    boolean differsFrom(StreamPosition committed) {
        if (!dense()) return false;
        byte[] events = request.events();
        for (Span span : committed.spans()) {
            if (span.checksum() == Span.UNCHECKED || span.from() < from() || span.to() > to()) continue;
            int start = Packed.skipRecords(events, 0, span.from() - from());
            CRC32C checksum = new CRC32C();
            checksum.update(events, start, Packed.skipRecords(events, start, span.to() - span.from()) - start);
            if (checksum.getValue() != span.checksum()) return true;
        }
        return false;
    }

    void conflict(long nextOffset, boolean differs, String problem) {
        String message = "offsets %d to %d of stream '%s' %s; its next offset is %d"
                .formatted(from(), to(), request.stream(), problem, nextOffset);
        caller.reply(new Reply.Conflict(request.id(), nextOffset, differs, message));
    }
}
