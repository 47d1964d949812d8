package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Every stream's position. Each has a number, the same in all copies of one version of the state.
 *
 * <p>A stream that was merely forgotten could be applied again. So streams go only by a closure: a closed stream named
 * {@code PREFIX*}, which stands for good for all of its source whose names start so.
 */
final class Streams {
    private static final int IDLE_EPOCHS = 4096;

    private final List<StreamPosition> positions = new ArrayList<>();
    private final BatchChecksums checksums = new BatchChecksums();
    private final BitSet prefixLengths = new BitSet();
    private final BitSet late = new BitSet();
    private StreamNumbers numbers = new StreamNumbers();

    StreamPosition get(StreamId stream) {
        StreamPosition own = own(stream);
        return own.next() == 0 && underClosure(stream)
                ? new StreamPosition(
                        stream, Request.Produce.CLOSED, List.of(), List.of(), List.of(), StreamTime.NONE, List.of(), "")
                : own;
    }

    private boolean underClosure(StreamId stream) {
        String name = stream.name();
        if (!stream.kind().closesByPrefix()) return false;
        return prefixLengths.stream()
                .takeWhile(length -> length <= name.length())
                .mapToObj(
                        length -> new StreamId(stream.source(), name.substring(0, length) + Request.Produce.ANY_ENDING))
                .anyMatch(closure -> !closure.equals(stream) && own(closure).closed());
    }

    private static boolean isClosure(StreamPosition position) {
        return position.closed() && position.stream().name().endsWith(Request.Produce.ANY_ENDING);
    }

    private StreamPosition own(StreamId stream) {
        int number = numbers.of(stream);
        return number >= 0 ? positions.get(number) : StreamPosition.start(stream);
    }

    /** -1 for a stream that has committed nothing. */
    int number(StreamId stream) {
        return numbers.of(stream);
    }

    /** By number. */
    List<StreamPosition> all() {
        return positions;
    }

    void commit(long epoch, List<Decision.Consumed> input) {
        boolean closing = false;
        for (Decision.Consumed consumed : input) {
            StreamPosition position = own(consumed.stream())
                    .advance(epoch, consumed.spans(), consumed.state(), consumed.time(), consumed.owner());
            put(withBatches(position, consumed.batches()));
            closing |= isClosure(position);
        }
        if (closing)
            restore(positions.stream()
                    .filter(position -> !underClosure(position.stream()))
                    .toList());
        if (epoch % IDLE_EPOCHS != 0) return;
        for (StreamPosition position : List.copyOf(positions))
            if (position.marks().getLast().epoch() < epoch - IDLE_EPOCHS) put(withBatches(position.idle(), List.of()));
    }

    private StreamPosition withBatches(StreamPosition position, List<Span> added) {
        if (added.isEmpty() && position.batches().isEmpty()) return position;
        return position.withBatches(checksums.keep(position.batches(), added, positions.size() + 1));
    }

    List<StreamPosition> late() {
        return late.stream().mapToObj(positions::get).toList();
    }

    /** Call on an empty one. It looks at no position, since those never change. */
    void copy(Streams other) {
        positions.addAll(other.positions);
        numbers = other.numbers.copy();
        checksums.changeBy(other.checksums.count());
        prefixLengths.or(other.prefixLengths);
        late.or(other.late);
    }

    void restore(List<StreamPosition> all) {
        positions.clear();
        numbers = new StreamNumbers();
        late.clear();
        checksums.clear();
        prefixLengths.clear();
        all.forEach(this::put);
    }

    private void put(StreamPosition position) {
        int number = numbers.of(position.stream());
        if (number < 0) {
            number = positions.size();
            numbers.add(position.stream(), number);
            positions.add(position);
        } else {
            checksums.changeBy(-positions.set(number, position).batches().size());
        }
        late.set(number, position.time().reportedLateMillis() != 0);
        checksums.changeBy(position.batches().size());
        if (isClosure(position)) prefixLengths.set(position.stream().name().length() - 1);
    }
}
