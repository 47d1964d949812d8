package io.tidetable.control.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidetable.control.Lines;
import io.tidetable.control.net.Dialer;
import io.tidetable.control.net.Kind;
import io.tidetable.control.seats.Position;
import io.tidetable.control.seats.Roster;
import io.tidetable.control.seats.Seat;
import io.tidetable.control.seats.View;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rules of Raft that Ratis breaks when left alone. One real server follows, and the test plays its peers. */
@Timeout(60)
class FollowerTest {
    private static final List<Seat> SEATS =
            IntStream.rangeClosed(1, 6).mapToObj(FollowerTest::seat).toList();
    private static final Roster FOUNDERS = Roster.of(SEATS.subList(0, 5));
    private static final View GROUP = new View(7, Position.base(1), FOUNDERS);
    private static final Seat SELF = SEATS.get(0);
    private static final Seat LEADER = SEATS.get(1);
    private static final Seat RIVAL = SEATS.get(2);
    private static final TermIndexProto BASE =
            TermIndexProto.newBuilder().setTerm(1).setIndex(1).build();

    @TempDir
    Path folder;

    private Voter voter;

    @BeforeEach
    void start() throws IOException {
        Dialer nobody = (address, _, _, _) -> {
            throw new IOException(address + " is silent");
        };
        var shared = new RatisHost.Shared(Lines::new, new Leadership(), nobody, () -> {});
        voter = new Voter(SELF, GROUP, Optional.of(new byte[0]), folder, shared);
    }

    @AfterEach
    void stop() {
        voter.stop();
    }

    /** Else the old leader counts this copy and commits, while a new one is elected without the entry. */
    @Test
    void anEntryIsNotAcknowledgedBesideAVoteForALogThatLacksIt() throws Exception {
        var resume = new CountDownLatch(1);
        CountDownLatch held = holdAppendsUntil(resume);
        var appended = new FutureTask<>(() -> append(2, FOUNDERS));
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
        Path segments = CheckedFile.list(RatisSettings.logFolder(folder)).getFirst();
        Files.createSymbolicLink(segments.resolve("current/log_inprogress_2"), folder.resolve("no/such/folder"));

        assertThatIOException().isThrownBy(() -> append(2, FOUNDERS));
        assertThatIOException().isThrownBy(() -> append(2, FOUNDERS));
    }

    @Test
    void aSnapshotThatIsTurnedDownDoesNotBringBackItsSeats() throws IOException {
        var changing =
                new Roster(SEATS.stream().filter(seat -> !seat.equals(RIVAL)).toList(), FOUNDERS.seats());
        assertThat(append(3, changing)).isEqualTo(AppendResult.SUCCESS);

        assertThat(offerSnapshot(RIVAL, 2, 9)).isEqualTo(InstallSnapshotResult.NOT_LEADER);
        assertThat(voter.standing().roster()).as("after a deposed leader's").isEqualTo(changing);

        assertThat(offerSnapshot(LEADER, 3, BASE.getIndex())).isEqualTo(InstallSnapshotResult.ALREADY_INSTALLED);
        assertThat(voter.standing().roster()).as("after one that came late").isEqualTo(changing);
    }

    private InstallSnapshotResult offerSnapshot(Seat sender, long term, long index) throws IOException {
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(from(sender))
                .setLeaderTerm(term)
                .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setTermIndex(BASE.toBuilder().setIndex(index)))
                .setLastRaftConfigurationLogEntryProto(
                        entry(term, FOUNDERS).toBuilder().setIndex(BASE.getIndex()));
        return InstallSnapshotReplyProto.parseFrom(
                        voter.handle(Kind.SNAPSHOT, request.build().toByteArray()))
                .getResult();
    }

    private AppendResult append(long term, Roster roster) throws IOException {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(term)
                .setPreviousLog(BASE)
                .setLeaderCommit(BASE.getIndex())
                .addEntries(entry(term, roster));
        return AppendEntriesReplyProto.parseFrom(
                        voter.handle(Kind.APPEND, request.build().toByteArray()))
                .getResult();
    }

    private boolean voteForAnEmptyLog() throws IOException {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(from(RIVAL))
                .setCandidateTerm(3)
                .setCandidateLastEntry(BASE);
        return RequestVoteReplyProto.parseFrom(
                        voter.handle(Kind.VOTE, request.build().toByteArray()))
                .getServerReply()
                .getSuccess();
    }

    /** Ratis checks an append's term, and hands it to a pool. This makes that pool slow, and tells when it has a task. */
    private CountDownLatch holdAppendsUntil(CountDownLatch resume) throws ReflectiveOperationException {
        var held = new CountDownLatch(1);
        ExecutorService slow = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
            @Override
            protected void beforeExecute(Thread thread, Runnable task) {
                held.countDown();
                try {
                    resume.await();
                } catch (InterruptedException e) {
                    thread.interrupt();
                }
            }
        };
        Object division = field(voter, "division").get(voter);
        field(division, "serverExecutor").set(division, slow);
        return held;
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** The one after the base. */
    private static LogEntryProto entry(long term, Roster roster) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(BASE.getIndex() + 1)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(ProtoUtils.toRaftPeerProtos(Members.peers(roster.seats())))
                        .addAllOldPeers(ProtoUtils.toRaftPeerProtos(Members.peers(roster.former()))))
                .build();
    }

    private static RaftRpcRequestProto from(Seat sender) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(Members.id(sender).toByteString())
                .setReplyId(Members.id(SELF).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(Members.group(GROUP)))
                .build();
    }

    private static Seat seat(int number) {
        return new Seat("n" + number, "n" + number + ".invalid:7400", number);
    }
}
