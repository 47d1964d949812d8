package io.tidetable.consensus.raft;

import static io.tidetable.consensus.raft.PlayedGroup.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterSet;
import io.tidetable.core.spi.cluster.ControlLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a real server does with the log that it inherits. The test plays its peers, who all vote for it. */
class NewLeaderTest {
    /** Where the logs of the peers end, which all begin one entry past the base. */
    private final Map<Voter, Long> nextIndexes = new ConcurrentHashMap<>();

    private final List<AppendEntriesRequestProto> acknowledged = new CopyOnWriteArrayList<>();
    private final Executor proposals = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);
    private final AtomicInteger invitations = new AtomicInteger();
    private final PlayedGroup group;
    private volatile Collection<Voter> following = List.of();

    NewLeaderTest(@TempDir Path folder) throws IOException {
        VOTERS.forEach(voter -> nextIndexes.put(voter, BASE.getIndex() + 2));
        group = new PlayedGroup(folder, this::answer);
    }

    @AfterEach
    void stop() {
        group.voterServer.stop();
    }

    /** The three old voters that do not follow may never have heard of the change, and can elect a leader of their own. */
    @Test
    void aChangeOfVotersStillNeedsTheOldMajority() throws IOException {
        assertThat(group.append(2, CHANGING)).isEqualTo(AppendResult.SUCCESS);
        following = List.of(LEADER, NEWCOMER);
        soon().until(() -> following.stream().allMatch(voter -> nextIndexes.get(voter) > BASE.getIndex() + 2));
        int calls = acknowledged.size();
        soon().until(() -> acknowledged.size() > calls + 10);

        assertThat(acknowledged)
                .extracting(AppendEntriesRequestProto::getLeaderCommit)
                .containsOnly(BASE.getIndex());
        assertThat(group.voterServer.standing().applied()).isEqualTo(View.NONE);

        following = List.of(LEADER, NEWCOMER, RIVAL);
        soon().until(() -> group.voterServer.standing().applied().voterSet().equals(VoterSet.of(CHANGING.voters())));
    }

    @Test
    void aChangeWhoseNewVoterHasGoneIsGivenUpWhileRecordsCommit() throws IOException {
        assertThat(group.append(2, FOUNDERS)).isEqualTo(AppendResult.SUCCESS);
        group.leadership.listen(new Proposer(), proposals);
        following = FOUNDERS.voters();
        soon().until(() -> group.voterServer.standing().applied().at().index() > BASE.getIndex());
        soon().until(() -> group.voterServer.standing().leading());

        group.voterServer.reconfigure(CHANGING.voters());
        soon().until(() -> !group.voterServer.standing().changing());
        assertThat(invitations).hasPositiveValue();
        assertThat(group.voterServer.standing().voterSet()).isEqualTo(FOUNDERS);

        following = VOTERS;
        group.voterServer.reconfigure(CHANGING.voters());
        soon().until(() -> group.voterServer.standing().applied().voterSet().equals(VoterSet.of(CHANGING.voters())));
    }

    /** Commits one record after another, as the controller does with epochs. */
    private final class Proposer implements ControlLog.Listener {
        @Override
        public void leading(ControlLog.Machine copy) {
            committed(copy.snapshot());
        }

        @Override
        public void committed(byte[] record) {
            group.leadership.propose(new byte[] {'x'});
        }

        @Override
        public void following() {}
    }

    /** A power cut can leave this log, between a new leader's two writes of its first entry. */
    @Test
    void aStoredLogThatEndsWithAnOpeningEntryStillNamesTheOldSide() throws IOException {
        LogEntryProto opening = entry(3, VoterSet.of(CHANGING.voters())).toBuilder()
                .setIndex(BASE.getIndex() + 2)
                .build();
        assertThat(group.append(List.of(entry(2, CHANGING), opening), BASE.getIndex()))
                .isEqualTo(AppendResult.SUCCESS);
        assertThat(group.stored().end().voterSet()).isEqualTo(CHANGING);
    }

    @Test
    void aSegmentsNameIsSyncedBeforeItsEntriesCount() throws IOException {
        assertThat(group.append(2, FOUNDERS)).isEqualTo(AppendResult.SUCCESS);
        assertThat(group.syncedNames).as("as a follower").contains(group.segment("log_inprogress_2"));
        following = FOUNDERS.voters();
        soon().until(() -> group.voterServer.standing().applied().at().index() > BASE.getIndex() + 1);
        assertThat(group.syncedNames).as("as a leader").contains(group.segment("log_inprogress_3"));
    }

    /** A log is purged by segments, and a new one starts with each term. So this is where a deposed leader stands. */
    @Test
    void aPeerWhoseLogEndsWhereThePurgedPartEndsCatchesUp() throws IOException {
        List<LogEntryProto> entries = new ArrayList<>(List.of(entry(2, FOUNDERS)));
        while (entries.size() < 5000)
            entries.add(LogEntryProto.newBuilder()
                    .setTerm(3)
                    .setIndex(entries.getLast().getIndex() + 1)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                            .setClientId(ClientId.randomId().toByteString())
                            .setLogData(Fragments.cut(3, new byte[] {'x'}).getFirst()))
                    .build());
        long last = entries.getLast().getIndex();
        assertThat(group.append(entries, last)).isEqualTo(AppendResult.SUCCESS);
        soon().until(() -> Files.notExists(group.segment("log_2-2")));

        following = FOUNDERS.voters();
        soon().until(() -> nextIndexes.get(LEADER) > last);
    }

    private byte[] answer(String address, Kind kind, byte[] body, Duration timeout) throws IOException {
        Voter peer = VOTERS.stream()
                .filter(voter -> voter.address().equals(address))
                .findAny()
                .orElseThrow();
        if (peer.equals(NEWCOMER)) invitations.incrementAndGet();
        if (kind == Kind.VOTE && !following.isEmpty())
            return vote(RequestVoteRequestProto.parseFrom(body)).toByteArray();
        if (!following.contains(peer)) throw new IOException(address + " is silent");
        return kind == Kind.APPEND
                ? append(peer, AppendEntriesRequestProto.parseFrom(body)).toByteArray()
                : install(peer, InstallSnapshotRequestProto.parseFrom(body)).toByteArray();
    }

    private static RequestVoteReplyProto vote(RequestVoteRequestProto request) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(success(request.getServerRequest()))
                .setTerm(request.getCandidateTerm())
                .setLastEntry(BASE)
                .build();
    }

    private AppendEntriesReplyProto append(Voter peer, AppendEntriesRequestProto request) {
        var reply = AppendEntriesReplyProto.newBuilder()
                .setServerReply(success(request.getServerRequest()))
                .setTerm(request.getLeaderTerm());
        long first = request.getPreviousLog().getIndex() + 1;
        if (!request.hasPreviousLog() || first > nextIndexes.get(peer)) reply.setResult(AppendResult.INCONSISTENCY);
        else {
            nextIndexes.put(peer, first + request.getEntriesCount());
            acknowledged.add(request);
        }
        return reply.setNextIndex(nextIndexes.get(peer)).build();
    }

    private InstallSnapshotReplyProto install(Voter peer, InstallSnapshotRequestProto request) {
        nextIndexes.put(peer, request.getSnapshotChunk().getTermIndex().getIndex() + 1);
        return InstallSnapshotReplyProto.newBuilder()
                .setServerReply(success(request.getServerRequest()))
                .setTerm(request.getLeaderTerm())
                .build();
    }

    private static RaftRpcReplyProto.Builder success(RaftRpcRequestProto request) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getRequestorId())
                .setReplyId(request.getReplyId())
                .setSuccess(true);
    }

    private static ConditionFactory soon() {
        return Awaitility.await().dontCatchUncaughtExceptions().atMost(Duration.ofSeconds(60));
    }
}
