package io.tidetable.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamNumbersTest {
    private static final int COUNT = 2000;

    @Test
    void aCopyAndItsOriginalNumberTheirNewStreamsApart() {
        var original = new StreamNumbers();
        IntStream.range(0, COUNT).forEach(number -> original.add(stream("old", number), number));

        StreamNumbers copy = original.copy();
        for (int number = 0; number < COUNT; number++) {
            original.add(stream("one", number), COUNT + number);
            copy.add(stream("other", number), COUNT + number);
        }

        for (int number = 0; number < COUNT; number++) {
            assertThat(copy.of(stream("old", number))).isEqualTo(number);
            assertThat(copy.of(stream("other", number))).isEqualTo(COUNT + number);
            assertThat(copy.of(stream("one", number))).isEqualTo(-1);
            assertThat(original.of(stream("other", number))).isEqualTo(-1);
        }
    }

    private static StreamId stream(String prefix, int number) {
        return new StreamId(0, prefix + number);
    }
}
