package io.tidetable.kafka;

import io.tidetable.wire.Reply;
import io.tidetable.wire.StoredCodec;
import io.tidetable.wire.StreamState;
import java.util.Optional;

/**
 * The state of a reading's {@link Topic#startStream}. The stream has none until the reading has started.
 *
 * @param topic the whole name, which the stream's name may cut short
 */
record ReadingState(String topic, boolean ended) {
    private static final StoredCodec<ReadingState> CODEC = StoredCodec.of(ReadingState.class);

    static StreamState started(String topic) {
        return new StreamState(CODEC.encode(new ReadingState(topic, false)));
    }

    static StreamState ended(String topic) {
        return new StreamState(CODEC.encode(new ReadingState(topic, true)));
    }

    static Optional<ReadingState> of(Reply.StreamOffset stream) {
        return stream.state().isEmpty()
                ? Optional.empty()
                : Optional.of(CODEC.decode(stream.state().bytes()));
    }

    static boolean isUnderWay(Reply.StreamOffset stream) {
        return of(stream).filter(state -> !state.ended).isPresent();
    }
}
