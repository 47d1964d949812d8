package io.tidetable.consensus;

import static io.tidetable.consensus.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.voters.Report;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.core.spi.cluster.ControlLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While a quorum lives. Every commit also checks that all earlier records are there, once and in order. */
final class FailoverTest {
    @TempDir
    Path root;

    @Test
    void twoVotersAreKilledAndWipedAgainAndAgain() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            for (int round = 0; round < 3; round++) {
                int leader = cluster.leader();
                int[] victims = {leader, (leader + 1) % 5};
                cluster.kill(victims);
                cluster.commit("without two " + round);
                cluster.wipe(victims);
                cluster.start(victims);
                cluster.awaitVoters(0, 1, 2, 3, 4);
                cluster.commit("with five " + round);
            }
            assertThat(cluster.node(0).log.voters()).containsExactly("n0", "n1", "n2", "n3", "n4");
        }
    }

    @Test
    void aLeaderThatIsCutOffStepsDownAndCommitsNothing() throws Exception {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            int old = cluster.leader();
            cluster.cutOff(old, (old + 1) % 5);
            assertThat(cluster.node(old).offer(new byte[] {'x'}).get(60, TimeUnit.SECONDS))
                    .isFalse();
            cluster.commit("by the majority");
            cluster.awaitProblem(old, "no leader", "n" + (old + 2) % 5);
            assertThat(cluster.node(old).leads()).isFalse();

            cluster.cutOff();
            cluster.awaitVoters(0, 1, 2, 3, 4);
            cluster.commit("healed");
        }
    }

    @Test
    void aLeadIsConfirmedAgainAndAgainButNeverOnceASuccessorIsElected() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            int old = cluster.leader();
            ControlLog log = cluster.node(old).log;
            for (int round = 0; round < 3; round++) {
                long since = System.nanoTime();
                await().until(() -> confirmedAfter(log, since));
            }

            cluster.cutOff(old, (old + 1) % 5);
            cluster.commit("by the majority");
            long elected = System.nanoTime();
            cluster.awaitProblem(old, "no leader");

            assertThat(confirmedAfter(log, elected)).isFalse();
            ControlLog successor = cluster.node(cluster.leader()).log;
            await().until(() -> confirmedAfter(successor, elected));
        }
    }

    private static boolean confirmedAfter(ControlLog log, long nanos) {
        long now = System.nanoTime();
        return log.unconfirmedNanos().stream().anyMatch(age -> now - age > nanos);
    }

    @Test
    void anAddressNeverAnswersForAnIdThatItNoLongerIs() throws Exception {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            Report before = cluster.report(0);
            cluster.kill(0);
            cluster.start(0);
            cluster.awaitVoters(0, 1, 2, 3, 4);

            View group = before.ledger().known();
            String oldId = "n0#" + Long.toHexString(before.self().id());
            var append = AppendEntriesRequestProto.newBuilder()
                    .setLeaderTerm(1000)
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(ByteString.copyFromUtf8("leader"))
                            .setReplyId(ByteString.copyFromUtf8(oldId))
                            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                    RaftGroupId.valueOf(new UUID(group.cluster(), group.quorumId())))))
                    .build();
            assertThatThrownBy(() -> cluster.call(0, Kind.APPEND, append.toByteArray()))
                    .hasMessageContaining("this is not " + oldId);
        }
    }

    @Test
    void resigningHandsOver() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            int old = cluster.leader();
            await().until(() -> {
                cluster.node(old).log.resign();
                return cluster.leader() != old;
            });
            cluster.commit("under the next leader");
        }
    }

    @Test
    void aLeaderWhoseControllerFallsSilentHandsOver() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            int old = cluster.leader();
            cluster.node(old).log.keepLead(Duration.ofMillis(100));
            await().until(() -> cluster.leader() != old);
            cluster.commit("under the next leader");
        }
    }

    @Test
    void aNewListenerIsToldAtOnceThatItLeads() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            Lines told = new Lines();
            AtomicBoolean leads = new AtomicBoolean();
            ControlLog.Listener listener = new ControlLog.Listener() {
                @Override
                public void leading(ControlLog.Machine copy) {
                    told.restore(copy.snapshot());
                    leads.set(true);
                }

                @Override
                public void committed(byte[] record) {}

                @Override
                public void following() {}
            };
            for (int i = 0; i < 5; i++) cluster.node(i).log.listen(listener, Runnable::run);
            await().untilTrue(leads);
            assertThat(told.lines()).containsExactly("first");
        }
    }

    @Test
    void largeRecordsCommitWholeWhileTheDiskLevelsOff() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            int lagging = (cluster.leader() + 1) % 5;
            cluster.cutOff(lagging);
            Random random = new Random(1);
            for (int i = 0; i < 120; i++) {
                byte[] record = new byte[i == 3 ? 16 << 20 : 300_000];
                random.nextBytes(record);
                cluster.commit(record);
            }
            await().until(() -> bytes(cluster.folder(cluster.leader())) < 30 << 20);

            // The log that it missed is purged, so it needs a snapshot before it can make a quorum.
            cluster.cutOff();
            cluster.awaitVoters(0, 1, 2, 3, 4);
            cluster.kill((lagging + 1) % 5, (lagging + 2) % 5);
            cluster.commit("with the one that lagged");
            cluster.kill(lagging, (lagging + 3) % 5, (lagging + 4) % 5);
            cluster.start(0, 1, 2, 3, 4);
            cluster.commit("from snapshots");
        }
    }

    @Test
    void deadVotersAreReplacedAndTheirSuccessorsFoundAfterAFullRestart() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 7)) {
            cluster.kill(0, 1);
            await().untilAsserted(
                            () -> assertThat(cluster.node(cluster.leader()).log.problem())
                                    .contains("short of copies until the voters of [n0, n1] are replaced"));
            cluster.candidates(2, 3, 4, 5, 6);
            await().until(() -> cluster.node(cluster.leader()).log.problem().isEmpty());
            assertThat(cluster.node(cluster.leader()).log.voters()).containsExactly("n2", "n3", "n4", "n5", "n6");
            cluster.awaitVoters(2, 3, 4, 5, 6);
            cluster.commit("on the successors");

            cluster.kill(2, 3, 4, 5, 6);
            cluster.wipe(2, 5);
            cluster.start(0, 1, 2, 3, 4, 5, 6);
            cluster.commit("after the restart");
            cluster.awaitVoters(2, 3, 4, 5, 6);
        }
    }

    /** The newcomer finds no seed that could name the leader, and has only its invitation to go by. */
    @Test
    void aNewNodeStaysAVoterThoughTheSeedsHaveGone() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 11)) {
            cluster.kill(10);
            cluster.wipe(10);
            cluster.candidates(5, 6, 7, 8, 9);
            cluster.awaitVoters(5, 6, 7, 8, 9);
            cluster.kill(0, 1, 2, 3, 4, 5);

            cluster.start(10);
            Voter offered = cluster.report(10).self();
            cluster.candidates(6, 7, 8, 9, 10);
            cluster.awaitVoters(6, 7, 8, 9, 10);
            assertThat(cluster.report(10).self()).isEqualTo(offered);
        }
    }

    @Test
    void aLeaderThatIsNoCandidateStopsVoting() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 6)) {
            int drained = cluster.leader();
            int[] others = IntStream.range(0, 6).filter(i -> i != drained).toArray();
            cluster.candidates(others);
            cluster.awaitVoters(others);
            cluster.commit("without it");
            await().until(() -> cluster.report(drained).holdings().isEmpty());
        }
    }

    private static long bytes(Path folder) {
        return Stream.ofNullable(folder.toFile().listFiles())
                .flatMap(Arrays::stream)
                .mapToLong(file -> file.isDirectory() ? bytes(file.toPath()) : file.length())
                .sum();
    }
}
