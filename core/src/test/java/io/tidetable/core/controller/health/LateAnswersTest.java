package io.tidetable.core.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.RowBudget;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds both sides of the limits that the manual gives: late by 8 ms, and by eight times as much as the others. */
class LateAnswersTest {
    private final List<Peer> peers =
            IntStream.range(0, 5).mapToObj(i -> new Peer("n" + i, i, "n" + i)).toList();
    private final Peer slow = peers.getFirst();

    @ParameterizedTest
    @CsvSource({"0, 7, false", "0, 9, true", "30, 239, false", "30, 241, true"})
    void aDiskIsSuspectOnlyAboveBothLimits(long othersMillis, long ownMillis, boolean suspect) {
        assertThat(suspects(othersMillis, ownMillis, 0)).isEqualTo(suspect ? List.of(slow) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"4, true", "40, false"})
    void aDiskThatIsGivenMuchMoreToWriteIsExcused(long mebibytes, boolean suspect) {
        assertThat(suspects(0, 100, mebibytes << 20)).isEqualTo(suspect ? List.of(slow) : List.of());
    }

    private List<Peer> suspects(long othersMillis, long ownMillis, long ownBytes) {
        List<Decision> founding = new ArrayList<>(List.of(new Decision.Found(1, 5, 500)));
        peers.forEach(peer -> founding.add(new Decision.Admit(new Member(peer, 1, peer.name(), false))));
        ClusterState state = new ClusterState();
        state.apply(new Proposal(0, 0, founding));
        FailureDetector detector = new FailureDetector(state, Tuning.DEFAULTS);
        Map<Peer, ToController.Vitals> vitals = new LinkedHashMap<>();
        peers.forEach(peer -> vitals.put(peer, waitingForDisk(peer, othersMillis, 0)));
        vitals.put(slow, waitingForDisk(slow, ownMillis, ownBytes));

        for (int heartbeat = 0; heartbeat < 100; heartbeat++) {
            peers.forEach(detector::heard);
            detector.note(new LateAnswers(vitals, state));
            detector.age(TimeUnit.MILLISECONDS.toNanos(100));
        }
        return peers.stream().filter(peer -> detector.score(peer).suspect()).toList();
    }

    private static ToController.Vitals waitingForDisk(Peer node, long millis, long writtenBytes) {
        var late = new ToController.Stall(node, TimeUnit.MILLISECONDS.toNanos(millis));
        var waited = new ToController.Waited(List.of(late), 0, writtenBytes);
        return new ToController.Vitals(
                0,
                0,
                ToController.Cores.NONE,
                waited,
                0,
                false,
                false,
                List.of(),
                RowBudget.NONE,
                0,
                ToController.Strain.NONE);
    }
}
