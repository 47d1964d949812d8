package io.tidetable.consensus.raft;

import io.tidetable.consensus.Lines;
import io.tidetable.consensus.net.Dialer;
import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.voters.Position;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.util.ProtoUtils;

/** One real server, whose peers a test plays. */
final class PlayedGroup {
    static final List<Voter> VOTERS = IntStream.rangeClosed(1, 6)
            .mapToObj(number -> new Voter("n" + number, "n" + number + ".invalid:7400", number))
            .toList();
    static final Voter SELF = VOTERS.get(0);
    static final Voter LEADER = VOTERS.get(1);
    static final Voter RIVAL = VOTERS.get(2);
    static final Voter NEWCOMER = VOTERS.get(5);
    static final VoterSet FOUNDERS = VoterSet.of(VOTERS.subList(0, 5));

    /** The newcomer is taking the rival's place. */
    static final VoterSet CHANGING =
            new VoterSet(VOTERS.stream().filter(voter -> !voter.equals(RIVAL)).toList(), FOUNDERS.voters());

    static final TermIndexProto BASE =
            TermIndexProto.newBuilder().setTerm(1).setIndex(1).build();
    private static final View GROUP = new View(7, Position.base(1), FOUNDERS);

    final VoterServer voterServer;
    final Leadership leadership = new Leadership();

    /** The files that a power cut would leave in the folder of segments. */
    final Set<Path> syncedNames = ConcurrentHashMap.newKeySet();

    private final Path folder;

    PlayedGroup(Path folder, Dialer peers) throws IOException {
        this.folder = folder;
        var shared = new RatisHost.Shared(
                Lines::new, leadership, peers, () -> {}, synced -> syncedNames.addAll(CheckedFile.list(synced)));
        voterServer = new VoterServer(SELF, GROUP, Optional.of(new byte[0]), folder, shared);
    }

    /** Appends these voters after the base, and does not commit them. */
    AppendResult append(long term, VoterSet voterSet) throws IOException {
        return append(List.of(entry(term, voterSet)), BASE.getIndex());
    }

    /** As the leader of the last entry's term, after the base. */
    AppendResult append(List<LogEntryProto> entries, long committed) throws IOException {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(entries.getLast().getTerm())
                .setPreviousLog(BASE)
                .setLeaderCommit(committed)
                .addAllEntries(entries);
        return AppendEntriesReplyProto.parseFrom(
                        voterServer.handle(Kind.APPEND, request.build().toByteArray()))
                .getResult();
    }

    StoredLog stored() throws IOException {
        return new StoredLog(folder);
    }

    Path segment(String name) throws IOException {
        return CheckedFile.list(RatisSettings.logFolder(folder)).getFirst().resolve("current", name);
    }

    /** The one after the base. */
    static LogEntryProto entry(long term, VoterSet voterSet) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(BASE.getIndex() + 1)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(ProtoUtils.toRaftPeerProtos(Members.peers(voterSet.voters())))
                        .addAllOldPeers(ProtoUtils.toRaftPeerProtos(Members.peers(voterSet.former()))))
                .build();
    }

    static RaftRpcRequestProto from(Voter sender) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(Members.id(sender).toByteString())
                .setReplyId(Members.id(SELF).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(Members.group(GROUP)))
                .build();
    }
}
