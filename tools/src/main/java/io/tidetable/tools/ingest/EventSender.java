package io.tidetable.tools.ingest;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.input.StreamWriter;
import io.tidetable.tools.text.Progress;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends an input's new events, each batch with the state that holds after it.
 *
 * @param isFinalized whether the cluster can no longer go back to 0.9.0
 */
public record EventSender(
        Tidetable client, NewEvents events, boolean acceptsLate, boolean acceptsLeap, boolean isFinalized) {
    /**
     * More than any run has events. A producer's batch that reached across the end of these offsets would be trimmed to fit,
     * so another run that started at the same offset would lose its first events.
     */
    private static final long OFFSETS_OF_A_STATE = 1_000_000_000_000L;

    /**
     * Returns once all are committed. It outlasts the producer's timeout while it waits for slower streams, since the watermark
     * would go on without it.
     *
     * @throws Overtaken if a deploy has added a field for which the input may have values. The events that the old job has
     *     not taken must then be packed again.
     */
    public void send() throws IOException {
        if (events.batchEnds().isEmpty()) return;
        AtomicLong committed = new AtomicLong(events.start().offset());
        int width = events.remarks().unknownNames().isEmpty()
                ? 0
                : events.spool().source().fields().size();
        while (committed.get() < events.offsetAfter(events.batchEnds().getLast())) {
            try {
                sendFrom(committed, width);
                return;
            } catch (TidetableException e) {
                if (e.detail() == RefusalDetail.RUNS_AHEAD) continue;
                if (e.detail() != RefusalDetail.SOURCE_GREW) throw e;
                width = widthAfterDeploy(width);
            }
        }
    }

    /** Returns how many fields the source has now, if the packed events are still right for it. */
    private int widthAfterDeploy(int width) throws Overtaken {
        Futures.await(client.refresh());
        List<Catalog.Field> fields =
                client.source(events.spool().source().name()).fields();
        for (Catalog.Field added : fields.subList(width, fields.size()))
            if (events.remarks().mayHaveIgnored(added.name()))
                throw new Overtaken("a deploy has added the field '" + added.name() + "'");
        return fields.size();
    }

    /** Has the stream remember this input, although the input has no new event. */
    public void sendStateAlone() throws Overtaken {
        Start start = events.start();
        long to = start.offset() + OFFSETS_OF_A_STATE;
        sendState(start.stream(), start.offset(), to, stateAt(to, start.after()));
    }

    /** The same for a {@link NamedStream}, whose own offset must count events. */
    public void sendStateTo(Reply.StreamOffset note) throws Overtaken {
        Start start = events.start();
        sendState(note.stream(), note.nextOffset(), note.nextOffset() + 1, stateAt(start.offset(), start.after()));
    }

    private StreamState stateAt(long offset, LinePlace last) {
        FileState state = events.stateAt(offset, last);
        return (isFinalized ? state : state.beforeV9()).encode();
    }

    private void sendState(String stream, long from, long to, StreamState state) throws Overtaken {
        try {
            var none = new EventBatch(events.spool().source());
            if (Futures.await(client.send(stream, from, to, none, state))
                    .state()
                    .equals(state)) return;
        } catch (ConflictException | OverlapException _) {
            // Another run took the offset.
        }
        throw new Overtaken();
    }

    private void sendFrom(AtomicLong committed, int width) throws IOException {
        Spool spool = events.spool();
        long first = events.start().offset();
        long from = committed.get();
        Deque<LinePlace> ends = new ArrayDeque<>(events.batchEnds());
        ends.removeIf(end -> events.offsetAfter(end) <= from);
        try (Progress progress = Progress.ofRecords("Sending", first + spool.records() - from)) {
            ProducerOptions options = spool.eventStream(events.start().stream(), from)
                    .withOnCommit(mark -> {
                        committed.set(mark.to());
                        progress.add(mark.to() - mark.from());
                    });
            try (StreamWriter writer = new StreamWriter(client, options, spool.source(), from - first)) {
                writer.mostSourceFields(width);
                AtomicLong offset = new AtomicLong(first);
                spool.forEach(spool.records(), (bytes, at, length) -> {
                    writer.add(bytes, at, length);
                    if (offset.incrementAndGet() != events.offsetAfter(ends.getFirst())) return;
                    // A leap at the end of any batch but the last is settled by the next batch.
                    writer.accept(acceptsLate, acceptsLeap || ends.size() > 1);
                    writer.send(stateAt(offset.get(), ends.removeFirst()));
                });
                writer.finish();
            }
        }
    }
}
