package io.tidetable.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackingTest {
    private final ClusterState state = new ClusterState();

    private Proposal commit(List<Decision.Consumed> input) {
        var commit = new Decision.Commit(new CommittedEpoch(state.nextEpoch(), 0), new byte[0], input);
        return new Proposal(state.version(), 7, List.of(commit, new Decision.Retire("n9")));
    }

    private static List<Decision.Consumed> thousandStreams(long from) {
        return IntStream.range(0, 1000)
                .mapToObj(i -> new Decision.Consumed(
                        new StreamId(i % 2, "a producer with a long name, né " + i),
                        List.of(new Span(
                                from, from + 1000, i < 2 ? Span.uncheckedWith(i * 0xffff_ffffL) : 0xffff_ffffL - i)),
                        i == 5 ? new StreamState(new byte[] {1, 2}) : StreamState.NONE,
                        i == 6 ? new StreamTime(7, 8, 9) : StreamTime.NONE,
                        i == 7
                                ? List.of(
                                        new Span(Math.max(0, from - 5), from + 10, 1),
                                        new Span(from + 900, from + 1000, 2))
                                : List.of(),
                        i == 8 ? "shop" : ""))
                .toList();
    }

    @Test
    void aCommitCostsAMemberADozenBytesAKnownStream() {
        for (long from = 0; from <= 1000; from += 1000) {
            Proposal proposal = commit(thousandStreams(from));
            ToMember.Decided sent = ToMember.Decided.of(proposal, state);

            assertThat(Proposal.CODEC.encode(Format.CURRENT, sent.unpack(state)))
                    .isEqualTo(Proposal.CODEC.encode(Format.CURRENT, proposal));
            if (from > 0) assertThat(Envelope.CODEC.size(new Envelope(0, sent))).isLessThan(12_000);
            state.apply(proposal);
        }
    }

    @Test
    void aManifestNamesReadersThatOwnNothingToo() {
        List<Peer> owners = List.of(new Peer("a", 5, "a"), new Peer("b", -6, "b"));
        var open = new ToExecutor.Open(
                -2,
                3,
                new CommittedEpoch(4, 5),
                List.of(new ToExecutor.AttemptId(-6, 0), new ToExecutor.AttemptId(Long.MIN_VALUE, 1L << 40)),
                new TimeNews(List.of(EpochRun.StreamHash.of(1, "s")), List.of(), true, 4),
                new ShuffleBudget(ShuffleBudget.Work.SAVED, 7, 8, Origins.allBut(List.of(9L))),
                List.of(2));

        assertThat(ToExecutor.Opening.of(open, owners, List.of(), new ClusterState())
                        .unpack(owners))
                .isEqualTo(open);
    }
}
