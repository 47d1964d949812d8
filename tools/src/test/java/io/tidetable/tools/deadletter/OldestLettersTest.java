package io.tidetable.tools.deadletter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class OldestLettersTest {
    @Test
    void keepsWholeTimesWithinTheBudgetAndLeavesNoGap() {
        OldestLetters kept = offered(0, 30, 20, 30, 10, 30, 40);
        assertThat(kept.letters()).map(DeadLetter::timeMillis).containsExactly(10L, 20L);
        assertThat(kept.throughMillis()).isEqualTo(29);
        assertThat(kept.newestMillis()).isEqualTo(40);
    }

    @Test
    void keepsOneNewTimeEvenWithoutRoom() {
        assertThat(offered(0, 10, 10, 20, 10, 10).letters()).hasSize(4);
        assertThat(offered(10, 10, 10, 20, 10, 10, 30).letters()).hasSize(5);
    }

    /** There is room for three. */
    private static OldestLetters offered(long passedMillis, int... times) {
        var kept = new OldestLetters(35_000, passedMillis, Long.MAX_VALUE);
        for (long time : times)
            kept.offer(new DeadLetter(
                    ByteBuffer.allocate(0),
                    LetterPlace.of("0-1-0", "add", ""),
                    time,
                    "add",
                    "events",
                    "",
                    new byte[10_000]));
        return kept;
    }
}
