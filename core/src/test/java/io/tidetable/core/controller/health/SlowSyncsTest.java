package io.tidetable.core.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.member.Waits;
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

/** Holds both sides of the limits for a steady disk, from its syncs to the verdict: 20 ms, and eight times the other disks. */
class SlowSyncsTest {
    private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);

    private final List<Peer> peers =
            IntStream.range(0, 5).mapToObj(i -> new Peer("n" + i, i, "n" + i)).toList();

    @ParameterizedTest
    @CsvSource({"2, 19, false", "2, 21, true", "2, 28, true", "50, 399, false", "50, 401, true"})
    void aDiskIsSuspectOnlyAboveBothLimits(long othersMillis, long ownMillis, boolean suspect) {
        List<Decision> founding = new ArrayList<>(List.of(new Decision.Found(1, 5, 500)));
        peers.forEach(peer -> founding.add(new Decision.Admit(new Member(peer, 1, peer.name(), false))));
        ClusterState state = new ClusterState();
        state.apply(new Proposal(0, 0, founding));
        FailureDetector detector = new FailureDetector(state, Tuning.DEFAULTS);
        Peer slow = peers.getFirst();
        Map<Peer, ToController.Vitals> vitals = new LinkedHashMap<>();
        peers.forEach(peer -> vitals.put(peer, afterOneTrialSync(peer, peer.equals(slow) ? ownMillis : othersMillis)));

        for (int heartbeat = 0; heartbeat < 100; heartbeat++) {
            peers.forEach(detector::heard);
            detector.note(new LateAnswers(vitals, state));
            detector.age(100 * MILLI);
        }

        assertThat(peers.stream().filter(peer -> detector.score(peer).suspect()))
                .isEqualTo(suspect ? List.of(slow) : List.of());
    }

    /** That is the least evidence: all that an idle node has of a check period. */
    private static ToController.Vitals afterOneTrialSync(Peer node, long millis) {
        var waits = new Waits(Tuning.DEFAULTS, 0);
        waits.tried(node, 0, Tuning.DEFAULTS.roundNanos(), millis * MILLI);
        return new ToController.Vitals(
                0,
                0,
                ToController.Cores.NONE,
                waits.report(0, millis * MILLI),
                0,
                false,
                false,
                List.of(),
                RowBudget.NONE,
                0,
                ToController.Strain.NONE);
    }
}
