package io.tidetable.core.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every stream's position. Each has a number, the same in all copies of one version of the state. */
final class Streams {
    private static final int IDLE_EPOCHS = 2048;

    private final List<StreamPosition> positions = new ArrayList<>();
    private final Map<StreamId, Integer> numbers = new HashMap<>();

    StreamPosition get(StreamId stream) {
        Integer number = numbers.get(stream);
        return number != null ? positions.get(number) : StreamPosition.start(stream);
    }

    /** -1 for a stream that has committed nothing. */
    int number(StreamId stream) {
        return numbers.getOrDefault(stream, -1);
    }

    /** By number. */
    List<StreamPosition> all() {
        return positions;
    }

    void commit(long epoch, List<Decision.Consumed> input) {
        for (Decision.Consumed consumed : input) put(get(consumed.stream()).advance(epoch, consumed.spans()));
        if (epoch % IDLE_EPOCHS == 0)
            positions.replaceAll(s -> s.marks().getLast().epoch() < epoch - IDLE_EPOCHS ? s.keeping(1) : s);
    }

    void restore(List<StreamPosition> all) {
        positions.clear();
        numbers.clear();
        all.forEach(this::put);
    }

    private void put(StreamPosition position) {
        Integer number = numbers.putIfAbsent(position.stream(), positions.size());
        if (number == null) positions.add(position);
        else positions.set(number, position);
    }
}
