package io.tidetable.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.VoterCandidates;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
    /** As 0.1.0 stored it: n1 is draining, and stream s is at 3. */
    private static final String FORMAT_1 = """
AAAAAQAAAAAAAAABAAAAAAAAAAcAAAH0AAAAAAAAAAAAAAAAAAAAAgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAgAAAAAAAAAA
AAAAAAAAAAAAAAAAAAAAAQAAAAAAAAAJAQJuMQAAAAAAAAAFAWE/8AAAAAAAAAABAAAAAAEAAAAAAAAAAAAAAAAAAAAAAAAAAAEA
AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAEAAAAAAAAAAAEAAAAAAXMAAAAAAAAAAwEAAAAAAAAAAQAAAAAAAAAAAAAA
AAAAAAMBAAAAAAAAAAAAAAAAAAAAAwAAAAAAAAAE
""";

    private final ClusterState state = new ClusterState();

    private void decide(Decision decision) {
        state.apply(new Proposal(state.version(), 0, List.of(decision)));
        state.restore(state.snapshot());
    }

    private void restartN1(long incarnation) {
        decide(new Decision.Remove(state.member("n1").peer()));
        decide(new Decision.Admit(new Member(new Peer("n1", incarnation, "a"), 1, "", false)));
    }

    @Test
    void theFirstFormatOpensWhole() {
        state.restore(Base64.getMimeDecoder().decode(FORMAT_1));

        assertThat(state.cluster()).isEqualTo(7);
        assertThat(state.member("n1").draining()).isTrue();
        assertThat(state.stream(new StreamId(0, "s")).spans()).containsExactly(new Span(0, 3, 4));
        assertThat(state.nodes().fenced()).isEmpty();
    }

    @Test
    void aBaseThatIsRecordedBeforeItsTermBeginsNeedsNoRepair() {
        state.restore(Base64.getMimeDecoder().decode(FORMAT_1));
        for (String name : List.of("n2", "n3"))
            decide(new Decision.Admit(new Member(new Peer(name, 1, name), 1, "", false)));
        List<String> replicaSet = List.of("n1", "n2", "n3");

        decide(new Decision.Assign(0, replicaSet));
        decide(new Decision.Checkpoint(0, 1, 5, true));
        decide(new Decision.Activate(0, 1, List.of("n1", "n2")));
        assertThat(state.needsRepair(0)).isFalse();

        decide(new Decision.Assign(0, replicaSet));
        decide(new Decision.Activate(0, 2, List.of("n1", "n2")));
        assertThat(state.needsRepair(0))
                .as("in a later term, the members' word counts")
                .isTrue();
    }

    private void moveAFollowerFromN3ToN4() {
        state.restore(Base64.getMimeDecoder().decode(FORMAT_1));
        for (int node = 2; node <= 5; node++)
            decide(new Decision.Admit(new Member(new Peer("n" + node, 10 + node, "a" + node), 1, "", false)));
        decide(new Decision.Assign(0, List.of("n1", "n2", "n3")));
        decide(new Decision.Activate(0, 1, List.of("n1", "n2", "n3")));
        decide(new Decision.Assign(0, List.of("n1", "n2", "n4")));
        decide(new Decision.Activate(0, 2, List.of("n1", "n2")));
    }

    @Test
    void aReplacedFollowerIsNeededThroughFaultsUntilANewReplicaSetIsWhole() {
        moveAFollowerFromN3ToN4();
        assertThat(state.movesAsPlanned(0)).isTrue();
        assertThat(state.needsCopyOn("n5")).isFalse();
        decide(new Decision.Remove(state.member("n2").peer()));
        decide(new Decision.Assign(0, List.of("n1", "n4", "n5")));
        decide(new Decision.Activate(0, 3, List.of("n1")));
        assertThat(state.movesAsPlanned(0)).isFalse();
        assertThat(state.needsCopyOn("n3")).isTrue();
        decide(new Decision.Checkpoint(0, 3, 5, true));
        assertThat(state.needsCopyOn("n3")).isFalse();
    }

    @Test
    void aCopyOfTheHistoryRepairsOnlyInItsOwnTerm() {
        moveAFollowerFromN3ToN4();
        decide(new Decision.Copied(0, 1));
        assertThat(state.needsRepair(0)).isTrue();
        assertThat(state.needsCopyOn("n3")).isTrue();
        decide(new Decision.Copied(0, 2));
        assertThat(state.needsRepair(0)).isFalse();
        assertThat(state.needsCopyOn("n3")).isFalse();
    }

    @Test
    void aMoveThatAnOlderFormatDidNotRecordNeedsEveryNode() {
        moveAFollowerFromN3ToN4();
        byte[] newest = Codec.of(StateImage.class, Format.V5).encode(StateImage.of(state, state.streams()));
        int moveBytes =
                Codec.of(Moves.Move.class).size(state.partitions.moves.all().getFirst());
        byte[] older = Arrays.copyOf(newest, newest.length - 5 - moveBytes);
        state.restore(ByteBuffer.wrap(older).putInt(3).array());
        assertThat(state.needsCopyOn("n3")).isTrue();
        decide(new Decision.Checkpoint(0, 2, 5, true));
        assertThat(state.needsCopyOn("n3")).isFalse();
    }

    @Test
    void aDrainedNodeMayVoteOnlyWhileNoOtherNodeCanTakeItsPlace() {
        moveAFollowerFromN3ToN4();
        decide(new Decision.Decommission("n3", true));
        assertThat(state.nodes().voterCandidates())
                .extracting(VoterCandidates.Candidate::name)
                .contains("n3");
        decide(new Decision.Admit(new Member(new Peer("n6", 16, "a6"), 1, "", false)));
        assertThat(state.nodes().voterCandidates())
                .extracting(VoterCandidates.Candidate::name)
                .containsExactly("n1", "n2", "n4", "n5", "n6");
    }

    @Test
    void aRestartEndsAHandoverButNotAnOperatorsDrain() {
        state.restore(Base64.getMimeDecoder().decode(FORMAT_1));
        restartN1(6);
        assertThat(state.member("n1").draining()).isFalse();

        decide(new Decision.Decommission("n1", true));
        restartN1(7);
        assertThat(state.member("n1").draining()).isTrue();

        decide(new Decision.Decommission("n1", false));
        restartN1(8);
        assertThat(state.member("n1").draining()).isFalse();
    }
}
