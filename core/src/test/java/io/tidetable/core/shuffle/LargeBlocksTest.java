package io.tidetable.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.codec.Format;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LargeBlocksTest {
    private static final Peer READER = new Peer("n1", 1, "n1");
    private static final Peer OTHER = new Peer("n2", 2, "n2");

    private final ClusterState state = new ClusterState();
    private final LargeBlocks blocks = new LargeBlocks(state, OTHER, (block, _) -> List.of(block));

    @Test
    void aBlockCountsOnlyOnceItIsAmendedInTheCurrentRoutingVersion() {
        start(Format.V9);
        long earlier = state.routingVersion();
        send(READER, 7);
        decide(new Decision.Abort());

        blocks.receive(READER, earlier, new ToExecutor.Amendment(7, false, new byte[] {8}));
        assertThat(recordsOf(READER, 7)).isNull();

        blocks.receive(READER, state.routingVersion(), new ToExecutor.Amendment(7, false, new byte[] {9}));
        assertThat(recordsOf(READER, 7)).containsExactly(7, 9);
    }

    @Test
    void aReaderHasOnlyItsOwnVoidBlocksDropped() {
        start(Format.V9);
        send(READER, 1);
        send(READER, 2);
        send(OTHER, 2);
        decide(new Decision.Abort());

        blocks.receive(READER, state.routingVersion(), new ToExecutor.KeepOnly(List.of(1L)));

        assertThat(isKept(READER, 1)).isTrue();
        assertThat(isKept(READER, 2)).isFalse();
        assertThat(isKept(OTHER, 2)).isTrue();
    }

    @Test
    void aRemovedReadersBlocksAreDroppedHoweverLateTheyCome() {
        start(Format.V9);
        long earlier = state.routingVersion();
        send(READER, 1);
        decide(new Decision.Remove(READER));

        blocks.receive(READER, earlier, block(2));

        assertThat(isKept(READER, 1)).isFalse();
        assertThat(isKept(READER, 2)).isFalse();
    }

    /** A reader of the earlier release would never have them dropped. */
    @Test
    void nothingIsKeptUntilTheUpgradeIsFinalized() {
        start(Format.V8);
        long earlier = state.routingVersion();
        send(READER, 1);
        decide(new Decision.Abort());

        blocks.receive(READER, earlier, block(2));

        assertThat(isKept(READER, 1)).isFalse();
        assertThat(isKept(READER, 2)).isFalse();
    }

    private void start(Format format) {
        decide(new Decision.Found(1, 1, 500));
        decide(new Decision.Finalize(format.number()));
        for (Peer peer : List.of(READER, OTHER)) decide(new Decision.Admit(new Member(peer, 1, peer.name(), false)));
    }

    private void decide(Decision decision) {
        state.apply(new Proposal(state.version(), 0, List.of(decision)));
        if (decision instanceof Decision.Disruptive) blocks.rerouted();
    }

    private void send(Peer reader, int attempt) {
        blocks.receive(reader, state.routingVersion(), block(attempt));
    }

    private static ToExecutor.Block block(int attempt) {
        return new ToExecutor.Block(
                new ToExecutor.Origin(attempt, new StreamId(0, "s"), 0), new byte[] {(byte) attempt});
    }

    private boolean isKept(Peer reader, int attempt) {
        blocks.receive(reader, state.routingVersion(), ToExecutor.Amendment.none(attempt));
        return recordsOf(reader, attempt) != null;
    }

    private byte @Nullable [] recordsOf(Peer reader, int attempt) {
        return blocks.recordsOf(new ToExecutor.AttemptId(reader.incarnation(), attempt));
    }
}
