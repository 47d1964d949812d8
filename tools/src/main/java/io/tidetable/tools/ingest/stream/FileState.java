package io.tidetable.tools.ingest.stream;

import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * What a stream remembers of its file. Each batch of events commits the state that holds after that batch.
 *
 * @param offset the stream's next offset. A stream that has moved past it has had events from another kind of sender.
 * @param firstEvent the hash of the first event's line
 * @param last the last event that the stream has taken
 * @param bytes the length of the unzipped file when it was read. If that run was cut short, it reaches past {@code last}.
 * @param sha256 of those bytes
 * @param fields as a {@link BitSet}, the numbers of the source's fields that the file has had
 */
public record FileState(
        long offset,
        FilePath path,
        long firstEvent,
        LinePlace last,
        long bytes,
        String sha256,
        byte[] fields,
        @Since(Format.V7) TakenRecords taken,
        @Since(Format.V7) Skips skips,
        @Since(Format.V7) List<Passage> passages) {
    /** Later fields are not remembered, so that the state stays within its limit. */
    public static final int MAX_FIELDS = 2048;

    private static final StoredCodec<FileState> CODEC = StoredCodec.of(FileState.class);

    /** Empty if the stream's last events did not come from {@code ingest}, or came from 0.6.0 or an earlier release. */
    public static Optional<FileState> of(Reply.StreamOffset stream) {
        if (stream.state().isEmpty()) return Optional.empty();
        try {
            return Optional.of(CODEC.decode(stream.state().bytes()))
                    .filter(state -> state.offset == stream.nextOffset());
        } catch (MalformedException anotherSendersState) {
            return Optional.empty();
        }
    }

    /** False if every line so far was skipped. */
    public boolean hasEvents() {
        return last.events() > 0;
    }

    /** Whether the lines below the last event may have been skipped without a record, as 0.7.0 did. */
    public boolean mayHideSkips() {
        return hasEvents() && !taken.areKnown();
    }

    /** As 0.9.0 reads it, to which a cluster may go back until its upgrade is finalized. */
    public FileState beforeV9() {
        return new FileState(
                offset,
                path.withoutFile(),
                firstEvent,
                last,
                bytes,
                sha256,
                fields,
                taken.withoutSum(),
                skips,
                passages);
    }

    /** Leaves out the last passages if a long path has taken their room. */
    public StreamState encode() {
        byte[] state = CODEC.encode(Format.V9, this);
        if (state.length <= StreamState.MAX_BYTES) return new StreamState(state);
        List<Passage> fewer = passages.subList(0, passages.size() - 1);
        return new FileState(offset, path, firstEvent, last, bytes, sha256, fields, taken, skips, fewer).encode();
    }
}
