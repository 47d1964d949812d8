package io.tidetable.core.ingest;

import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.batch.TimeRules;
import io.tidetable.wire.catalog.Overtaking;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A producer's batch that has not been answered, and how far it is known to agree with what is committed (R1). */
final class Submission {
    private final Request.Produce request;
    private final Caller caller;
    private final long arrivalNanos;
    private final long unreadNanos;

    private @Nullable Span checksum;
    private List<Predecessor> after = List.of();

    final Overlap overlap;
    final Sequence sequence;

    /** A backup's checksums of the offsets that it skips. */
    List<Span> restored = List.of();

    /** For a batch of a restore, the stream's owner in the backup, which may be "". */
    Optional<String> restoredOwner = Optional.empty();

    /** The account that owns the stream after it, or "". Set when an attempt takes it. */
    String owner = "";

    /** Whether a read task has found that it makes more than an epoch can take. */
    boolean tooLarge;

    /** Whether the {@link TimeCheck} has withheld it from an epoch. */
    boolean objectedTo;

    /** Whether the job would misread it, since a deploy that came while it waited. */
    boolean misread;

    /** @param unreadNanos for how long it may have lain in a socket while this process was stalled */
    Submission(Request.Produce request, Caller caller, Sequence sequence, long arrivalNanos, long unreadNanos) {
        this.sequence = sequence;
        this.unreadNanos = unreadNanos;
        this.request = request;
        this.caller = caller;
        this.arrivalNanos = arrivalNanos;
        overlap = new Overlap(new Events(from(), to(), request.events()), dense());
    }

    Request.Produce request() {
        return request;
    }

    Caller caller() {
        return caller;
    }

    long arrivalNanos() {
        return arrivalNanos;
    }

    /** For how long its producer had held it when it was sent. */
    long queuedNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.max(0, request.queuedMillis()));
    }

    /** R11: when its producer was given it, as far as this node can tell. */
    long givenNanos() {
        return arrivalNanos - unreadNanos - queuedNanos();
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

    /** For a standalone batch with an event at each offset: what lets every node recognise it when it is sent again. */
    Optional<Span> checksum() {
        if (checksum == null && request.standalone() && dense()) {
            var crc = new CRC32C();
            crc.update(request.events());
            checksum = new Span(from(), to(), crc.getValue());
        }
        return Optional.ofNullable(checksum);
    }

    /** The events from an offset on. Only a dense batch can be cut. */
    byte[] eventsFrom(long offset) {
        byte[] events = request.events();
        return offset == from()
                ? events
                : Arrays.copyOfRange(events, Packed.skipRecords(events, 0, offset - from()), events.length);
    }

    boolean differs() {
        return overlap.differs();
    }

    /** Whether it is a standalone batch whose overlap cannot be compared, so that none of it may be applied. */
    boolean isRefusedWhole() {
        return request.standalone() && dense() && overlap.uncompared().isPresent();
    }

    /** Whether it has offsets below that one which have yet to be compared. */
    boolean inDoubt(long committed) {
        return !differs() && overlap.checkedTo() < Math.min(to(), committed);
    }

    /** Whether its sender sent the batch just before it over the same connection. */
    boolean follows() {
        return from() > sequence.from;
    }

    /** Its sender will send it again, unless the answer to an earlier batch has stopped it. */
    Reply.Refused turnedBack() {
        return new Reply.Refused(request.id(), Refusal.BUSY, "a batch before this one was refused");
    }

    /** As {@link Caller#nextOwner}. */
    Optional<String> nextOwner(String current) {
        return restoredOwner.or(() -> caller.nextOwner(request.stream(), current));
    }

    Reply.Refused notOwners() {
        return new Reply.Refused(
                request.id(),
                Refusal.FORBIDDEN,
                "stream '" + request.stream()
                        + "' belongs to another account, and only that account or an admin may add to it."
                        + " Under another name, events that it has would count twice");
    }

    BatchKind kind() {
        return request.options().kind();
    }

    List<Predecessor> after() {
        return after;
    }

    /** R4: its offsets put it behind its own stream's batches. They count as predecessors only if that job lets it overtake them. */
    void findPredecessors(Catalog catalog) {
        after = request.options().after();
        if (after.isEmpty() || Overtaking.isPossible(catalog, request.source(), request.source())) return;
        after = after.stream()
                .filter(other ->
                        other.source() != request.source() || !other.stream().equals(request.stream()))
                .toList();
    }

    TimeRules timeRules() {
        return request.options().timeRules();
    }

    boolean deserted() {
        return caller.gone();
    }

    /** Whether a batch that its sender sent before it is still to be answered. */
    boolean behindUnanswered() {
        return !sequence.unanswered.isEmpty() && sequence.unanswered.getFirst() < from();
    }

    void reply(Reply reply) {
        sequence.unanswered.remove(from());
        caller.reply(reply);
    }

    /** Its stream has passed its end, or it is refused whole. The first is no proof that these were the events which took the offsets (P2). */
    void covered(long epoch, StreamPosition position) {
        var committed = new Reply.Committed(request.id(), epoch, position.next(), position.marks(), position.state());
        reply(overlap.uncompared()
                .<Reply>map(span -> new Reply.Uncompared(committed, span.from(), span.to(), evidence(position)))
                .orElse(committed));
    }

    /** What its sender may be able to compare, though this node cannot. */
    private List<Reply.Checksum> evidence(StreamPosition position) {
        Span whole = position.whole();
        boolean decisive = whole.checked() && !overlap.mayMixWidths(whole);
        Stream<Span> skipping = position.spans().stream()
                .filter(span -> span.from() < to() && span.to() > from() && !(dense() && span.checked()));
        return Stream.concat(Stream.of(decisive ? whole : new Span(0, 0, 0)), skipping)
                .map(Span::toWire)
                .toList();
    }

    void conflict(long nextOffset, String problem) {
        if (from() < nextOffset) sequence.conflictedAt(from());
        String message = "offsets %d to %d of stream '%s' %s; its next offset is %d"
                .formatted(from(), to(), request.stream(), problem, nextOffset);
        reply(new Reply.Conflict(request.id(), nextOffset, differs(), message));
    }
}
