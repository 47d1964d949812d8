package io.tidetable.kafka.common;

import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * The state of a reading's {@link Topic#startStream}. The stream has none until the reading has started.
 *
 * @param topic the whole name, which the stream's name may cut short
 * @param replaced the readings of former sources whose place this one has taken. They cannot be ended while no job declares their sources.
 */
public record ReadingState(
        String topic, boolean ended, @Since(Format.V7) List<Replaced> replaced) {
    /** @param reading as {@link Topic#reading} names it */
    public record Replaced(int source, String reading) {
        private static Replaced of(Reply.StreamOffset start) {
            return new Replaced(
                    start.source(), start.stream().substring(start.stream().lastIndexOf(':') + 1));
        }
    }

    private static final StoredCodec<ReadingState> CODEC = StoredCodec.of(ReadingState.class);

    public static StreamState started(String topic) {
        return started(topic, List.of());
    }

    /** @param replaced the start streams of those readings */
    public static StreamState started(String topic, List<Reply.StreamOffset> replaced) {
        return new StreamState(CODEC.encode(new ReadingState(
                topic, false, replaced.stream().map(Replaced::of).toList())));
    }

    public StreamState afterItsEnd() {
        return new StreamState(CODEC.encode(new ReadingState(topic, true, replaced)));
    }

    public boolean replaces(Reply.StreamOffset start) {
        return replaced.contains(Replaced.of(start));
    }

    public static StreamState ended(String topic) {
        return new StreamState(CODEC.encode(new ReadingState(topic, true, List.of())));
    }

    public static Optional<ReadingState> of(Reply.StreamOffset stream) {
        return stream.state().isEmpty()
                ? Optional.empty()
                : Optional.of(CODEC.decode(stream.state().bytes()));
    }

    /**
     * Any stream's state, for a catalog that numbers the sources otherwise, as that of a backup or of a restored job does.
     *
     * @param newNumber gives a negative number for a source that is gone
     */
    public static StreamState renumbered(String stream, StreamState state, IntUnaryOperator newNumber) {
        if (state.isEmpty() || !Topic.isStartStream(stream)) return state;
        ReadingState old = CODEC.decode(state.bytes());
        if (old.replaced.isEmpty()) return state;
        List<Replaced> replaced = old.replaced.stream()
                .map(each -> new Replaced(newNumber.applyAsInt(each.source), each.reading))
                .filter(each -> each.source >= 0)
                .toList();
        return new StreamState(CODEC.encode(new ReadingState(old.topic, old.ended, replaced)));
    }

    public static boolean isUnderWay(Reply.StreamOffset stream) {
        return of(stream).filter(state -> !state.ended).isPresent();
    }
}
