package io.tidetable.core.epoch;

import io.tidetable.core.port.Program;
import io.tidetable.core.port.Routing;
import io.tidetable.core.state.Span;
import io.tidetable.core.state.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One try of a read task at a range of a stream: it gathers batches, is routed, and is then offered to every epoch until one takes it. */
final class Attempt {
    record Routed(List<byte[]> blocks, long checksum) {}

    final StreamId stream;
    final long from;

    private final List<byte[]> batches = new ArrayList<>();
    private final List<Submission> sources = new ArrayList<>();
    /** When the first batch arrived that holds any of its events. */
    long arrivalNanos;

    long number;
    long to;
    long bytes;
    int events;

    /** Set once its blocks have been sent. */
    @Nullable
    Span sent;

    /** Committed, or overtaken by another attempt. */
    boolean over;

    Attempt(StreamId stream, long from, long arrivalNanos) {
        this.stream = stream;
        this.from = from;
        this.to = from;
        this.arrivalNanos = arrivalNanos;
    }

    void add(Submission submission) {
        byte[] batch = submission.eventsFrom(to);
        batches.add(batch);
        sources.add(submission);
        bytes += batch.length;
        events += submission.request().count() - (int) (to - submission.from());
        to = submission.to();
    }

    /** Call when this attempt, and no other of the same offsets, has committed. */
    void won() {
        sources.forEach(submission -> submission.checked(submission.to()));
    }

    /** Its batches; none if offsets were skipped, since its checksum then cannot tell it from a rival. */
    List<Events> events() {
        if (events != to - from) return List.of();
        List<Events> all = new ArrayList<>(batches.size());
        for (int i = 0; i < batches.size(); i++)
            all.add(new Events(
                    i == 0 ? from : all.getLast().to(), sources.get(i).to(), batches.get(i)));
        return all;
    }

    /** A producer that starts afresh under a used name is found by the first event, however small its batches. */
    List<Span> opening() {
        return from > 0 || events < 2 || events != to
                ? List.of()
                : List.of(events().getFirst().span(0, 1));
    }

    /** On a worker, after the last batch was added. */
    Routed route(Program program, Routing routing) {
        CRC32C checksum = new CRC32C();
        batches.forEach(checksum::update);
        List<byte[]> blocks = program.route(new Program.Input(stream.source(), stream.name(), from, batches), routing);
        return new Routed(blocks, events == to - from ? checksum.getValue() : Span.UNCHECKED);
    }
}
