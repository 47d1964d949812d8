package io.tidetable.tools.deadletter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LetterPlaceTest {
    @Test
    void lettersAreInTheOrderOfTheirEventsWhateverTheirPartitions() {
        List<LetterPlace> inOrder = List.of(
                LetterPlace.of("3-9-2-77", "count", "thrown"),
                LetterPlace.of("3-9-10-77", "count", "offset 0 of stream 'a': only the text of an exception"),
                LetterPlace.of("63-9-0-77", "(read)", "offset 9 of stream 'a': thrown"),
                LetterPlace.of("0-9-0-77", "(read)", "offset 10 of stream 'a': thrown"),
                LetterPlace.of("0-9-1-77", "(read)", "offset 10 of stream 'a': the next of its bundle"),
                LetterPlace.of("9-9-0-77", "(decode)", "topic plays, partition 2, offset 4: malformed"),
                LetterPlace.of("8-9-0-77", "(read)", "offset 5 of stream 'kafka:plays:id:2': thrown"),
                LetterPlace.of("7-9-0-77", "(decode)", "topic plays, partition 2, offset 6: malformed"),
                LetterPlace.of("1-10-0-77", "count", "thrown"));
        assertThat(inOrder.reversed().stream().sorted(LetterPlace.ORDER)).containsExactlyElementsOf(inOrder);
    }
}
