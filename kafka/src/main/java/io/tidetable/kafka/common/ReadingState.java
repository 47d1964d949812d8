package io.tidetable.kafka.common;

import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.StoredCodec;
import java.util.Optional;

/**
 * The state of a reading's {@link Topic#startStream}. The stream has none until the reading has started.
 *
 * @param topic the whole name, which the stream's name may cut short
 */
public record ReadingState(String topic, boolean ended) {
    private static final StoredCodec<ReadingState> CODEC = StoredCodec.of(ReadingState.class);

    public static StreamState started(String topic) {
        return new StreamState(CODEC.encode(new ReadingState(topic, false)));
    }

    public static StreamState ended(String topic) {
        return new StreamState(CODEC.encode(new ReadingState(topic, true)));
    }

    public static Optional<ReadingState> of(Reply.StreamOffset stream) {
        return stream.state().isEmpty()
                ? Optional.empty()
                : Optional.of(CODEC.decode(stream.state().bytes()));
    }

    public static boolean isUnderWay(Reply.StreamOffset stream) {
        return of(stream).filter(state -> !state.ended).isPresent();
    }
}
