package io.tidetable.core.controller.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.Overtaking;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManifestTest {
    private static final Peer A = new Peer("a", 1, "a:1");
    private static final Peer B = new Peer("b", 2, "b:1");

    private static ToController.Range range(String stream, long from, long to, long attempt, Predecessor... after) {
        return new ToController.Range(
                new StreamId(0, stream),
                new Span(from, to, 0),
                List.of(),
                List.of(),
                attempt,
                (int) (to - from),
                0,
                1000 + attempt,
                1,
                false,
                BatchKind.EVENTS,
                StreamState.NONE,
                StreamTime.NONE,
                "",
                List.of(after));
    }

    private static ToController.Report report(List<ToController.Range> ranges) {
        return new ToController.Report(
                1,
                new ToController.Input(ranges, List.of(), List.of(), List.of()),
                new ToController.InputAge(0, 0, ToController.Outside.NONE),
                false,
                new ToController.Memory(false, false, true, false),
                new ToController.Clocks(0, 0, ToController.Clocks.UNMEASURED));
    }

    private static Manifest manifest(List<ToController.Range> fromA, List<ToController.Range> fromB) {
        Map<Peer, ToController.Report> reports = new LinkedHashMap<>();
        reports.put(A, report(fromA));
        reports.put(B, report(fromB));
        var catalog = new Catalog(1, List.of(), List.of(new Catalog.Source("events", List.of(), true)));
        var deploy = new Decision.Deploy(
                new JobSpec(new byte[0], List.of()), Overtaking.noted(catalog, Map.of("events", List.of())));
        var state = new ClusterState();
        state.apply(new Proposal(0, 0, List.of(deploy)));
        return Manifest.of(reports, state, true);
    }

    @Test
    void ofTwoFinishedAttemptsOnlyTheFirstToReportCounts() {
        Manifest manifest = manifest(List.of(range("s", 0, 10, 7)), List.of(range("s", 0, 10, 8)));

        assertThat(manifest.attempts()).containsExactly(new ToExecutor.AttemptId(1, 7));
        assertThat(manifest.events()).isEqualTo(10);
        assertThat(manifest.discarded()).isEqualTo(1);
        assertThat(manifest.leftBehindNanos()).containsEntry(B, 0L);
    }

    @Test
    void ofAttemptsAtOneOffsetTheOneThatLeadsFurthestCounts() {
        var shortOne = List.of(range("s", 0, 2, 1));
        var longOne = List.of(range("s", 0, 10, 2));
        var chain = List.of(range("s", 0, 2, 1), range("s", 2, 12, 3));

        assertThat(manifest(shortOne, longOne).events()).isEqualTo(10);
        assertThat(manifest(longOne, chain).events()).isEqualTo(12);
    }

    @Test
    void anOverlapOrAGapIsLeftBehindAndHoldsTheClosedTimestamp() {
        Manifest manifest = manifest(List.of(range("s", 0, 10, 1), range("t", 5, 6, 2)), List.of(range("s", 4, 20, 3)));

        assertThat(manifest.attempts()).containsExactly(new ToExecutor.AttemptId(1, 1));
        assertThat(manifest.leftBehindNanos()).containsEntry(A, 1002L).containsEntry(B, 1003L);
    }

    @Test
    void ordersByStreamAndOffsetWhateverTheOrderOfArrival() {
        Manifest manifest = manifest(List.of(range("z", 0, 1, 1)), List.of(range("m", 5, 9, 2), range("m", 0, 5, 3)));

        assertThat(manifest.attempts())
                .containsExactly(
                        new ToExecutor.AttemptId(2, 3), new ToExecutor.AttemptId(2, 2), new ToExecutor.AttemptId(1, 1));
    }

    @Test
    void aRangeIsFoldedAfterThePredecessorsThatItNames() {
        Manifest manifest = manifest(
                List.of(range("web", 0, 1, 1), range("web", 1, 2, 3, new Predecessor(0, "app", 1))),
                List.of(
                        range("app", 0, 1, 2, new Predecessor(0, "web", 1)),
                        range("app", 1, 2, 4, new Predecessor(0, "web", 2)),
                        range("app", 2, 3, 5)));

        assertThat(manifest.attempts())
                .extracting(ToExecutor.AttemptId::attempt)
                .containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void aRangeWhosePredecessorIsMissingIsLeftBehindWithAllThatFollowIt() {
        Manifest manifest = manifest(
                List.of(range("web", 0, 1, 1), range("zoo", 0, 1, 4, new Predecessor(0, "app", 1))),
                List.of(range("app", 0, 1, 2, new Predecessor(0, "web", 2)), range("app", 1, 2, 3)));

        assertThat(manifest.attempts()).containsExactly(new ToExecutor.AttemptId(1, 1));
        assertThat(manifest.consumed()).hasSize(1);
        assertThat(manifest.leftBehindNanos()).containsEntry(A, 1004L).containsEntry(B, 1003L);
    }

    @Test
    void oneNodesRangeNeverContinuesAnothers() {
        Manifest manifest = manifest(List.of(range("s", 0, 5, 1)), List.of(range("s", 5, 9, 2)));

        assertThat(manifest.attempts()).containsExactly(new ToExecutor.AttemptId(1, 1));
        assertThat(manifest.leftBehindNanos()).containsEntry(B, 1002L);
    }
}
