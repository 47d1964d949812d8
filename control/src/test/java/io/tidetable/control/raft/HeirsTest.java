package io.tidetable.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.control.seats.Seat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** To whom a leader that resigns may hand over. */
class HeirsTest {
    private final Seat a = new Seat("a", "a:7400", 1);
    private final Seat b = new Seat("b", "b:7400", 2);

    @Test
    void onlyAWantedVoterWhileOneAnswers() {
        assertThat(Voter.heirs(List.of(a, b), List.of("b", "c"))).containsExactly(b);
    }

    @Test
    void elseAnyThatAnswers() {
        assertThat(Voter.heirs(List.of(a, b), List.of("c"))).containsExactly(a, b);
    }
}
