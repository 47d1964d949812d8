package io.tidetable.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.VoterCandidates;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node's domain is the first letter of its name. */
class VoterCandidatesTest {
    private static final List<String> CROWDED = List.of("a1", "a2", "a3", "b1", "b2");

    @Test
    void aMajorityIsNeedlessOnlyIfAnEmptierDomainHasAFreeNode() {
        assertThat(of("a1 a2 a3 b1 b2 c1").needlessMajority(CROWDED)).contains("a");
        assertThat(of("a1 a2 a3 a4 b1 b2 b3").needlessMajority(CROWDED)).isEmpty();
        assertThat(of("a1 a2 a3 b1 b2").needlessMajority(CROWDED)).isEmpty();
    }

    @Test
    void twoVotersInADomainAreSpreadButAreNoMajority() {
        VoterCandidates candidates = of("a1 a2 b1 c1 d1 e1");
        List<String> voters = List.of("a1", "a2", "b1", "c1", "d1");

        assertThat(candidates.surplus(voters, "a1").orElseThrow().name()).isEqualTo("a2");
        assertThat(candidates.needlessMajority(voters)).isEmpty();
    }

    private static VoterCandidates of(String names) {
        return new VoterCandidates(Stream.of(names.split(" "))
                .map(name -> new VoterCandidates.Candidate(name, name, name.substring(0, 1)))
                .toList());
    }
}
