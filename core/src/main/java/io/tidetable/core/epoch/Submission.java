package io.tidetable.core.epoch;

import io.tidetable.core.port.Caller;
import io.tidetable.core.state.Span;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A producer's batch that has not been answered, and how far it is known to agree with what is committed (R1). */
final class Submission {
    private final Request.Produce request;
    private final Caller caller;
    private final long arrivalNanos;

    /** Below this offset the cluster has nothing left to compare it with. */
    private long checkedTo;

    private boolean differs;

    /** Whether the members are being asked what they remember of its offsets. */
    boolean inquiring;

    Submission(Request.Produce request, Caller caller, long arrivalNanos) {
        this.request = request;
        this.caller = caller;
        this.arrivalNanos = arrivalNanos;
        checkedTo = dense() ? from() : to();
    }

    Request.Produce request() {
        return request;
    }

    long arrivalNanos() {
        return arrivalNanos;
    }

    /** For how long its producer had held it when it was sent. */
    long queuedNanos() {
        return TimeUnit.MILLISECONDS.toNanos(request.queuedMillis());
    }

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

    /** Compares it with those of the committed ranges that it covers whole. */
    void compare(List<Span> committed) {
        var events = new Events(from(), to(), request.events());
        for (Span span : committed) {
            boolean covered = span.from() >= from() && span.to() <= to();
            if (differs || !covered || span.to() <= checkedTo || span.checksum() == Span.UNCHECKED) continue;
            if (!events.span(span.from(), span.to()).equals(span)) differs = true;
            else if (span.from() <= checkedTo) checkedTo = span.to();
        }
    }

    void checked(long upTo) {
        checkedTo = Math.max(checkedTo, upTo);
    }

    long checkedTo() {
        return checkedTo;
    }

    boolean differs() {
        return differs;
    }

    /** Whether a node may yet know that it differs below that offset. */
    boolean inDoubt(long committed) {
        return !differs && checkedTo < Math.min(to(), committed);
    }

    boolean deserted() {
        return caller.gone();
    }

    void reply(Reply reply) {
        caller.reply(reply);
    }

    void conflict(long nextOffset, String problem) {
        String message = "offsets %d to %d of stream '%s' %s; its next offset is %d"
                .formatted(from(), to(), request.stream(), problem, nextOffset);
        reply(new Reply.Conflict(request.id(), nextOffset, differs, message));
    }
}
