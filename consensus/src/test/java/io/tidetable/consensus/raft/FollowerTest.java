package io.tidetable.consensus.raft;

import static io.tidetable.consensus.raft.PlayedGroup.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.voters.Voter;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.MemoizedSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rules of Raft that Ratis breaks when left alone. One real server follows, and the test plays its peers. */
@Timeout(60)
class FollowerTest {
    private final PlayedGroup group;
    private final VoterServer voterServer;

    FollowerTest(@TempDir Path folder) throws IOException {
        group = new PlayedGroup(folder, (address, _, _, _) -> {
            throw new IOException(address + " is silent");
        });
        voterServer = group.voterServer;
    }

    @AfterEach
    void stop() {
        voterServer.stop();
    }

    /** Else the old leader counts this copy and commits, while a new one is elected without the entry. */
    @Test
    void anEntryIsNotAcknowledgedBesideAVoteForALogThatLacksIt() throws Exception {
        var resume = new CountDownLatch(1);
        CountDownLatch held = holdAppendsUntil(resume);
        var appended = new FutureTask<>(() -> group.append(2, FOUNDERS));
        Thread.ofPlatform().start(appended);
        held.await();

        var voted = new FutureTask<>(this::voteForAnEmptyLog);
        Thread.ofPlatform().start(voted).join(Duration.ofSeconds(1));
        resume.countDown();

        assertThat(appended.get()).isEqualTo(AppendResult.SUCCESS);
        assertThat(voted.get()).as("the vote").isFalse();
    }

    @Test
    void anEntryThatCouldNotBeWrittenIsNotAcknowledgedWhenItComesAgain() throws IOException {
        Files.createSymbolicLink(group.segment("log_inprogress_2"), group.segment("no/such/folder"));

        assertThatIOException().isThrownBy(() -> group.append(2, FOUNDERS));
        assertThatIOException().isThrownBy(() -> group.append(2, FOUNDERS));
    }

    @Test
    void aSnapshotThatIsTurnedDownDoesNotBringBackItsVoters() throws IOException {
        assertThat(group.append(3, CHANGING)).isEqualTo(AppendResult.SUCCESS);

        assertThat(offerSnapshot(RIVAL, 2, 9)).isEqualTo(InstallSnapshotResult.NOT_LEADER);
        assertThat(voterServer.standing().voterSet())
                .as("after a deposed leader's")
                .isEqualTo(CHANGING);

        assertThat(offerSnapshot(LEADER, 3, BASE.getIndex())).isEqualTo(InstallSnapshotResult.ALREADY_INSTALLED);
        assertThat(voterServer.standing().voterSet())
                .as("after one that came late")
                .isEqualTo(CHANGING);
    }

    @Test
    void aSnapshotDoesNotBringAChangeOfVotersThatCameAfterIt() throws IOException {
        offerSnapshot(LEADER, 2, 9, entry(2, CHANGING).toBuilder().setIndex(10));
        assertThat(voterServer.standing().voterSet()).isEqualTo(FOUNDERS);

        offerSnapshot(LEADER, 2, 10, entry(2, CHANGING).toBuilder().setIndex(10));
        assertThat(voterServer.standing().voterSet()).as("one that it covers").isEqualTo(CHANGING);
    }

    private InstallSnapshotResult offerSnapshot(Voter sender, long term, long index) throws IOException {
        return offerSnapshot(
                sender, term, index, entry(term, FOUNDERS).toBuilder().setIndex(BASE.getIndex()));
    }

    private InstallSnapshotResult offerSnapshot(Voter sender, long term, long index, LogEntryProto.Builder voters)
            throws IOException {
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(from(sender))
                .setLeaderTerm(term)
                .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setTermIndex(BASE.toBuilder().setIndex(index)))
                .setLastRaftConfigurationLogEntryProto(voters);
        return InstallSnapshotReplyProto.parseFrom(
                        voterServer.handle(Kind.SNAPSHOT, request.build().toByteArray()))
                .getResult();
    }

    private boolean voteForAnEmptyLog() throws IOException {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(from(RIVAL))
                .setCandidateTerm(3)
                .setCandidateLastEntry(BASE);
        return RequestVoteReplyProto.parseFrom(
                        voterServer.handle(Kind.VOTE, request.build().toByteArray()))
                .getServerReply()
                .getSuccess();
    }

    /** Ratis checks an append's term, lets go of its lock, and then calls its log. This makes that call wait, and tells when. */
    private CountDownLatch holdAppendsUntil(CountDownLatch resume) throws ReflectiveOperationException {
        var held = new CountDownLatch(1);
        var division = (RaftServer.Division) field(voterServer, "division").get(voterServer);
        RaftLog log = division.getRaftLog();
        InvocationHandler slow = (_, method, arguments) -> {
            if (method.getName().equals("append")) {
                held.countDown();
                resume.await();
            }
            method.setAccessible(true);
            return method.invoke(log, arguments);
        };
        var slowLog = MemoizedSupplier.valueOf(
                () -> Proxy.newProxyInstance(RaftLog.class.getClassLoader(), new Class<?>[] {RaftLog.class}, slow));
        var _ = slowLog.get();
        Object state = field(division, "state").get(division);
        field(state, "log").set(state, slowLog);
        return held;
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
