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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import jdk.jfr.Event;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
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

/** Rules of Raft, most of which Ratis breaks when left alone. One real server follows, and the test plays its peers. */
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

    @Test
    void anEntryIsSyncedBeforeItIsAcknowledged(@TempDir Path scratch) throws Exception {
        assertThat(syncedDuring(() -> group.append(2, FOUNDERS), scratch)).contains(group.segment("log_inprogress_2"));
    }

    @Test
    void snapshotsAreSyncedBeforeTheLastChunkOfOneIsAnswered(@TempDir Path scratch) throws Exception {
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(2)
                .setSnapshotChunk(
                        SnapshotChunkProto.newBuilder().setTermIndex(BASE).setDone(true));

        assertThat(syncedDuring(
                        () -> voterServer.handle(Kind.SNAPSHOT, request.build().toByteArray()), scratch))
                .anyMatch(file -> Files.isRegularFile(file) && file.toString().contains("snapshot"));
    }

    @Test
    void readingADamagedSegmentNoticesThatAndChangesNothing() throws IOException {
        group.append(2, CHANGING);
        voterServer.stop();
        assertThat(group.stored().unreadable()).isEmpty();
        Path segment = group.segment("log_inprogress_2");
        byte[] damaged = Files.readAllBytes(segment);
        damaged[new String(damaged, StandardCharsets.ISO_8859_1).indexOf("invalid")] ^= 1;
        Files.write(segment, damaged);

        assertThat(group.stored().unreadable()).hasSize(1);
        assertThat(segment).hasBinaryContent(damaged);
    }

    /** The files whose sync has ended by the time that the call returns. */
    private static List<Path> syncedDuring(Callable<?> call, Path scratch) throws Exception {
        Path dump = scratch.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            call.call();
            var returned = new Returned();
            returned.commit();
            recording.dump(dump);
        }
        return RecordingFile.readAllEvents(dump).stream()
                .sorted(Comparator.comparing(RecordedEvent::getEndTime))
                .takeWhile(event -> event.hasField("path"))
                .map(event -> Path.of(event.getString("path")))
                .toList();
    }

    private static final class Returned extends Event {}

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
