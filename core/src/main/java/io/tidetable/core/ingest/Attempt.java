package io.tidetable.core.ingest;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.shuffle.SentBlocks;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.batch.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One try of a read task at a range of a stream: it gathers batches, is routed, and is then offered to every epoch until one takes it. */
final class Attempt {
    /** @param events how many of the attempt's first events the blocks and the checksum cover */
    record Routed(List<byte[]> blocks, int events, long checksum, List<BatchTimes> times) {}

    private static final int MAX_PARTED_BYTES = 64 << 10;
    private static final int MAX_PARTED_ATTEMPTS = 16;

    final StreamId stream;
    final long from;
    final boolean bulk;

    /** Whether it is one {@link LargeBatch}. */
    final boolean large;

    private final List<byte[]> batches = new ArrayList<>();
    private final List<Submission> sources = new ArrayList<>();
    /** When the first batch arrived that holds any of its events. */
    long arrivalNanos;

    long number;
    long to;
    long bytes;
    int events;

    /** That of each of its batches that has events. */
    BatchKind kind = BatchKind.EVENTS;

    /** Set once its blocks have been sent. */
    @Nullable
    Span sent;

    /** Set with {@link #sent}, if it may survive a change of the routing version. */
    @Nullable
    SentBlocks blocks;

    /** Set once its task has ended, for as long as its blocks take room. */
    RoutingBudget.@Nullable Claim claim;

    /** Set with {@link #sent}: for each batch, if a stage waits for its source's clock. */
    List<BatchTimes> times = List.of();

    /** How far it takes its stream in event time. Set by the {@link TimeCheck}. */
    StreamTime time = StreamTime.NONE;

    /** Whether the {@link TimeCheck} keeps it from the next epoch. */
    boolean withheld;

    /** Whether it was in the latest report. */
    boolean offered;

    /** Whether it counts against its stream's share, and so keeps more from being routed. */
    boolean holdsShare = true;

    /** How many ticks have found it first in its stream, and its predecessors not committed. */
    int ticksOutOfTurn;

    /** Committed, or overtaken by another attempt. */
    boolean over;

    Attempt(StreamId stream, long from, boolean bulk, boolean large, long arrivalNanos) {
        this.large = large;
        this.bulk = bulk;
        this.stream = stream;
        this.from = from;
        this.to = from;
        this.arrivalNanos = arrivalNanos;
    }

    ToExecutor.Origin origin() {
        return new ToExecutor.Origin(number, stream, from);
    }

    /** A read task has one kind of input. A batch without events goes with any. */
    boolean suitsKindOf(Submission submission) {
        return events == 0 || submission.request().count() == 0 || submission.kind() == kind;
    }

    /** R4: an attempt is folded as a whole, so a batch that must follow more than its first one does starts another. */
    boolean suitsTurnOf(Submission submission) {
        return after().containsAll(submission.after());
    }

    List<Predecessor> after() {
        return sources.isEmpty() ? List.of() : sources.getFirst().after();
    }

    void add(Submission submission) {
        if (events == 0) kind = submission.kind();
        byte[] batch = submission.eventsFrom(to);
        batches.add(batch);
        sources.add(submission);
        bytes += batch.length;
        events += submission.request().count() - (int) (to - submission.from());
        to = submission.to();
    }

    boolean endsWithBatchOf(Sequence sequence) {
        return sources.getLast().sequence == sequence;
    }

    /** Leaves the batches after those first events to later attempts. */
    void endAfter(int count) {
        while (events > count) {
            events -= countOf(batches.size() - 1);
            bytes -= batches.removeLast().length;
            sources.removeLast();
            to = sources.isEmpty() ? from : sources.getLast().to();
        }
    }

    /** What the last of its batches that carries a state sets. */
    StreamState state() {
        StreamState state = StreamState.NONE;
        for (Submission source : sources) state = state.then(source.request().state());
        return state;
    }

    /** The account that owns the stream after it, or "". */
    String owner() {
        return sources.getLast().owner;
    }

    int batches() {
        return batches.size();
    }

    Submission batch(int number) {
        return sources.get(number);
    }

    /** Has that batch count as large when it is next taken. */
    void foundTooLarge(int batch) {
        sources.get(batch).tooLarge = true;
    }

    /** How many events it took of that batch. */
    int countOf(int batch) {
        Submission source = sources.get(batch);
        long start = batch == 0 ? from : sources.get(batch - 1).to();
        return source.request().count() - (int) (start - source.from());
    }

    /** Call when this attempt, and no other of the same offsets, has committed. */
    void won() {
        sources.forEach(submission -> submission.overlap.won(to));
    }

    /** Its batches; none if offsets were skipped, since no event then has a known offset. */
    List<Events> events() {
        if (events != to - from) return List.of();
        List<Events> all = new ArrayList<>(batches.size());
        for (int i = 0; i < batches.size(); i++)
            all.add(new Events(
                    i == 0 ? from : all.getLast().to(), sources.get(i).to(), batches.get(i)));
        return all;
    }

    /**
     * Checksums that let a resend of less than the range be compared after this node has gone. A producer that starts
     * afresh under a used name is always found by the first event.
     *
     * @param siblings how many attempts the node offers. Many small parts would multiply the size of the commit.
     */
    List<Span> parts(int siblings) {
        if (events == 0) return sources.getFirst().restored;
        if (events < 2 || events != to - from) return List.of();
        List<Span> parts = new ArrayList<>();
        if (from == 0) parts.add(events().getFirst().span(0, 1));
        if (bytes > MAX_PARTED_BYTES || siblings > MAX_PARTED_ATTEMPTS) return parts;
        for (Events batch : events()) {
            if (events <= StreamPosition.REMEMBERED) {
                for (long offset = batch.from(); offset < batch.to(); offset++)
                    parts.add(batch.span(offset, offset + 1));
            } else if (batches.size() > 1 && batches.size() <= StreamPosition.REMEMBERED) {
                parts.add(batch.span(batch.from(), batch.to()));
            }
        }
        return parts.stream().distinct().toList();
    }

    /** The checksums of its standalone batches as they were cut. The part of the first that was committed before has been compared. */
    List<Span> standaloneBatches() {
        return sources.stream().flatMap(source -> source.checksum().stream()).toList();
    }

    /** On a worker, after the last batch was added. */
    Routed route(Program program, Routing routing, Program.Budget room, long presentMillis) {
        var input = new Program.Input(stream.source(), stream.name(), from, kind, batches);
        Program.Routed routed = large
                ? new Program.Routed(LargeBatch.blocks(input, routing), events, program.eventTimes(input))
                : program.route(input, routing, room);
        int taken = routed.events();
        CRC32C checksum = new CRC32C();
        for (int i = 0, left = taken; left > 0 && i < batches.size(); left -= countOf(i++))
            checksum.update(batches.get(i));
        List<BatchTimes> seen = routed.times().stream()
                .map(batch -> BatchTimes.of(batch, presentMillis))
                .toList();
        return new Routed(routed.blocks(), taken, checksum.getValue(), seen);
    }

    /** Its range, once it is as long as what was routed. */
    Span span(Routed routed) {
        return new Span(from, to, events == to - from ? routed.checksum() : Span.uncheckedWith(routed.checksum()));
    }
}
