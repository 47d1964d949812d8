package io.tidetable.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.consensus.voters.Voter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** To whom a leader that resigns may hand over. */
class FollowersTest {
    private final Voter a = new Voter("a", "a:7400", 1);
    private final Voter b = new Voter("b", "b:7400", 2);

    @Test
    void onlyAWantedVoterWhileOneAnswers() {
        assertThat(VoterServer.followers(List.of(a, b), List.of("b", "c"))).containsExactly(b);
    }

    @Test
    void elseAnyThatAnswers() {
        assertThat(VoterServer.followers(List.of(a, b), List.of("c"))).containsExactly(a, b);
    }
}
