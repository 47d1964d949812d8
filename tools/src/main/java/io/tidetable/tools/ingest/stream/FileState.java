package io.tidetable.tools.ingest.stream;

import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import java.util.BitSet;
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
        @Since(Format.V7) Skips skips) {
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

    public StreamState encode() {
        return new StreamState(CODEC.encode(this));
    }
}
